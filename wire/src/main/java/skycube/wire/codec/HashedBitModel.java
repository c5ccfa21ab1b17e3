package skycube.wire.codec;

import java.util.stream.IntStream;
import skycube.cube.ZigZag;

/**
 * Learns how often a bit is set in each context, and codes numbers as such bits.
 *
 * <p>Every bit has two contexts, which are {@link #of hashes}: a <em>kind</em>, which many views share, and its
 * <em>own</em>. An own context that has seen little leans on its kind, so a new view starts with what the others have
 * learned, and one that has seen much stops teaching its kind, so the largest view does not speak for all.
 */
final class HashedBitModel {
    /** Eight bytes each, so 2 MB. Beyond that a new context replaces a young one. */
    private static final int MAX_SLOTS = 1 << 18;

    private static final int PROBES = 8;
    private static final int PROBE_STEP = 0x9e37;
    private static final int SEEN_BITS = 10;
    private static final int MAX_SEEN = (1 << SEEN_BITS) - 1;
    private static final int SHARE_BITS = 32 - SEEN_BITS;
    private static final int EVEN = 1 << 31;
    private static final int TEACHES_UNTIL = 128;
    private static final int UNARY_LENGTHS = 7;
    private static final int LEARNED_BITS = 2;
    private static final int[] RECIPROCALS = IntStream.range(0, 2 * MAX_SEEN)
            .map(n -> (1 << 20) / Math.max(1, n))
            .toArray();

    private final int trust;
    /** From the top: the context, the share of set bits, and how many bits were seen. */
    private long[] slots = new long[1 << 10];

    private int used;

    /** @param trust how many bits of its own it takes for a context to count as much as its kind */
    HashedBitModel(int trust) {
        this.trust = trust;
    }

    /** A context within another. Adding a small number to it makes more, which lie side by side in memory. */
    static int of(int context, long detail) {
        long mixed = (context * 0xd6e8feb86659fd93L + detail + 1) * 0x9e3779b97f4a7c15L;
        return (int) ((mixed ^ mixed >>> 29) * 0xbf58476d1ce4e5b9L >>> 32);
    }

    boolean bit(RangeCoder coder, int kind, int own, boolean value) {
        int slot = find(own);
        int state = (int) slots[slot];
        int seen = state & MAX_SEEN;
        long share = state >>> SEEN_BITS;
        if (seen < MAX_SEEN) {
            return leaning(coder, kind, own, slot, value);
        }
        boolean bit = coder.bit(probability(share), value);
        learn(slot, own, bit);
        return bit;
    }

    /** Any 64 bits, but small numbers are quickest: how many bits it has, the first few of them, and the rest. */
    long number(RangeCoder coder, int kind, int own, long value) {
        int length = length(coder, kind, own, 64 - Long.numberOfLeadingZeros(value));
        long result = Math.min(length, 1);
        int left = Math.max(0, length - 1);
        for (; left > 0 && result < 1 << LEARNED_BITS; left--) {
            // Nodes 0 to 6 and 29 to 91 are those of the length.
            int node = (length < UNARY_LENGTHS ? 0 : 64) + (length << LEARNED_BITS) + (int) result;
            result = result << 1 | (bit(coder, kind + node, own + node, (value >>> left - 1 & 1) != 0) ? 1 : 0);
        }
        return result << left | coder.bits(left, value);
    }

    long signed(RangeCoder coder, int kind, int own, long value) {
        return ZigZag.decode(number(coder, kind, own, ZigZag.encode(value)));
    }

    /** Moves every context, so no slot may be in use. */
    private void maybeGrow() {
        if (used > slots.length / 2 && slots.length < MAX_SLOTS) {
            long[] old = slots;
            slots = new long[Math.min(MAX_SLOTS, 2 * old.length)];
            used = 0;
            for (long entry : old) {
                if (entry != 0) {
                    slots[find((int) (entry >>> 32))] = entry;
                }
            }
        }
    }

    private boolean leaning(RangeCoder coder, int kind, int own, int slot, boolean value) {
        int state = (int) slots[slot];
        int seen = state & MAX_SEEN;
        int kindSlot = find(kind);
        int kindState = (int) slots[kindSlot];
        int kindSeen = kindState & MAX_SEEN;
        // Half a bit of each sort is imagined, so that a few alike do not make for certainty.
        long kindShare =
                ((long) (kindState >>> SEEN_BITS) * kindSeen + (EVEN >>> SEEN_BITS)) * RECIPROCALS[kindSeen + 1] >>> 20;
        int weight = Math.min(trust, kindSeen + 1);
        long share = ((long) (state >>> SEEN_BITS) * seen + kindShare * weight) * RECIPROCALS[seen + weight] >>> 20;
        boolean bit = coder.bit(probability(share), value);
        if (seen < TEACHES_UNTIL) {
            learn(kindSlot, kind, bit);
        }
        learn(slot, own, bit);
        maybeGrow();
        return bit;
    }

    private int length(RangeCoder coder, int kind, int own, int value) {
        for (int length = 0; length < UNARY_LENGTHS; length++) {
            if (bit(coder, kind + length, own + length, value == length)) {
                return length;
            }
        }
        int path = 1;
        for (int shift = 5; shift >= 0; shift--) {
            boolean set = (value - UNARY_LENGTHS >> shift & 1) != 0;
            path = path << 1 | (bit(coder, kind + 28 + path, own + 28 + path, set) ? 1 : 0);
        }
        int length = path - 64 + UNARY_LENGTHS;
        RangeCoder.require(length <= 64, "a number of more than 64 bits");
        return length;
    }

    private static int probability(long share) {
        return Math.clamp(share >>> SHARE_BITS - 16, 1, RangeCoder.CERTAIN - 1);
    }

    /** Keeps the plain average of the bits at first, and later one that forgets. */
    private void learn(int slot, int context, boolean bit) {
        int state = (int) slots[slot];
        int seen = state & MAX_SEEN;
        long share = state >>> SEEN_BITS;
        share += ((bit ? (1 << SHARE_BITS) - 1 : 0) - share) * RECIPROCALS[seen + 1] >> 20;
        slots[slot] = (long) context << 32 | share << SEEN_BITS | Math.min(MAX_SEEN, seen + 1);
    }

    private int find(int context) {
        int slot = context & (slots.length - 1);
        return (int) (slots[slot] >>> 32) == context ? slot : search(context);
    }

    private int search(int context) {
        int youngest = context & (slots.length - 1);
        for (int probe = 0; probe < PROBES; probe++) {
            int slot = (context + probe * PROBE_STEP) & (slots.length - 1);
            if (slots[slot] == 0) {
                used++;
                youngest = slot;
                break;
            }
            if ((int) (slots[slot] >>> 32) == context) {
                return slot;
            }
            youngest = (slots[slot] & MAX_SEEN) < (slots[youngest] & MAX_SEEN) ? slot : youngest;
        }
        slots[youngest] = (long) context << 32 | Integer.toUnsignedLong(EVEN);
        return youngest;
    }
}
