package skycube.wire.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.RankOrder;
import skycube.wire.ValueInterval;

/**
 * Writes or reads one message of a {@linkplain RankOrder rank search}. As with a {@link RangeCoder}, each method takes a value and returns
 * one, and a reader ignores what it takes. It learns only from its own message. Each has an entry for each of the site's open slots:
 *
 * <pre>
 * first reply    hint; at the end, checksum
 * second order   centre
 * later replies  value if the slot was picked, and else counts
 * later orders   for a slot that was counted: piece; if the site stays in it, and it has several values: pick
 * </pre>
 *
 * A message begins with a byte, which in an order says how many times each interval is halved for the reply. A reader throws a {@link
 * skycube.cube.CorruptException} at whatever no writer would give.
 */
public final class RankCodec {
    public static final int MAX_DEPTH = 8;

    /** A site keeps the values of a picked slot, so it may have only this many. */
    public static final int MAX_PICKED = 16;

    /** From {@link #piece}: the site has no values in the one that was chosen. */
    public static final int OUT = -1;

    /** Fewer values than this are counted outright, and more against a forecast. */
    private static final int FEW_VALUES = 6;

    private static final int NO_OFFSET = 4;

    private enum Item {
        HINT,
        CENTRE,
        SAME,
        COUNT,
        PIECE,
        PICK,
        VALUE
    }

    /** The mean share of values that have lain in the lower half. */
    private static final class Share {
        double mean = 0.5;
        int seen;
    }

    private final RangeCoder coder;
    private final HashedBitModel odds = new HashedBitModel(4);
    private final Int2ObjectOpenHashMap<Share> shares = new Int2ObjectOpenHashMap<>();
    private final int depth;

    /** The slot in hand, by {@link #enter}. */
    private int target;

    private int offset;

    /** These are of the slot before. The two of a continuous percentile mostly go the same way, and then cost no more than one. */
    private ValueInterval lastInterval = new ValueInterval(-1, -1, 0);

    private long lastValues;
    private long[] lastCounts = {};
    private int lastPiece;
    private long last;

    private RankCodec(RangeCoder coder, int depth) {
        this.coder = coder;
        this.depth = depth;
    }

    public static RankCodec writer() {
        return new RankCodec(new RangeEncoder(), 0);
    }

    public static RankCodec reader(byte[] message) {
        var in = new ByteReader(message);
        int depth = in.below(MAX_DEPTH + 1);
        return new RankCodec(new RangeDecoder(in.raw(in.remaining())), depth);
    }

    /** As the message that is being read has it. */
    public int depth() {
        return depth;
    }

    /** Ends a writer's message. */
    public byte[] finish(int nextDepth) {
        byte[] body = ((RangeEncoder) coder).finish();
        return new ByteWriter().varint(nextDepth).raw(body, 0, body.length).toArray();
    }

    /** Begins a slot. Its hint and centre only help to foretell what follows. */
    public RankCodec enter(int ofTarget, int hint, ValueInterval interval) {
        target = ofTarget;
        offset = interval.kind() == 0 ? Math.clamp(hint - interval.centre(), -3, 3) : NO_OFFSET;
        return this;
    }

    /** The grade of the site's own percentile, which is over so many values. */
    public int hint(int ofTarget, long values, int grade) {
        target = ofTarget;
        long base = target == 0 ? ValueInterval.GRADES / 4 : last;
        last = base + signed(Item.HINT, Math.min(target, 1), sizeOf(values) / 2, grade - base);
        return gradeOf(last);
    }

    public int centre(int ofTarget, long values, int hint, int grade) {
        target = ofTarget;
        last = signed(Item.CENTRE, target == 0 ? NO_OFFSET : Math.clamp(last, -3, 3), sizeOf(values) / 2, grade - hint);
        return gradeOf(hint + last);
    }

    public long checksum(long sum) {
        return coder.bits(Long.SIZE, sum);
    }

    /** How the site's values in that interval fall into its pieces. A reader fills in the array, whose length is a power of two. */
    public void counts(ValueInterval interval, long values, long[] counts) {
        boolean mayBeSame = target > 0 && values == lastValues && interval.equals(lastInterval);
        if (mayBeSame && bit(Item.SAME, 0, 0, Arrays.equals(counts, lastCounts))) {
            System.arraycopy(lastCounts, 0, counts, 0, counts.length);
        } else {
            halve(interval, values, counts, 0, counts.length);
        }
        lastInterval = interval;
        lastValues = values;
        lastCounts = lastCounts.length == counts.length ? lastCounts : new long[counts.length];
        System.arraycopy(counts, 0, lastCounts, 0, counts.length);
    }

