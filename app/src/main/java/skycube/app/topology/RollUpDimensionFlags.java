package skycube.app.topology;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.cube.Column;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.wire.TopologyRefusedException;

/** The {@code rollup: true} and {@code rollup: false} of a topology's dimensions, by the dimension's name. */
public record RollUpDimensionFlags(Map<String, Boolean> byName) {
    public static final RollUpDimensionFlags NONE = new RollUpDimensionFlags(Map.of());

    private static final Set<String> KEPT_WITHOUT_MARKS = Set.of("domain", "path", "status");

    public RollUpDimensionFlags {
        byName = Map.copyOf(byName);
    }

    /**
     * A mark decides for its dimension. A cluster from the first release keeps all others, as it always has. A later one
     * keeps no others, unless nothing is marked {@code true}: then it keeps those that the default schema has.
     * Only an explicit {@code false} erases, so that a mark which was lost by mistake destroys nothing.
     */
    public RollUpDimensions choose(Schema schema, boolean isFromFirstRelease) {

        return RollUpDimensions.of(schema, dimension -> keeps(dimension, isFromFirstRelease), this::erases);
    }

    /**
     * The same choice for the dimensions that are added to that schema. One that was added earlier changes only by a mark.
     *
     * @param toErase the dimensions whose history the operator has asked to erase
     * @throws TopologyRefusedException if a mark would erase any other, as that of an outdated file may
     */
    public Predicate<Column.Field> chooseAdded(Schema present, Set<String> toErase, boolean isFromFirstRelease) {
        String unasked = present.fields().stream()
                .filter(field -> present.isAddedToRollUp(field) && erases(field))
                .map(Column::name)
                .filter(name -> !toErase.contains(name))
                .collect(Collectors.joining(","));
        if (!unasked.isEmpty()) {
            throw new TopologyRefusedException(
                    ("nothing has changed, because `rollup: false` would erase %1$s from every site's roll-up for good. If the file"
                                    + " is outdated, mark it `rollup: true`. To erase it, add `--erase %1$s`, or `?erase=%1$s` in the API")
                            .formatted(unasked));
        }
        return dimension -> present.isAdded(dimension)
                ? byName.getOrDefault(dimension.name(), present.isAddedToRollUp(dimension))
                : keeps(dimension, isFromFirstRelease);
    }

    public boolean erases(Column.Field dimension) {
        return !byName.getOrDefault(dimension.name(), true);
    }

    public boolean keeps(Column.Field dimension, boolean isFromFirstRelease) {
        Set<String> keptByDefault = byName.containsValue(true) ? Set.of() : KEPT_WITHOUT_MARKS;
        return byName.getOrDefault(dimension.name(), isFromFirstRelease || keptByDefault.contains(dimension.name()));
    }
}
