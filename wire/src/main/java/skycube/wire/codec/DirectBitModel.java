package skycube.wire.codec;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Learns how often a bit is set in each of a few numbered contexts. It is what {@link HashedBitModel} does, without any hashing. */
final class DirectBitModel {
    private static final int SEEN_BITS = 9;
    private static final int MAX_SEEN = (1 << SEEN_BITS) - 1;
    private static final int SHARE_BITS = 22;
    private static final int[] GAINS = IntStream.rangeClosed(0, MAX_SEEN)
            .map(seen -> (1 << 16) / (seen + 2))
            .toArray();

    /** From the top: the share of set bits, and how many bits were seen. */
    private final int[] states;

    DirectBitModel(int contexts) {
        states = new int[contexts];
        Arrays.fill(states, 1 << (SHARE_BITS - 1 + SEEN_BITS));
    }

    boolean bit(RangeCoder coder, int context, boolean value) {
        int seen = states[context] & MAX_SEEN;
        int share = states[context] >> SEEN_BITS;
        boolean bit = coder.bit(Math.max(1, share >> (SHARE_BITS - 16)), value);
        share += (int) ((long) ((bit ? (1 << SHARE_BITS) - 1 : 0) - share) * GAINS[seen] >> 16);
        states[context] = share << SEEN_BITS | Math.min(MAX_SEEN, seen + 1);
        return bit;
    }
}
