package skycube.hub.evidence;

import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.NumberedKeySet;
import skycube.sql.BoundedGroups;

/**
 * The groups of one pane, over all its sites. Immutable.
 *
 * @param groups without their keys
 * @param rows for each of them, its row in the keys that all of a plan's panes share
 */
public record PaneGroups(BoundedGroups groups, int[] rows) {
    /** Adds the groups' keys to the shared ones. */
    public static PaneGroups of(BoundedGroups groups, NumberedKeySet shared) {
        int[] rows = IntStream.range(0, groups.keys().size())
                .map(row -> shared.add(groups.keys(), row))
                .toArray();
        return new PaneGroups(
                new BoundedGroups(new NumberedKeySet(), groups.low(), groups.high(), groups.large(), groups.unseen()),
                rows);
    }

    /** The same groups in other shared keys. */
    public PaneGroups movedTo(NumberedKeySet next, NumberedKeySet present) {
        return new PaneGroups(
                groups, IntStream.of(rows).map(row -> next.add(present, row)).toArray());
    }

    /** Those of the rows of the shared keys of which this pane may have more than is known. */
    public IntStream inexactAmong(int[] sharedRows) {
        if (groups.unseen() == null) {
            return IntStream.empty();
        }
        var exact = new BitSet();
        for (int row = 0; row < rows.length; row++) {
            exact.set(rows[row], groups.low()[0][row] == groups.high()[0][row]);
        }
        return IntStream.of(sharedRows).filter(row -> !exact.get(row));
    }

    public long memoryBytes() {
        long columns = Stream.concat(Stream.of(groups.low()), Stream.of(groups.high()))
                .distinct()
                .count();
        return rows.length * (Integer.BYTES + Long.BYTES * columns);
    }
}
