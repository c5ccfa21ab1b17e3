package skycube.wire.codec;

/** Codes a filtered count by the key's past share of such records, drawn towards that of all keys while it rests on few. */
final class FilteredCountModel implements MeasureModel {
    static final int EMPTY_CONTEXTS = 16;

    static final int FLOATS = 2;

    private static final int PASSED = 0;
    private static final int RECORDS = 1;

    /** The share of all keys counts as much as this many records that passed. */
    private static final float PRIOR = 0.75f;
    /** In variances. */
    private static final float SURPRISE = 30;

    private static final float KEPT = 0.995f;

    private final KnownKeys roster;
    private final ValueBatch batch;
    private final int offset;
    private final ValueCoder values;
    private final VarianceCorrection spread;
    /** What has passed, and all records: for new keys and then for the others, or else a flood would change what is expected of everyone. */
    private final float[] usual = {0.5f, 1, 0.5f, 1};

    private final DirectBitModel emptyChances;
    private boolean isEmptySoFar = true;
    private long emptyTables;

    /** @param offset where its floats begin among a key's */
    FilteredCountModel(ModelMemory memory, KnownKeys roster, int offset) {
        this.roster = roster;
        this.offset = offset;
        batch = memory.batch;
        emptyChances = memory.emptyChances;
        values = new ValueCoder(memory, roster, ForecastValueKind.FILTERED_COUNT);
        spread = memory.newSpread(ForecastValueKind.FILTERED_COUNT);
    }

    @Override
    public void code(RangeCoder coder, TableCellBuffer listing, long[] column, TableContext occasion) {
        // Many columns count something that never happens, such as nulls in a field that has none.
        isEmptySoFar = isEmptySoFar
                && emptyChances.bit(
                        coder, (int) Math.min(EMPTY_CONTEXTS - 1, emptyTables++), areAllZero(column, listing.size));
        if (isEmptySoFar) {
            return;
        }
        values.beginTable(occasion);
        for (int first = 0, size; first < listing.size; first += size) {
            boolean isNew = first >= listing.firstNew;
            size = listing.batchFrom(first);
            expect(listing, first, size, isNew ? 0 : 2);
            System.arraycopy(column, first, batch.values, 0, size);
            values.code(coder, size, listing.columns[0], first);
            System.arraycopy(batch.values, 0, column, first, size);
            learn(listing.columns[0], first, size, isNew ? 0 : 2);
        }
    }

    private static boolean areAllZero(long[] column, int size) {
        long bits = 0;
        for (int cell = 0; cell < size; cell++) {
            bits |= column[cell];
        }
        return bits == 0;
    }

    private void expect(TableCellBuffer listing, int first, int size, int group) {

        long[] counts = listing.columns[0];
        float priorRecords = PRIOR * usual[group + RECORDS] / (usual[group + PASSED] + 0.01f);
        for (int index = 0; index < size; index++) {
            int slot = listing.slots[first + index];
            int at = slot * roster.floatsPerKey + offset;
            float records = Math.abs((float) counts[first + index]);
            float share = (roster.get(at + PASSED) + PRIOR) / (roster.get(at + RECORDS) + priorRecords);
            float mean = records * share;
            float factor = spread.factor(mean);
            int sureness = Math.max(0, Math.min(3, (ForecastCoder.grade(roster.get(at + PASSED)) + 12) >> 3));
            int hint = sureness << 1 | -ForecastCoder.grade(records) >>> 31;
            batch.expect(index, slot, mean, mean * (Math.abs(1 - share) + 0.001f) * factor * factor, hint);
        }
    }

    private void learn(long[] counts, int first, int size, int group) {

        float allPassed = ForecastCoder.NEXT_TO_NOTHING;
        float allRecords = ForecastCoder.NEXT_TO_NOTHING;
        for (int index = 0; index < size; index++) {
            int at = batch.slots[index] * roster.floatsPerKey + offset;
            float records = Math.abs((float) counts[first + index]);
            float passed = Math.abs((float) batch.values[index]) + ForecastCoder.NEXT_TO_NOTHING;
            float mean = batch.means[index];
            float miss = passed - mean;
            float kept = KEPT;
            float say = 1 / (1 + mean);
            if (miss * miss > SURPRISE * (batch.variances[index] + 0.5f)) {
                // An incident has begun or ended, and the past says little.
                kept = (records + 1) / (roster.get(at + RECORDS) + records + 1) / 2;
                say /= 1 + passed * say / 4;
            }
            if (roster.teaches(index, mean) && mean >= 3) {
                spread.learn(mean, miss * spread.factor(mean) / ForecastCoder.root(batch.variances[index]));
            }
            roster.set(at + PASSED, roster.get(at + PASSED) * kept + passed);
            roster.set(at + RECORDS, roster.get(at + RECORDS) * kept + records);
            allPassed += passed * say;
            allRecords += records * say;
        }
        usual[group + PASSED] += allPassed - usual[group + PASSED] * size / 10_000;
        usual[group + RECORDS] += allRecords - usual[group + RECORDS] * size / 10_000;
    }
}
