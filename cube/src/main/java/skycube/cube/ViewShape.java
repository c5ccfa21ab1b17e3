package skycube.cube;

import java.util.Arrays;
import java.util.List;

/** As much of a {@link View} as it takes to hold, merge and code its totals. */
public record ViewShape(List<Column.Type> keys, List<Fold> folds, int distributions) {
    public int width() {
        return folds.size();
    }

    /** The number of measures before those of {@link Fold#NULLS}, which come last. */
    public static int widthBeforeNulls(List<Fold> folds) {
        return folds.contains(Fold.NULLS) ? folds.indexOf(Fold.NULLS) : folds.size();
    }

    /** The totals of no records. */
    public long[] identities() {
        long[] identities = new long[folds.size()];
        Arrays.setAll(identities, measure -> folds.get(measure).identity());
        return identities;
    }
}
