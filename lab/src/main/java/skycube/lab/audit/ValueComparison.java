package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;

/** Compares the values of answers: whole numbers and text exactly, other numbers to nine digits. */
final class ValueComparison {
    private static final double TOLERANCE = 1e-9;

    private ValueComparison() {}

    /** The first place where two lists of rows differ. */
    static Optional<String> difference(List<JsonNode> expected, List<JsonNode> actual) {
        for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
            JsonNode row = actual.get(index);
            if (!expected.get(index)
                    .propertyStream()
                    .allMatch(value -> same(value.getValue(), row.path(value.getKey())))) {
                return Optional.of("row %d is %s, not %s".formatted(index, row, expected.get(index)));
            }
        }
        return expected.size() == actual.size()
                ? Optional.empty()
                : Optional.of("it has %d rows, not %d".formatted(actual.size(), expected.size()));
    }

    static boolean same(JsonNode one, JsonNode other) {
        return one.isNumber() && other.isNumber() ? atMost(one, other) && atMost(other, one) : one.equals(other);
    }

    /** A null end is no limit, and a null value, which has no size, fits any bounds. */
    static boolean within(JsonNode value, JsonNode bounds) {
        return atMost(bounds.path(0), value) && atMost(value, bounds.path(1));
    }

    /** Whether the row's value is the true one or, if it has bounds, they hold the true one. */
    static boolean allows(JsonNode row, String column, JsonNode truth) {
        JsonNode bounds = row.path("_bounds").path(column);
        return bounds.isArray() ? within(truth, bounds) : same(row.path(column), truth);
    }

    /** One end, 0 or 1, of the bounds of a row's value. An exact value is both its ends. */
    static JsonNode end(JsonNode row, String column, int end) {
        JsonNode bounds = row.path("_bounds").path(column);
        return bounds.isArray() ? bounds.path(end) : row.path(column);
    }

    /** True also where either is not a number. */
    static boolean atMost(JsonNode low, JsonNode high) {
        if (low.isIntegralNumber() && high.isIntegralNumber()) {
            return low.bigIntegerValue().compareTo(high.bigIntegerValue()) <= 0;
        }
        return !low.isNumber()
                || !high.isNumber()
                || low.asDouble() <= high.asDouble() + TOLERANCE * Math.abs(high.asDouble());
    }
}
