package skycube.cube;

/**
 * Null in a text column is the one byte FF. No UTF-8 has that byte, and it sorts after all text, as SQL's null does. So
 * dictionaries, keys and codecs carry it like any other value.
 */
public final class NullText {
    private static final byte MARK = (byte) 0xff;

    private NullText() {}

    public static byte[] bytes() {
        return new byte[] {MARK};
    }

    public static boolean is(byte[] text, int from, int to) {
        return to - from == 1 && text[from] == MARK;
    }
}
