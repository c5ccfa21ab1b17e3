package skycube.outer.cut;

import static java.util.stream.Collectors.joining;

import java.util.List;
import skycube.cube.Column;
import skycube.sql.Plan;

/** Says which parts are costly for the links, and what would make them cheaper. */
final class Warnings {
    private Warnings() {}

    static List<String> of(Plan plan) {
        List<Column> keys = plan.view().keys();
        if (!plan.listsAll() || keys.stream().noneMatch(Warnings::canHaveManyValues)) {
            return List.of();
        }
        return List.of(
                "every key crosses the links: each site sends all its values of ("
                        + keys.stream().map(Column::name).collect(joining(", "))
                        + "). If there are many, add a HAVING on a count, or ORDER BY a count or sum with a LIMIT, and group by plain columns only");
    }

    private static boolean canHaveManyValues(Column key) {
        return switch (key) {
            case Column.Time time -> time.step() < 1_000;
            case Column.Field field -> field.isMeasure() || field.type() == Column.Type.TEXT;
            default -> key.type() == Column.Type.TEXT;
        };
    }
}
