package skycube.cube;

/** Maps 0, -1, 1, -2, … to 0, 1, 2, 3, …, so that a small number of either sign takes few bits. */
public final class ZigZag {
    private ZigZag() {}

    public static long encode(long value) {
        return value << 1 ^ value >> 63;
    }

    public static long decode(long encoded) {
        return encoded >>> 1 ^ -(encoded & 1);
    }
}
