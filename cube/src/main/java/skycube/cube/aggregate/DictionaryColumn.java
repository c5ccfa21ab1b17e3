package skycube.cube.aggregate;

import skycube.cube.Batch;
import skycube.cube.GroupKeyBuilder;

/** A column of the batch at hand as a dictionary, so that work is done once for each value, not for each record. */
abstract sealed class DictionaryColumn permits TextColumn, IntegerColumn {
    private final BatchColumnCache columns;
    private long codedTurn;

    /** Each record's entry, once {@link #prepare} has run for this batch. */
    int[] codes = {};

    int entries;

    DictionaryColumn(BatchColumnCache columns) {
        this.columns = columns;
    }

    final void prepare() {
        if (codedTurn != columns.turn()) {
            codedTurn = columns.turn();
            code(columns.batch());
        }
    }

    abstract void code(Batch batch);

    /** Appends an entry's value as the key's next column. */
    abstract void appendTo(GroupKeyBuilder key, int entry);

    /** Appends a record's value as the key's next column. */
    void appendRecordTo(GroupKeyBuilder key, int record) {
        prepare();
        appendTo(key, codes[record]);
    }

    static int[] atLeast(int[] scratch, int length) {
        return scratch.length >= length ? scratch : new int[length + length / 2];
    }
}
