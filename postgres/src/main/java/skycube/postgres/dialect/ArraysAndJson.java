package skycube.postgres.dialect;

import static skycube.postgres.dialect.ValueType.ARRAY;
import static skycube.postgres.dialect.ValueType.DUCKDB_ONLY;
import static skycube.postgres.dialect.ValueType.UNKNOWN;

import java.util.ArrayList;
import skycube.postgres.dialect.Expression.Form;

/** Translates the operators of arrays and of JSON. */
final class ArraysAndJson {
    private ArraysAndJson() {}

    /** DuckDB counts a negative place from the end. In PostgreSQL it lies before the array, as 0 does in both. */
    static Value subscript(Value value) {
        Value array = value.operand(0);
        // PostgreSQL takes no subscript right after a call.
        if ((array.type() != ARRAY && array.type() != UNKNOWN) || array.source().form() == Form.CALL) {
            return value.typed(DUCKDB_ONLY);
        }
        var operands = new ArrayList<>(value.operands());
        for (int place = 1; place < operands.size(); place++) {
            Value index = operands.get(place);
            if (index.number().filter(number -> number.signum() < 0).isPresent()) {
                throw value.refused("has a negative place, which lies outside an array in PostgreSQL."
                        + " To count from the end, write list_extract(array, -1) or list_slice");
            }
            if (index.number().isEmpty() && index.type().isBetween(ValueType.INTEGER, UNKNOWN)) {
                operands.set(place, index.wrapped("CASE WHEN {0} < 0 THEN 0 ELSE {0} END"));
            }
        }
        return value.withOperands(operands).typed(value.source().hasKeyword(":") ? ARRAY : UNKNOWN);
    }

    /** No array contains a null in PostgreSQL. DuckDB passes over one. */
    static Value containment(Value test) {
        String part = test.name().equals("@>") ? "{1}" : "{0}";
        return test.name().equals("&&") || ValueType.commonTo(test.operands()) == DUCKDB_ONLY
                ? test
                : test.rewritten("({0} " + test.name() + " {1} AND list_position(" + part + ", NULL) IS NULL)");
    }

    /** PostgreSQL passes over an array that is null, unless both are. */
    static Value concatenation(Value value) {
        return value.rewritten("CASE WHEN {0} IS NOT NULL OR {1} IS NOT NULL THEN list_concat({0}, {1}) END")
                .typed(ARRAY);
    }

    static Value member(Value value) {
        if (value.operand(1).text().filter(key -> key.matches("(?s)[$/].*")).isPresent()) {
            throw value.refused(
                    "has a key that DuckDB reads as a path; for a path, write json_extract_string(json, path)");
        }
        return value.typed(value.name().equals("->") ? UNKNOWN : ValueType.TEXT);
    }
}
