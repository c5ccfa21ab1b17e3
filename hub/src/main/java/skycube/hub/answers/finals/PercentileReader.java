package skycube.hub.answers.finals;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.hub.tails.GroupReader;
import skycube.sql.Plan;

/**
 * Reads groups with their exact percentiles from cells of {@link ExactPercentileView}. A group's count comes first and its values
 * then come in order, so it takes no memory to find a rank. The percentiles follow the measures, as a plan's slots do.
 */
final class PercentileReader implements GroupReader {
    private final Plan plan;
    private final ViewShape shape;
    private final GroupReader values;
    private KeyedTotals lot;
    private int row;

    PercentileReader(Plan plan, GroupReader values) {
        this.plan = plan;
        this.values = values;
        shape = plan.view().shape();
        lot = new KeyedTotals(shape.folds());
    }

    /** The plan's slots as totals. A percentile is set once and never merged, so its fold only says how it begins. */
    static List<Fold> slotsOf(Plan plan) {
        var folds = new ArrayList<>(plan.view().shape().folds());
        plan.percentiles().forEach(_ -> folds.add(Fold.MIN));
        return folds;
    }

    @Override
    public KeyedTotals next() {
        var groups = new KeyedTotals(slotsOf(plan));
        while (!GroupReader.isFull(groups) && hasCell()) {
            byte[] key = lot.keys().get(row);
            int group = groups.row(key, 0, GroupKeyBuilder.skip(shape.keys(), key));
            for (int measure = 0; measure < shape.width(); measure++) {
                groups.merge(group, measure, lot, row, measure);
            }
            row++;
            readValues(groups, group);
        }
        return groups;
    }

    private void readValues(KeyedTotals groups, int group) {
        List<Plan.Percentile> percentiles = plan.percentiles();
        long[] valuesToGo = percentiles.stream()
                .mapToLong(percentile -> percentile.rank(percentile.values().of(measure -> groups.get(group, measure))))
                .toArray();
        for (; hasCell(); row++) {
            byte[] key = lot.keys().get(row);
            int at = GroupKeyBuilder.skip(shape.keys(), key);
            long kind = GroupKeyBuilder.integerAt(key, at);
            if (kind == ExactPercentileView.MEASURES) {
                return;
            }
            for (int i = 0; i < valuesToGo.length; i++) {
                if (percentiles.get(i).distribution() == kind - 1 && valuesToGo[i] > 0) {
                    valuesToGo[i] -= lot.get(row, 0);
                    groups.set(
                            group,
                            shape.width() + i,
                            GroupKeyBuilder.integerAt(key, GroupKeyBuilder.skip(Column.Type.INTEGER, key, at)));
                }
            }
        }
    }

    private boolean hasCell() {
        if (row == lot.size()) {
            lot = values.next();
            row = 0;
        }
        return row < lot.size();
    }
}