    /** Returns the piece that holds the rank, or {@link #OUT}. A site is told only as much of its number as concerns it. */
    public int piece(ValueInterval interval, long[] counts, int wanted) {
        boolean mayBeSame = target > 0 && interval.equals(lastInterval);
        lastInterval = interval;
        ValueInterval rest = interval;
        int piece = 0;
        boolean isIn = true;
        for (int half = counts.length / 2; half > 0 && isIn && !rest.isSingle(); half /= 2) {
            long lower = sum(counts, piece, half);
            long upper = sum(counts, piece + half, half);
            int before = !mayBeSame ? 0 : (lastPiece & half) == 0 ? 1 : 2;
            long detail = (Math.min(lower, 4) * 5 + Math.min(upper, 4)) * 3 + before;
            boolean isUpper = bit(Item.PIECE, detail * 16 + rest.kind(), offset, (wanted & half) != 0);
            piece += isUpper ? half : 0;
            isIn = (isUpper ? upper : lower) > 0;
            rest = rest.half(isUpper);
        }
        lastPiece = piece;
        return isIn ? piece : OUT;
    }

    /** Which of the site's values in its new interval is the percentile, from 1; or 0 if it is to go on counting. */
    public int pick(ValueInterval interval, long values, int rank) {
        if (values > MAX_PICKED || !bit(Item.PICK, values, interval.kind(), rank > 0)) {
            return 0;
        }
        long fromTop = values == 1 ? 0 : signed(Item.PICK, values, interval.kind(), values - rank);
        RangeCoder.require(fromTop >= 0 && fromTop < values, "a rank beyond the values");
        return (int) (values - fromTop);
    }

    public long value(ValueInterval interval, long value) {
        if (target > 0 && interval.contains(last) && bit(Item.SAME, 1, 0, value == last)) {
            return last;
        }
        ValueInterval rest = interval;
        while (!rest.isInOneBucket()) {
            rest = rest.half(bit(Item.VALUE, rest.kind(), 0, rest.pieceOf(1, value) == 1));
        }
        last = rest.low() + coder.uniform(rest.high() - rest.low() + 1, value - rest.low());
        return last;
    }

    private void halve(ValueInterval interval, long values, long[] counts, int from, int pieces) {
        if (values == 0 || pieces == 1 || interval.isSingle()) {
            Arrays.fill(counts, from, from + pieces, 0);
            counts[from] = values;
            return;
        }
        long lower = lowerCount(interval.kind(), values, sum(counts, from, pieces / 2));
        halve(interval.half(false), lower, counts, from, pieces / 2);
        halve(interval.half(true), values - lower, counts, from + pieces / 2, pieces / 2);
    }

    private long lowerCount(int kind, long values, long wanted) {
        int detail = sizeOf(values) * 16 + kind;
        long count;
        if (values == 1) {
            count = bit(Item.COUNT, detail, offset, wanted == 1) ? 1 : 0;
        } else if (values < FEW_VALUES) {
            count = signed(Item.COUNT, detail, offset, wanted - values / 2) + values / 2;
        } else {
            Share share = shares.computeIfAbsent((detail * 16 + (offset & 15)) * 128 + target, _ -> new Share());
            long forecast = Math.round(share.mean * values);
            count = forecast + signed(Item.COUNT, detail, offset, wanted - forecast);
            share.mean += ((double) count / values - share.mean) / Math.min(64, ++share.seen + 0.5);
        }
        RangeCoder.require(count >= 0 && count <= values, "a count beyond the values");
        return count;
    }

    private boolean bit(Item item, long detail, int further, boolean value) {
        int kind = HashedBitModel.of(item.ordinal(), detail);
        return odds.bit(coder, kind, HashedBitModel.of(kind, further * 128L + target), value);
    }

    private long signed(Item item, long detail, int further, long value) {
        int kind = HashedBitModel.of(~item.ordinal(), detail);
        return odds.signed(coder, kind, HashedBitModel.of(kind, further * 128L + target), value);
    }

    private static int gradeOf(long number) {
        RangeCoder.require(number >= 0 && number < ValueInterval.GRADES, "a grade out of range");
        return (int) number;
    }

    /** Each small number has its own, and then there are two for each doubling. */
    private static int sizeOf(long values) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(values);
        return values < FEW_VALUES ? (int) values : 2 * bits + (int) (values >> bits - 2 & 1);
    }

    private static long sum(long[] counts, int from, int length) {
        long sum = 0;
        for (int at = from; at < from + length; at++) {
            sum += counts[at];
        }
        return sum;
    }
}
