package skycube.site.log.sorted;

import skycube.cube.Batch;
import skycube.cube.TextDictionary;

/** One column of many records, filled from smaller columns of one type. */
final class ConcatenatedColumn {
    private final int size;
    private final TextDictionary dictionary = new TextDictionary();
    private long[] integers = {};
    private int[] codes = {};

    ConcatenatedColumn(int size) {
        this.size = size;
    }

    /** @param places by the part's record */
    void put(Batch.Values part, long[] places) {
        switch (part) {
            case Batch.Integers(long[] values) -> {
                integers = integers.length == size ? integers : new long[size];
                for (int record = 0; record < places.length; record++) {
                    integers[(int) places[record]] = values[record];
                }
            }
            case Batch.Texts texts -> {
                codes = codes.length == size ? codes : new int[size];
                int[] entries = dictionary.entriesOf(texts.bytes(), texts.offsets(), texts.entries());
                for (int record = 0; record < places.length; record++) {
                    codes[(int) places[record]] = entries[texts.codes()[record]];
                }
            }
        }
    }

    Batch.Values values() {
        return integers.length == size ? new Batch.Integers(integers) : dictionary.toTexts(codes);
    }
}
