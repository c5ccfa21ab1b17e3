package skycube.cube;

import java.util.List;
import java.util.function.UnaryOperator;

/** Totals by key. */
public final class KeyedTotals extends Totals {
    private final NumberedKeySet keys;

    public KeyedTotals(List<Fold> folds) {
        this(folds, new NumberedKeySet());
    }

    /** Tables that always have the same keys may share them. Whoever adds keys there must call {@link #catchUp}. */
    public KeyedTotals(List<Fold> folds, NumberedKeySet keys) {
        super(folds);
        this.keys = keys;
    }

    /** Gives totals to the keys that were added to {@link #keys} directly. */
    public void catchUp() {
        while (size() < keys.size()) {
            ensure(size());
        }
    }

    /** For reading. Add through {@code row}, so that each key gets its totals. */
    public NumberedKeySet keys() {
        return keys;
    }

    @Override
    public long memoryBytes() {
        return super.memoryBytes() + keys.memoryBytes();
    }

    @Override
    public long heapBytes() {
        return super.heapBytes() + keys.heapBytes();
    }

    @Override
    void replaceSlabs(UnaryOperator<Slab> byEqualSlab) {
        super.replaceSlabs(byEqualSlab);
        keys.replaceSlabs(byEqualSlab);
    }

    /** Has the processor fetch the keys of some of those rows side by side, since they are about to be read out of order. */
    public void fetchAhead(int[] rows, int from, int to) {
        keys.fetchAhead(rows, from, to);
    }

    /** The key's row, added if need be. */
    public int row(byte[] key, int from, int length) {
        return ensure(keys.add(key, from, length));
    }

    public int row(GroupKeyBuilder key) {
        return row(key.bytes(), 0, key.length());
    }

    public int row(NumberedKeySet other, int otherRow) {
        return ensure(keys.add(other, otherRow));
    }

    /** Adds a cell with those totals to a table of {@linkplain NumberedKeySet#unindexed unindexed} keys. */
    public void append(byte[] key, int length, Totals totals, int row) {
        merge(ensure(keys.append(key, 0, length)), totals, row);
    }

    /** Merges one cell of another table into the cell with its key. */
    public void add(KeyedTotals other, int otherRow) {
        merge(row(other.keys, otherRow), other, otherRow);
    }

    public void addAll(KeyedTotals other) {
        for (int row = 0; row < other.size(); row++) {
            add(other, row);
        }
    }
}
