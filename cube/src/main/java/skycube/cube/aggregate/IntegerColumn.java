package skycube.cube.aggregate;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.Key;

/** An integer field or level. Filters and measures read its values; only a group column needs its dictionary. */
final class IntegerColumn extends CodedColumn {
    /** Values below this, such as every status, find their entry in an array. */
    private static final int SMALL = 1024;

    private final Columns columns;
    private final Column column;
    private final Column.Field source;
    private final int[] smallEntries = new int[SMALL];
    private final LongArrayList valueOfEntry = new LongArrayList();
    private long[] coarsened = {};
    private long coarsenedTurn;

    IntegerColumn(Columns columns, Column column) {
        super(columns);
        this.columns = columns;
        this.column = column;
        this.source = Columns.source(column);
    }

    /** By record. */
    long[] values() {
        Batch batch = columns.batch();
        long[] fine = batch.integers(source);
        if (!(column instanceof Column.Level level)) {
            return fine;
        }
        if (coarsenedTurn != columns.turn()) {
            coarsenedTurn = columns.turn();
            coarsened = coarsened.length >= batch.size() ? coarsened : new long[batch.size()];
            for (int record = 0; record < batch.size(); record++) {
                coarsened[record] = level.rule().apply(fine[record]);
            }
        }
        return coarsened;
    }

    @Override
    void appendTo(Key key, int entry) {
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
            int entry = value < SMALL ? smallEntries[(int) value] : largeEntries.getOrDefault(value, -1);
            codes[record] = entry >= 0 ? entry : newEntry(value, largeEntries);
        }
        entries = valueOfEntry.size();
    }

    private int newEntry(long value, Long2IntOpenHashMap largeEntries) {
        int entry = valueOfEntry.size();
        valueOfEntry.add(value);
        if (value < SMALL) {
            smallEntries[(int) value] = entry;
        } else {
            largeEntries.put(value, entry);
        }
        return entry;
    }
}
