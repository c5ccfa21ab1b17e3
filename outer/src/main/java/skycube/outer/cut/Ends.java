package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/**
 * SQL for certain bounds on a value: the truth is null or lies between them. An end that is null is no limit.
 *
 * @param hasValue it is true only if the truth is not null
 * @param isNumber false for a time
 */
record Ends(JsonNode low, JsonNode high, JsonNode hasValue, boolean isNumber, boolean isNeverNegative) {
    /** How many columns they take in a {@link BoundedQuery}. */
    static final int COLUMNS = 3;

    List<JsonNode> columns() {
        return List.of(low, high, hasValue);
    }

    /** The same ends, as another query reads their {@link #columns} by their places. */
    Ends readBy(IntFunction<JsonNode> column) {
        return new Ends(column.apply(0), column.apply(1), column.apply(2), isNumber, isNeverNegative);
    }

    Ends map(UnaryOperator<JsonNode> rising) {
        return new Ends(rising.apply(low), rising.apply(high), hasValue, isNumber, isNeverNegative);
    }

    Ends withValueIf(JsonNode condition) {
        return new Ends(low, high, condition, isNumber, isNeverNegative);
    }
}
