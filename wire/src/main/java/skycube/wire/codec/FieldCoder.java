package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import skycube.cube.Span;
import skycube.cube.ZigZag;

/** Codes the small facts around the cells. Each {@link Field} is learned for all views together, and for those that are alike. */
final class FieldCoder {
    enum Field {
        HAS_REPORT,
        VIEW_FOLLOWS,
        VIEW,
        SHAPE,
        POSITION,
        SERIES_STAY,
        SERIES,
        OUTLINE,
        SLOWED,
        BLOCKS,
        REGIME,
        WINDOWS,
        WINDOW_LENGTH,
        WINDOW_START,
        STATUSES,
        FRESH,
        OPEN,
        SEALED_AT,
        LATE,
        WITHHOLDS,
        PRESSED,
        COARSE,
        CAP,
        TOTAL,
        SPLITS,
        RANGE,
        PIECES,
        TIME_STEPS,
        SILENT_PRODUCERS,
        RELATIVE_CAP,
        KEY_FILTER,
        RANK_REPLY
    }

    private final HashedBitModel odds = new HashedBitModel(2);
    private final LastValueCache echoes = new LastValueCache();
    private RangeCoder coder = new RangeEncoder();
    private int likeness;

    /** @param likeness is equal for views that are alike */
    void enter(RangeCoder coder, int likeness) {
        this.coder = coder;
        this.likeness = likeness;
    }

    RangeCoder coder() {
        return coder;
    }

    boolean flag(Field field, int detail, boolean value) {
        int kind = HashedBitModel.of(field.ordinal(), detail);
        return odds.bit(coder, kind, HashedBitModel.of(kind, likeness), value);
    }

    long number(Field field, int detail, long value) {
        int kind = HashedBitModel.of(~field.ordinal(), detail);
        return coder.witness(odds.number(coder, kind, HashedBitModel.of(kind, likeness), value));
    }

    long signed(Field field, int detail, long value) {
        return ZigZag.decode(number(field, detail, ZigZag.encode(value)));
    }

    int below(Field field, int detail, int limit, int value) {
        long number = number(field, detail, value);
        RangeCoder.require(number >= 0 && number < limit, "a " + field + " out of range");
        return (int) number;
    }

    /** A time, which is nearly always a whole number of slices from another. */
    long time(Field field, long base, long millis) {
        long distance = millis - base;
        return base
                + (flag(field, -2, distance % Span.SLICE_MILLIS == 0)
                        ? Span.SLICE_MILLIS * signed(field, -2, distance / Span.SLICE_MILLIS)
                        : signed(field, -3, distance));
    }

    /** The value that last went with the cue, or else one that is spelled out. */
    long echo(Field field, int cue, long value, LongUnaryOperator spell) {
        int slot = HashedBitModel.of(cue, field.ordinal());
        boolean isEcho = echoes.has(slot) && flag(field, -1, value == echoes.get(slot));
        return echoes.put(slot, coder.witness(isEcho ? echoes.get(slot) : spell.applyAsLong(value)));
    }

    /** The value that last went with the cue, or a fallback. */
    long recall(int cue, long fallback) {
        return echoes.has(cue) ? echoes.get(cue) : fallback;
    }

    long remember(int cue, long value) {
        return echoes.put(cue, value);
    }

    /**
     * Codes the items of a list whose size is known.
     *
     * @param blank stands in for the items that a decoder does not have
     */
    <T> List<T> list(long size, List<T> items, T blank, UnaryOperator<T> code) {
        RangeCoder.require(size >= 0 && size <= Integer.MAX_VALUE, "too long a list");
        coder.spend(64 * size);
        var result = new ArrayList<T>();
        for (int i = 0; i < size; i++) {
            result.add(code.apply(i < items.size() ? items.get(i) : blank));
        }
        return result;
    }
}
