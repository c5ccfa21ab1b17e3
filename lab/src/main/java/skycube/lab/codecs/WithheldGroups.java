package skycube.lab.codecs;

import java.util.stream.IntStream;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.wire.Report.Withheld;

/** What one window of a {@link FrameGenerator} withholds: all but the groups that are largest by the last measure that sums. */
final class WithheldGroups {
    private final ViewShape shape;
    private final int watched;
    private final int ranking;
    private KeyedTotals totals;
    private KeyedTotals unsent;

    WithheldGroups(ViewShape shape, int watched) {
        this.shape = shape;
        this.watched = watched;
        ranking = Math.max(0, shape.folds().lastIndexOf(Fold.SUM));
        totals = new KeyedTotals(shape.folds());
        unsent = new KeyedTotals(shape.folds());
    }

    void beginWindow() {
        totals = new KeyedTotals(shape.folds());
        unsent = new KeyedTotals(shape.folds());
    }

    PartialTotals release(PartialTotals news, boolean everything) {
        totals.addAll(news.groups());
        unsent.addAll(news.groups());
        long[] sizes = IntStream.range(0, totals.size())
                .mapToLong(row -> totals.get(row, ranking))
                .sorted()
                .toArray();
        long bar = everything || sizes.length <= watched ? 0 : sizes[sizes.length - watched];
        PartialTotals released = PartialTotals.empty(shape);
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
