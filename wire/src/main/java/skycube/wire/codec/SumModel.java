package skycube.wire.codec;

import skycube.cube.Fold;

/**
 * Codes a sum as the count times the key's past mean, with a deviation that grows by the root of the count. A least or
 * greatest value is treated as the sum of one record.
 */
final class SumModel implements MeasureModel {
    static final int FLOATS = 3;

    private static final int MEAN = 0;
    private static final int RECORDS = 1;
    private static final int DEVIATION = 2;

    private static final int NEW_KEY_HINT = 4;
    private static final int NO_RECORDS_HINT = 5;
    private static final float KEPT = 0.95f;
    private static final float LEAST_GAIN = 0.1f;

    private final KnownKeys roster;
    private final ValueBatch batch;
    private final int offset;
    private final Fold fold;
    private final ValueCoder values;
    /** Of means, the bits of their floats: averaging those gives about the geometric mean. */
    private final MovingAverage usualMean = new MovingAverage(Float.floatToIntBits(1000), 64);

    private final MovingAverage usualVariation = new MovingAverage(1, 64);

    /** @param offset where its floats begin among a key's */
    SumModel(ModelMemory memory, KnownKeys roster, int offset, Fold fold) {
        this.roster = roster;
        this.offset = offset;
        batch = memory.batch;
        this.fold = fold;
        values = new ValueCoder(
                memory,
                roster,
                fold == Fold.SUM
                        ? ForecastValueKind.SUM
                        : fold == Fold.MIN ? ForecastValueKind.MIN : ForecastValueKind.MAX);
    }

    @Override
    public void code(RangeCoder coder, TableCellBuffer listing, long[] column, TableContext occasion) {
        values.beginTable(occasion);
        for (int first = 0, size; first < listing.size; first += size) {
            size = listing.batchFrom(first);
            for (int index = 0; index < size; index++) {
                expect(index, listing.slots[first + index], termsOf(listing.columns[0][first + index]));
                batch.values[index] = toCode(column[first + index]);
            }
            values.code(coder, size, listing.columns[0], first);
            for (int index = 0; index < size; index++) {
                column[first + index] = fromCode(batch.values[index]);
                float terms = termsOf(listing.columns[0][first + index]);
                if (terms > 0) {
                    learn(
                            batch.slots[index],
                            terms,
                            Math.abs((float) batch.values[index]) + ForecastCoder.NEXT_TO_NOTHING);
                }
            }
        }
    }

    private float termsOf(long records) {
        return Math.clamp(records, 0, fold == Fold.SUM ? Long.MAX_VALUE : 1);
    }

    /** The total of no records crosses as zero, whatever the fold. */
    private long toCode(long value) {
        return fold == Fold.SUM || (fold == Fold.MIN && value < 0) ? value : value == fold.identity() ? 0 : value + 1;
    }

    private long fromCode(long code) {
        return fold == Fold.SUM || (fold == Fold.MIN && code < 0) ? code : code == 0 ? fold.identity() : code - 1;
    }

    private void expect(int index, int slot, float terms) {

        int at = slot * roster.floatsPerKey + offset;
        if (terms == 0) {
            batch.expect(index, slot, 0, 0, NO_RECORDS_HINT);
        } else if (roster.isBlank(at + RECORDS)) {
            float mean = terms * Float.intBitsToFloat((int) usualMean.get());
            batch.expect(index, slot, 2 * mean, 16 * mean * mean, NEW_KEY_HINT);
        } else {
            float deviation = roster.get(at + DEVIATION) * scale(roster.get(at + RECORDS), terms);
            batch.expect(
                    index,
                    slot,
                    terms * roster.get(at + MEAN),
                    deviation * deviation,
                    Math.min(3, ForecastCoder.grade(terms) >> 3));
        }
    }

    private void learn(int slot, float terms, float value) {

        int at = slot * roster.floatsPerKey + offset;
        float mean = roster.get(at + MEAN);
        if (roster.isBlank(at + RECORDS)) {
            usualMean.add(Float.floatToIntBits((value + 1) / terms));
            roster.set(at + DEVIATION, usualVariation.get() * value / terms);
        } else {
            float miss = 1.25f * Math.abs(value - terms * mean) / scale(roster.get(at + RECORDS), terms)
                    + ForecastCoder.NEXT_TO_NOTHING;
            roster.set(
                    at + DEVIATION,
                    roster.get(at + DEVIATION)
                            + (miss - roster.get(at + DEVIATION))
                                    * Math.max(LEAST_GAIN, terms / (roster.get(at + RECORDS) + 2 * terms)));
            usualVariation.add(Math.min(16, miss / (mean + 1)));
        }
        roster.set(at + RECORDS, roster.get(at + RECORDS) * KEPT + terms);
        roster.set(at + MEAN, roster.get(at + MEAN) + (value - terms * mean) / roster.get(at + RECORDS));
    }

    private static float scale(float pastRecords, float terms) {
        return ForecastCoder.root(terms + terms * (terms / pastRecords));
    }
}
