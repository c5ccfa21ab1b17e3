package skycube.lab.codecs;

import java.util.stream.IntStream;
import skycube.cube.Cells;
import skycube.cube.Fold;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.wire.Report.Withheld;

/** What one window of a {@link Script} withholds: all but the groups that are largest by the last measure that sums. */
final class Backlog {
    private final Shape shape;
    private final int watched;
    private final int ranking;
    private Cells totals;
    private Cells unsent;

    Backlog(Shape shape, int watched) {
        this.shape = shape;
        this.watched = watched;
        ranking = Math.max(0, shape.folds().lastIndexOf(Fold.SUM));
        totals = new Cells(shape.folds());
        unsent = new Cells(shape.folds());
    }

    void beginWindow() {
        totals = new Cells(shape.folds());
        unsent = new Cells(shape.folds());
    }

    Partial release(Partial news, boolean everything) {
        totals.addAll(news.groups());
        unsent.addAll(news.groups());
        long[] sizes = IntStream.range(0, totals.size())
                .mapToLong(row -> totals.get(row, ranking))
                .sorted()
                .toArray();
        long bar = everything || sizes.length <= watched ? 0 : sizes[sizes.length - watched];
        Partial released = Partial.empty(shape);
        for (int row = 0; row < totals.size(); row++) {
            if (totals.get(row, ranking) >= bar && unsent.get(row, 0) > 0) {
                released.groups().add(unsent, row);
                unsent.clear(row);
            }
        }
        return released;
    }

    Withheld withheld() {
        long[] caps = shape.identities();
        long[] sums = shape.identities();
        for (int row = 0; row < unsent.size(); row++) {
            for (int measure = 0; measure < caps.length; measure++) {
                Fold fold = shape.folds().get(measure);
                caps[measure] = fold.furthest(caps[measure], unsent.get(row, measure));
                sums[measure] = fold.merge(sums[measure], unsent.get(row, measure));
            }
        }
        return new Withheld(caps, sums, false, null);
    }
}
