package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;
import skycube.wire.Report;

/** What one chain of one site has reported of one view and window, since that window last started over. */
final class ReportedWindow {
    private final Map<List<Object>, long[]> groups = new HashMap<>();
    private final Set<List<Object>> sentSinceSeal = new HashSet<>();
    private boolean isSealed;
    private boolean withholds;

    void add(ViewShape shape, Report.@Nullable Status status, List<KeyedTotals> blocks) {
        isSealed |= status != null && status.sealedAt() != Report.Status.OPEN;
        withholds = status != null && status.withheld() != null;
        for (KeyedTotals block : blocks) {
            for (int row = 0; row < block.size(); row++) {
                List<Object> key = keyOf(shape, block.keys().get(row));
                long[] totals = new long[shape.width()];
                for (int measure = 0; measure < totals.length; measure++) {
                    totals[measure] = block.get(row, measure);
                }
                groups.merge(key, totals, (one, other) -> merged(shape, one, other));
                if (isSealed) {
                    sentSinceSeal.add(key);
                }
            }
        }
    }

    Map<List<Object>, long[]> groups() {
        return groups;
    }

    boolean hasAllRecords() {
        return isSealed && !withholds;
    }

    boolean hasAllRecordsOf(List<Object> key) {
        return hasAllRecords() || sentSinceSeal.contains(key);
    }

    static long[] merged(ViewShape shape, long[] one, long[] other) {
        long[] both = new long[one.length];
        for (int measure = 0; measure < both.length; measure++) {
            both[measure] = switch (shape.folds().get(measure)) {
                case Fold.COUNT, Fold.SUM, Fold.NULLS -> Math.addExact(one[measure], other[measure]);
                case Fold.MIN -> Math.min(one[measure], other[measure]);
                case Fold.MAX -> Math.max(one[measure], other[measure]);
            };
        }
        return both;
    }

    private static List<Object> keyOf(ViewShape shape, byte[] bytes) {
        var key = new ArrayList<Object>();
        int at = 0;
        for (Column.Type type : shape.keys()) {
            key.add(GroupKeyBuilder.valueAt(type, bytes, at));
            at = GroupKeyBuilder.skip(type, bytes, at);
        }
        return key;
    }
}
