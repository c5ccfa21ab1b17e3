package skycube.outer.cut;

import static java.util.stream.Collectors.joining;

import java.util.List;
import skycube.cube.Column;
import skycube.sql.Plan;

/** Says which parts are costly for the links, and what would make them cheaper. */
final class CostWarnings {
    private CostWarnings() {}

    static List<String> of(Plan plan) {
        List<Column> keys = plan.view().keys();
        if (!plan.listsAll() || keys.stream().noneMatch(RecordColumns::canHaveManyValues)) {
            return List.of();
        }
        return List.of("every key crosses the links: each site sends all its values of ("
                + keys.stream().map(CostWarnings::nameOf).collect(joining(", "))
                + "). If there are many, add a HAVING on a count, or ORDER BY a count or sum with a LIMIT");
    }

    private static String nameOf(Column key) {
        return key instanceof Column.Computed(var scalar)
                ? scalar.columns().stream().map(Column::name).collect(joining(" and ", "an expression over ", ""))
                : key.name();
    }
}
