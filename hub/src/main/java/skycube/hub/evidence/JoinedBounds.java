package skycube.hub.evidence;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.sql.BoundedGroups;
import skycube.sql.LargeSumBounds;

/**
 * Joins the {@link GroupBounds} of all panels into one table, keyed as GROUP BY says. It remembers where each row came
 * from.
 */
record JoinedBounds(
        BoundedGroups groups,
        @Nullable IntArrayList sourceRows,
        @Nullable IntArrayList panels) {
    static JoinedBounds of(
            List<Column> groupBy,
            List<Column> keyColumns,
            NumberedKeySet keys,
            List<GroupBounds> panels,
            BoundedGroups.@Nullable Bounds unseen) {
        if (groupBy.equals(keyColumns) && panels.size() == 1) {
            GroupBounds only = panels.getFirst();
            return new JoinedBounds(new BoundedGroups(keys, only.low(), only.high(), only.large(), unseen), null, null);
        }
        var joinedKeys = new NumberedKeySet();
        var large = new LargeSumBounds();
        var sourceRows = new IntArrayList();
        var panelOfRow = new IntArrayList();
        for (int panel = 0; panel < panels.size(); panel++) {
            long[] records = panels.get(panel).low()[0];
            for (int row = 0; row < records.length; row++) {
                if (records[row] > 0) {
                    joinedKeys.add(keyOf(
                            groupBy,
                            keyColumns,
                            keys.get(row),
                            panels.get(panel).place()));
                    large.copyRow(sourceRows.size(), panels.get(panel).large(), row);
                    sourceRows.add(row);
                    panelOfRow.add(panel);
                }
            }
        }
        return new JoinedBounds(
                new BoundedGroups(
                        joinedKeys,
                        gather(GroupBounds::low, panels, panelOfRow, sourceRows),
                        gather(GroupBounds::high, panels, panelOfRow, sourceRows),
                        large,
                        unseen),
                sourceRows,
                panelOfRow);
    }

    /** One end of the bounds, by slot and joined row. */
    private static long[][] gather(
            Function<GroupBounds, long[][]> end,
            List<GroupBounds> panels,
            IntArrayList panelOfRow,
            IntArrayList sourceRows) {
        return IntStream.range(0, panels.getFirst().low().length)
                .mapToObj(slot -> IntStream.range(0, sourceRows.size())
                        .mapToLong(row -> end.apply(panels.get(panelOfRow.getInt(row)))[slot][sourceRows.getInt(row)])
                        .toArray())
                .toArray(long[][]::new);
    }

    int sourceRow(int row) {
        return sourceRows == null ? row : sourceRows.getInt(row);
    }

    int panel(int row) {
        return panels == null ? 0 : panels.getInt(row);
    }

    static byte[] keyOf(List<Column> groupBy, List<Column> keyColumns, byte[] source, SiteLocation place) {
        var key = new GroupKeyBuilder();
        for (Column column : groupBy) {
            if (column instanceof Column.Location location) {
                key.text(location.of(place));
                continue;
            }
            int from = 0;
            for (Column earlier : keyColumns.subList(0, keyColumns.indexOf(column))) {
                from = GroupKeyBuilder.skip(earlier.type(), source, from);
            }
            key.encoded(source, from, GroupKeyBuilder.skip(column.type(), source, from));
        }
        return key.toArray();
    }
}
