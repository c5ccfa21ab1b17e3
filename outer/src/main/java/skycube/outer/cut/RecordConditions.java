package skycube.outer.cut;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skycube.sql.Plan;
import skycube.sql.RowLevelAccessFilter;

/**
 * Says which records lie behind a query's rows, in SQL that can be written into another query on the records.
 *
 * @param where every record that the query reads passes it
 * @param isWhole false if the query has further conditions, such as those of a join, or of only one of several reads
 * @param dimensions by the query's group columns, the column of the records that each shows
 * @param groupExpressions by its other group columns, the expression over a record that each shows
 */
public record RecordConditions(
        Optional<String> where, boolean isWhole, Map<String, String> dimensions, Map<String, String> groupExpressions) {
    public static final RecordConditions UNKNOWN = new RecordConditions(Optional.empty(), false, Map.of(), Map.of());

    /** @param plan of a text that the sites' dialect has whole */
    public static RecordConditions of(Plan plan) {
        var dimensions = new TreeMap<String, String>();
        plan.keyColumns().forEach((name, column) -> dimensions.put(name, column.name()));
        return new RecordConditions(RowLevelAccessFilter.whereOf(plan.sql()), true, dimensions, Map.of());
    }
}
