package skycube.wire.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes what a {@link SymbolStreamDecoder} reads. rANS codes the last symbol first, so this keeps a frame's symbols until its end. */
final class SymbolStreamEncoder {
    /** For each symbol, where its share starts, and above that how large the share is. */
    private final IntArrayList shares = new IntArrayList();

    /** In 256ths of a bit. */
    private long cost;

    boolean isEmpty() {
        return shares.isEmpty();
    }

    /** About how many bytes it will take. */
    int size() {
        return (int) (cost >> 11);
    }

    void add(char[] table, int symbol) {
        int width = table[symbol + 1] - table[symbol];
        shares.add(width << Character.SIZE | table[symbol]);
        cost += (Float.floatToRawIntBits(RangeCoder.CERTAIN) - Float.floatToRawIntBits(width)) >> 15;
    }

    byte[] finish() {
        // A symbol adds at most one word.
        ByteBuffer out = ByteBuffer.allocate(Character.BYTES * shares.size() + 2 * SymbolStreamDecoder.STATE_BYTES);
        int at = out.capacity();
        long state = SymbolStreamDecoder.LEAST_STATE;
        long other = state;
        for (int index = shares.size() - 1; index >= 0; index--) {
            long next = other;
            other = state;
            int width = shares.getInt(index) >>> Character.SIZE;
            if (next >= SymbolStreamDecoder.LEAST_STATE * width) {
                at -= Character.BYTES;
                out.putChar(at, (char) next);
                next >>>= Character.SIZE;
            }
            state = (next / width << Character.SIZE) + next % width + (char) shares.getInt(index);
        }
        at -= 2 * SymbolStreamDecoder.STATE_BYTES;
        out.position(at);
        for (long last : new long[] {state, other}) {
            out.putChar((char) (last >>> Integer.SIZE)).putInt((int) last);
        }
        return Arrays.copyOfRange(out.array(), at, out.capacity());
    }
}
