package skycube.cube.aggregate;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.FormulaEncoding;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PositionedBatch;

/** An integer column of any kind. Filters and measures read its values; only a group column needs its dictionary. */
final class IntegerColumn extends DictionaryColumn {
    /** Values below this, such as every status, find their entry in an array. */
    private static final int SMALL = 1024;

    private final BatchColumnCache columns;
    private final Column column;
    private final int[] smallEntries = new int[SMALL];
    private final LongArrayList valueOfEntry = new LongArrayList();
    private long[] computed = {};
    private long computedTurn;
    private boolean hasNulls;
    private long nullsTurn;

    IntegerColumn(BatchColumnCache columns, Column column) {
        super(columns);
        this.columns = columns;
        this.column = column;
    }

    /** The value of each record. */
    long[] values() {
        Batch batch = columns.batch();
        if (column instanceof Column.Field field) {
            return batch.integers(field);
        }
        if (computedTurn != columns.turn()) {
            computedTurn = columns.turn();
            computed = computed.length >= batch.size() ? computed : new long[batch.size()];
            compute(batch);
        }
        return computed;
    }

    /** Whether the batch at hand has any. It is looked through once, for all views. */
    boolean hasNulls() {
        if (nullsTurn != columns.turn() && column.canBeNull()) {
            nullsTurn = columns.turn();
            long[] values = values();
            long signs = 0;
            for (int record = 0, size = columns.batch().size(); record < size; record++) {
                signs |= values[record];
            }
            hasNulls = signs < 0;
        }
        return hasNulls;
    }

    private void compute(Batch batch) {
        switch (column) {
            case Column.Level level -> coarsen(level, batch.integers(level.source()), batch.size());
            case Column.Time time
            when time.equals(Column.Time.BOOKED) -> System.arraycopy(batch.times(), 0, computed, 0, batch.size());
            case Column.Time time when time.isBooked() -> roundDown(time, batch.times(), batch.size(), 0);
            case Column.Time time -> {
                int at = 0;
                for (PositionedBatch part : columns.parts()) {
                    roundDown(time, part.batch().times(), part.batch().size(), at);
                    at += part.batch().size();
                }
            }
            case Column.Derived(FormulaEncoding encoding) -> encode(encoding, batch.size());
            case Column.Field _, Column.Arrival _, Column.Location _, Column.SortKey _, Column.Computed _ ->
                throw new IllegalStateException(column + " is not computed");
        }
    }

    private void encode(FormulaEncoding encoding, int size) {
        long[] first = columns.formula(encoding.formulas().getFirst()).values();
        long[] last = columns.formula(encoding.formulas().getLast()).values();
        LongBinaryOperator encoder = encoding.encoder();
        for (int record = 0; record < size; record++) {
            computed[record] = encoder.applyAsLong(first[record], last[record]);
        }
    }

    private void coarsen(Column.Level level, long[] fine, int size) {
        for (int record = 0; record < size; record++) {
            computed[record] = level.rule().apply(fine[record]);
        }
    }

    private void roundDown(Column.Time time, long[] times, int size, int at) {
        for (int record = 0; record < size; record++) {
            computed[at + record] = time.stepOf(times[record]);
        }
    }

    @Override
    void appendRecordTo(GroupKeyBuilder key, int record) {
        key.integer(values()[record]);
    }

    @Override
    void appendTo(GroupKeyBuilder key, int entry) {
        key.integer(valueOfEntry.getLong(entry));
    }

    @Override
    void code(Batch batch) {
        long[] values = values();
        codes = atLeast(codes, batch.size());
        Arrays.fill(smallEntries, -1);
        valueOfEntry.clear();
        var largeEntries = new Long2IntOpenHashMap();
        for (int record = 0; record < batch.size(); record++) {
            long value = values[record];
            int entry = isSmall(value) ? smallEntries[(int) value] : largeEntries.getOrDefault(value, -1);
            codes[record] = entry >= 0 ? entry : newEntry(value, largeEntries);
        }
        entries = valueOfEntry.size();
    }

    private static boolean isSmall(long value) {
        return Long.compareUnsigned(value, SMALL) < 0;
    }

    private int newEntry(long value, Long2IntOpenHashMap largeEntries) {
        int entry = valueOfEntry.size();
        valueOfEntry.add(value);
        if (isSmall(value)) {
            smallEntries[(int) value] = entry;
        } else {
            largeEntries.put(value, entry);
        }
        return entry;
    }
}
