package skycube.app.topology;

import java.util.Map;
import java.util.Set;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;

/** The {@code rollup: true} and {@code rollup: false} of a topology's dimensions, by the dimension's name. */
public record RollUpMarks(Map<String, Boolean> byName) {
    public static final RollUpMarks NONE = new RollUpMarks(Map.of());

    private static final Set<String> KEPT_WITHOUT_MARKS = Set.of("domain", "path", "status");

    public RollUpMarks {
        byName = Map.copyOf(byName);
    }

    /**
     * A mark decides for its dimension. A cluster from the first release keeps all others, as it always has. A later one
     * keeps no others, unless nothing is marked {@code true}: then it keeps those that the default schema has.
     * Only an explicit {@code false} erases, so that a mark which was lost by mistake destroys nothing.
     */
    public RollUpDimensions choose(Schema schema, boolean isFromFirstRelease) {
        Set<String> keptByDefault = byName.containsValue(true) ? Set.of() : KEPT_WITHOUT_MARKS;
        return RollUpDimensions.of(
                schema,
                dimension -> byName.getOrDefault(
                        dimension.name(), isFromFirstRelease || keptByDefault.contains(dimension.name())),
                dimension -> !byName.getOrDefault(dimension.name(), true));
    }
}
