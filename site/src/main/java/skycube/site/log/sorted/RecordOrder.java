package skycube.site.log.sorted;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import skycube.cube.Batch;

/** An order of some records, made by stable counting sorts. So the key that is sorted by last counts most. */
final class RecordOrder {
    private int[] records;
    private int[] spare;
    /** By record, the key of the present sort. */
    private final int[] keys;

    RecordOrder(int size) {
        records = new int[size];
        Arrays.setAll(records, record -> record);
        spare = new int[size];
        keys = new int[size];
    }

    int[] records() {
        return records;
    }

    /** Sorts by the texts' bytes. */
    void sortBy(Batch.Texts texts) {
        byte[] bytes = texts.bytes();
        int[] offsets = texts.offsets();
        int[] entries = new RecordOrder(texts.entries()).records;
        IntArrays.unstableSort(
                entries,
                (a, b) -> Arrays.compareUnsigned(bytes, offsets[a], offsets[a + 1], bytes, offsets[b], offsets[b + 1]));
        sortByEntries(texts, entries);
    }

    /** Brings equal values together, and texts that begin alike. That is all that compression needs, at a fraction of a sort's cost. */
    void groupBy(Batch.Values column) {
        switch (column) {
            case Batch.Integers(long[] values) -> groupBy(values);
            case Batch.Texts texts -> {
                var entries = new RecordOrder(texts.entries());
                entries.groupBy(beginningsOf(texts));
                sortByEntries(texts, entries.records);
            }
        }
    }

    void groupBy(long[] values) {
        var numbers = new Long2IntOpenHashMap();
        numbers.defaultReturnValue(-1);
        for (int record = 0; record < keys.length; record++) {
            int known = numbers.putIfAbsent(values[record], numbers.size());
            keys[record] = known < 0 ? numbers.size() - 1 : known;
        }
        sortByKeys(numbers.size());
    }

    private void sortByEntries(Batch.Texts texts, int[] entriesInOrder) {
        int[] ranks = new int[entriesInOrder.length];
        for (int rank = 0; rank < ranks.length; rank++) {
            ranks[entriesInOrder[rank]] = rank;
        }
        for (int record = 0; record < keys.length; record++) {
            keys[record] = ranks[texts.codes()[record]];
        }
        sortByKeys(ranks.length);
    }

    private void sortByKeys(int keyCount) {
        int[] starts = new int[keyCount + 1];
        for (int key : keys) {
            starts[key + 1]++;
        }
        for (int key = 0; key < keyCount; key++) {
            starts[key + 1] += starts[key];
        }
        int[] sorted = spare;
        for (int record : records) {
            sorted[starts[keys[record]]++] = record;
        }
        spare = records;
        records = sorted;
    }

    private static long[] beginningsOf(Batch.Texts texts) {
        long[] beginnings = new long[texts.entries()];
        for (int entry = 0; entry < beginnings.length; entry++) {
            int from = texts.offsets()[entry];
            for (int at = from; at < Math.min(from + Integer.BYTES, texts.offsets()[entry + 1]); at++) {
                beginnings[entry] = beginnings[entry] << Byte.SIZE | (texts.bytes()[at] & 0xff);
            }
        }
        return beginnings;
    }
}
