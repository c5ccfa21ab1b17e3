package skycube.outer.cut;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.cube.FormulaRange;

/** The types of DuckDB's that a {@link FormulaBinder} can follow. */
sealed interface NumberType {
    /** Ten to this power fits a long. */
    int MAX_PLACES = 18;

    Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d+),(\\d+)\\)");

    record Integral(int bits) implements NumberType {}

    record Decimal(int width, int scale) implements NumberType {}

    record Floating() implements NumberType {}

    record Condition() implements NumberType {}

    static Optional<NumberType> of(String name) {
        Matcher decimal = DECIMAL.matcher(name);
        return Optional.ofNullable(
                switch (name) {
                    case "TINYINT" -> new Integral(Byte.SIZE);
                    case "SMALLINT" -> new Integral(Short.SIZE);
                    case "INTEGER" -> new Integral(Integer.SIZE);
                    case "BIGINT" -> new Integral(Long.SIZE);
                    case "HUGEINT" -> new Integral(2 * Long.SIZE);
                    case "DOUBLE" -> new Floating();
                    case "BOOLEAN" -> new Condition();
                    default ->
                        decimal.matches()
                                ? new Decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)))
                                : null;
                });
    }

    default int scale() {
        return 0;
    }

    /** How many places an exact number that has so many keeps in this type. */
    default int placesOf(int places) {
        return this instanceof Decimal ? places : 0;
    }

    /** Whether it fails just where a formula's integers do. */
    default boolean overflowsAsLong() {
        return equals(new Integral(Long.SIZE));
    }

    /** Whether a formula with that range, of whose digits so many are places, fails for the same records as this type. */
    default boolean holds(FormulaRange range, int places) {
        double limit = switch (this) {
            case Integral(int bits) -> Math.scalb(1.0, bits - 1);
            case Decimal(int width, int scale) -> Math.pow(10, width - scale + places);
            case Floating _, Condition _ -> Double.POSITIVE_INFINITY;
        };
        return range.isDouble() || overflowsAsLong() || range.most() < Math.min(limit, FormulaRange.BEYOND_LONGS);
    }
}
