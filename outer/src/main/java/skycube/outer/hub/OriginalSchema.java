package skycube.outer.hub;

import java.util.List;
import skycube.cube.Schema;
import skycube.sql.Plan;
import skycube.sql.SqlException;

/**
 * Finds the schema under which a standing query's text keeps its meaning when it is cut again. A column that was added since could
 * take the place of an alias or of a lookup's column, or join in a NATURAL JOIN.
 */
final class OriginalSchema {
    private OriginalSchema() {}

    /** The oldest schema that has all the columns which a query's parts read. Its text was bound to no later column. */
    static Schema of(List<Plan> parts, Schema present) {
        return present.steps()
                .filter(earlier -> compilesAlike(parts, earlier))
                .findFirst()
                .orElse(present);
    }

    static boolean compilesAlike(List<Plan> parts, Schema schema) {
        try {
            return parts.stream()
                    .allMatch(part -> Plan.compileStored(schema, part.sql()).fingerprint() == part.fingerprint());
        } catch (SqlException _) {
            return false;
        }
    }
}
