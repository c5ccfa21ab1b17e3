package skycube.outer.tree;

import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isUnnest;
import static skycube.outer.tree.Trees.isWindow;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.Quoting;

/**
 * The value of an expression that reads no column.
 *
 * @param text the value cast to VARCHAR, or null for SQL's
 */
public record Constant(String type, @Nullable String text) {
    private static final Set<String> INTEGERS = Set.of(
            "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT", "UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT");

    public static boolean isIntegerType(String type) {
        return INTEGERS.contains(type);
    }

    public static boolean isNumberType(String type) {
        return isIntegerType(type) || type.startsWith("DECIMAL") || type.equals("DOUBLE") || type.equals("FLOAT");
    }

    public static boolean isTimeType(String type) {
        return type.equals("DATE") || type.equals("TIMESTAMP") || type.equals("TIMESTAMP WITH TIME ZONE");
    }

    /** Whether the expression has one value for all rows. The query's unstable functions are gone by then. */
    public static boolean isConstant(JsonNode expression) {
        return !contains(
                expression,
                node -> isSubquery(node)
                        || isWindow(node)
                        || isUnnest(node)
                        || Set.of("COLUMN_REF", "STAR", "TOTAL", "GROUPING_FUNCTION", "POSITIONAL_REFERENCE")
                                .contains(node.path("type").asText())
                        || Builtins.isAggregate(node));
    }

    public Optional<BigDecimal> number() {
        return isNumberType(type) && text != null && text.matches("[-+.e\\d]+")
                ? Optional.of(new BigDecimal(text))
                : Optional.empty();
    }

    public Optional<String> varchar() {
        return Optional.ofNullable(text).filter(_ -> type.equals("VARCHAR"));
    }

    /** An expression that has this value. It is empty for a type whose text may lose something. */
    public Optional<String> sql() {
        return Optional.of("CAST(%s AS %s)".formatted(text == null ? "NULL" : Quoting.literal(text), type))
                .filter(_ -> isNumberType(type) || isTimeType(type) || type.matches("VARCHAR|BOOLEAN"));
    }
}
