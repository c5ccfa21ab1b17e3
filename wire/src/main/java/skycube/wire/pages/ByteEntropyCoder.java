package skycube.wire.pages;

import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Codes bytes by their frequencies alone, with rANS. A page's streams are mostly noise over a small alphabet. There zstd loses
 * bits to chance matches, and to whole-bit codes.
 *
 * <pre>
 * the number of byte values that occur; for each the gap since the one before, and its share of {@value #TOTAL}; the state; the bytes
 * </pre>
 */
final class ByteEntropyCoder {
    private static final int BITS = 11;
    private static final int TOTAL = 1 << BITS;
    private static final int LEAST_STATE = 1 << 23;

    private ByteEntropyCoder() {}

    /** The bytes must not be empty. */
    static byte[] encode(byte[] plain) {
        int[] shares = sharesOf(plain);
        int[] starts = new int[shares.length];
        var out = new ByteWriter(plain.length)
                .varint(IntStream.of(shares).filter(share -> share > 0).count());
        for (int value = 0, before = 0, start = 0; value < shares.length; start += shares[value++]) {
            starts[value] = start;
            if (shares[value] > 0) {
                out.varint(value - before).varint(shares[value]);
                before = value;
            }
        }
        byte[] coded = new byte[2 * plain.length];
        int at = coded.length;
        int state = LEAST_STATE;
        for (int place = plain.length - 1; place >= 0; place--) {
            int share = shares[plain[place] & 0xff];
            for (; state >>> (31 - BITS) >= share; state >>>= 8) {
                coded[--at] = (byte) state;
            }
            state = (state / share << BITS) + state % share + starts[plain[place] & 0xff];
        }
        return out.varint(state).raw(coded, at, coded.length - at).toArray();
    }

    static byte[] decode(ByteReader in, int length) {
        int[] slots = readSlots(in);
        byte[] plain = new byte[length];
        int state = (int) in.varint();
        for (int place = 0; place < length; place++) {
            int slot = slots[state & (TOTAL - 1)];
            plain[place] = (byte) slot;
            state = (slot >>> 19) * (state >>> BITS) + (slot >>> 8 & (TOTAL - 1));
            while (state < LEAST_STATE) {
                state = state << 8 | in.oneByte();
            }
        }
        return plain;
    }

    /** Each slot holds, from the highest bits down: its value's share, its place within that share, and the value. */
    private static int[] readSlots(ByteReader in) {
        int[] slots = new int[TOTAL];
        for (int left = in.count(), value = 0, start = 0; left > 0; left--) {
            value += in.below(256 - value);
            int share = in.below(TOTAL - start + 1);
            for (int place = 0; place < share; place++) {
                slots[start++] = share << 19 | place << 8 | value;
            }
        }
        return slots;
    }

    /** Each value that occurs gets at least 1, and the commonest gets what rounding leaves. */
    private static int[] sharesOf(byte[] plain) {
        int[] counts = new int[256];
        for (byte value : plain) {
            counts[value & 0xff]++;
        }
        long spare = TOTAL - IntStream.of(counts).filter(count -> count > 0).count();
        int[] shares = IntStream.of(counts)
                .map(count -> count == 0 ? 0 : 1 + (int) (count * spare / plain.length))
                .toArray();
        int commonest = IntStream.range(0, counts.length).reduce(0, (a, b) -> counts[b] > counts[a] ? b : a);
        shares[commonest] += TOTAL - IntStream.of(shares).sum();
        return shares;
    }
}
