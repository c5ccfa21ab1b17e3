package skycube.cube;

import java.util.List;

/** Rows of totals, one for each fold, addressed by number. A new row holds the totals of no records. */
public sealed class Totals permits Cells {
    private final Fold[] folds;
    private Slab words = new Slab(64);
    private int rows;

    public Totals(List<Fold> folds) {
        this.folds = folds.toArray(Fold[]::new);
    }

    public final int size() {
        return rows;
    }

    public final int width() {
        return folds.length;
    }

    public long memoryBytes() {
        return words.size();
    }

    public final long get(int row, int measure) {
        return words.word((long) row * folds.length + measure);
    }

    public final void set(int row, int measure, long value) {
        words.setWord((long) row * folds.length + measure, value);
    }

    public final void merge(int row, int measure, long value) {
        set(row, measure, folds[measure].merge(get(row, measure), value));
    }

    public final void merge(int row, Totals other, int otherRow) {
        for (int measure = 0; measure < folds.length; measure++) {
            merge(row, measure, other.get(otherRow, measure));
        }
    }

    /** Counts each of the first {@code count} records in its row. The rows are by record. */
    public final void countEach(int measure, int[] records, int count, int[] rows) {
        for (int i = 0; i < count; i++) {
            int row = rows[records[i]];
            set(row, measure, get(row, measure) + 1);
        }
    }

    /** Merges the value of each of the first {@code count} records into its row. Rows and values are by record. */
    public final void mergeEach(int measure, int[] records, int count, int[] rows, long[] values) {
        Fold fold = folds[measure];
        for (int i = 0; i < count; i++) {
            int row = rows[records[i]];
            set(row, measure, fold.merge(get(row, measure), values[records[i]]));
        }
    }

    public final void clear(int row) {
        for (int measure = 0; measure < folds.length; measure++) {
            set(row, measure, folds[measure].identity());
        }
    }

    /** Returns the row, having added it if it is the next one. */
    public final int ensure(int row) {
        if (row == rows) {
            words = words.atLeast(8L * ++rows * folds.length);
            clear(row);
        }
        return row;
    }
}
