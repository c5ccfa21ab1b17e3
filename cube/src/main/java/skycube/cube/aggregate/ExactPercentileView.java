package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.Digest;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.View;
import skycube.cube.ViewShape;

/**
 * A view's totals with every distinct value in place of the histograms. It is a view without distributions, so it
 * crosses the link and is merged on disk like any other. A hub asks for it when a sealed window has too many groups to
 * ask about each one's percentiles.
 *
 * <pre>
 * group, 0, 0                      the group's measures
 * group, distribution + 1, value   in the first measure, how often that value occurs
 * </pre>
 */
public final class ExactPercentileView {
    /** In the order of their keys, each group's measures come before its values. */
    public static final int MEASURES = 0;

    private static final long ID_MASK = Digest.of("exact values");

    /** The two further columns are in no batch. */
    private static final int NO_INDEX = -1;

    private final PartialTotals cells;
    private final KeyedTotals groups;
    private final ViewShape shape;
    /** By row of {@link #groups}. */
    private final BitSet isAdded = new BitSet();

    private final GroupKeyBuilder key = new GroupKeyBuilder();

    /** @param totals the view's, over the records whose values will be added */
    public ExactPercentileView(View view, PartialTotals totals) {
        shape = view.shape();
        cells = PartialTotals.empty(viewOf(view).shape());
        groups = totals.groups();
    }

    /** It tells the shape of the cells. No cube can total it from records. */
    public static View viewOf(View view) {
        var keys = new ArrayList<>(view.keys());
        keys.add(new Column.Field("(distribution)", Column.Type.INTEGER, NO_INDEX, false));
        keys.add(new Column.Field("(value)", Column.Type.INTEGER, NO_INDEX, false));
        return new View(view.filter(), keys, view.measures(), List.of());
    }

    /** The id under which sites report the values of the view that they report under that id. */
    public static long idOf(long view) {
        return view ^ ID_MASK;
    }

    /** Takes the second part of a chunk. */
    public void add(byte[] values) {
        EncodedTotals.readValues(values, (distribution, cell, runs) -> {
            int groupEnd = GroupKeyBuilder.skip(shape.keys(), cell);
            addMeasures(groups.keys().find(cell, 0, groupEnd));
            long bucketLow = HistogramBuckets.low((int) GroupKeyBuilder.integerAt(cell, groupEnd));
            for (var cursor = new BucketValueRuns.Cursor(runs); cursor.hasRun(); ) {
                long offset = cursor.offset();
                key.clear()
                        .encoded(cell, 0, groupEnd)
                        .integer(distribution + 1L)
                        .integer(bucketLow + offset);
                cells.groups().merge(cells.groups().row(key), 0, cursor.take(offset));
            }
        });
    }

    /** Call it after the last chunk. */
    public PartialTotals cells() {
        IntStream.range(0, groups.size()).forEach(this::addMeasures);
        return cells;
    }

    /** Cells cross the link in about the order in which they were added, and a name is cheap just after it has crossed. */
    private void addMeasures(int group) {
        if (!isAdded.get(group)) {
            isAdded.set(group);
            key.clear().encoded(groups.keys(), group).integer(MEASURES).integer(0);
            cells.groups().merge(cells.groups().row(key), groups, group);
        }
    }
}
