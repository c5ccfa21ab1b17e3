package skycube.wire;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.ViewShape;

/**
 * A limit on one measure that grows with a group: {@code factor * (size + offset)}. The size is what the group withholds of another
 * measure, which limits a ratio. If {@code per} is the limited measure itself, the size is what the group has sent, which limits growth.
 *
 * @param per the measure that gives the size
 */
public record ProportionalLimit(int per, float factor, long offset) {
    public static final ProportionalLimit NONE = new ProportionalLimit(0, 0, 0);

    /** Doubles count exactly up to a few times this. */
    public static final long MAX_OFFSET = 1L << 48;

    public double of(long size) {
        return factor * ((double) size + offset);
    }

    /** Returns the least proportion with this factor that allows a group of size 0 that amount. */
    public ProportionalLimit startingAt(double amount) {
        return new ProportionalLimit(per, factor, (long) Math.min(MAX_OFFSET, Math.ceil(amount / factor)));
    }

    /** Whether it can limit that measure, which may be a {@link CountAboveBucket}, in a view of that shape. */
    public boolean canLimit(int measure, ViewShape shape) {
        return factor > 0
                && Float.isFinite(factor)
                && offset >= 0
                && offset <= MAX_OFFSET
                && isAdditive(per, shape)
                && (isAdditive(measure, shape)
                        || CountAboveBucket.of(measure, shape).isPresent());
    }

    void write(ByteWriter out) {
        if (equals(NONE)) {
            out.varint(0);
        } else {
            out.varint(per + 1L).varint(Float.floatToIntBits(factor)).varint(offset);
        }
    }

    static ProportionalLimit read(ByteReader in) {
        int per = in.below(1 << 16) - 1;
        return per < 0
                ? NONE
                : new ProportionalLimit(per, Float.intBitsToFloat(in.below(Integer.MAX_VALUE)), in.varint());
    }

    private static boolean isAdditive(int measure, ViewShape shape) {
        return measure >= 0
                && measure < shape.width()
                && shape.folds().get(measure).isAdditive();
    }
}
