package skycube.postgres.protocol;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.Quoting;

/**
 * The value of a parameter, or of an array's element. Whatever it holds, it becomes one constant of DuckDB's SQL.
 *
 * @param text as PostgreSQL writes it, or null for SQL's
 */
public record Parameter(@Nullable String text, PgType type) {
    private static final Pattern INTEGER = Pattern.compile("\\s*+[-+]?\\d++\\s*+");
    private static final Pattern NUMBER =
            Pattern.compile("\\s*+[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d{1,4})?\\s*+");

    /** DuckDB's widest decimal has so many. */
    private static final int MAX_DIGITS = 38;

    /** From this width on, DuckDB gives a product or sum the width that it needs. */
    private static final int WIDE_DIGITS = 19;

    /** A fraction with so many digits was most likely computed as a double. Two of them would fill the widest decimal. */
    private static final int DOUBLE_DIGITS = 14;

    public Parameter {
        if (text != null && text.indexOf('\0') >= 0) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.error(
                    "a parameter holds a NUL character; match one with chr(0)");
        }
    }

    /** The same text, read as that type. */
    public Parameter as(PgType other) {
        return new Parameter(text, other);
    }

    public boolean spellsNumber() {
        return text != null && NUMBER.matcher(text).matches();
    }

    public boolean spellsInteger() {
        return text != null && INTEGER.matcher(text).matches();
    }

    /** Whether it is a text that DuckDB would misread where a number or a time is wanted. */
    public boolean needsType() {
        return type.isText()
                && text != null
                && ((spellsNumber() && !spellsInteger()) || TimeZoneTexts.needsRespelling(text));
    }

    /** A text becomes a quoted literal, which takes the type of what it meets. */
    public String sql() {
        if (text == null) {
            return type.isText() ? "NULL" : cast(null);
        }
        if (type.isInteger() && !spellsInteger()) {
            // DuckDB would round it.
            throw SqlState.INVALID_TEXT_REPRESENTATION.error(
                    "invalid input syntax for type " + type.spelling() + ": \"" + text + "\"");
        }
        return switch (type) {
            case NAME, TEXT, UNKNOWN, BPCHAR, VARCHAR -> "(" + Quoting.literal(text) + ")";
            case NUMERIC -> decimal(text);
            // Beside any other number, PostgreSQL computes with a double. DuckDB would keep only seven digits.
            case FLOAT4 -> "CAST(" + cast(text) + " AS DOUBLE)";
            case DATE, TIMESTAMP, TIMESTAMPTZ -> cast(TimeZoneTexts.respelled(text, type));
            case BOOL, INT2, INT4, INT8, OID, FLOAT8, JSON, INTERVAL -> cast(text);
        };
    }

    /** As {@link #sql}, but a text stays a text, and a real a real. */
    public String typedSql() {
        return type.isText() || type == PgType.FLOAT4 ? cast(text) : sql();
    }

    /** As {@link #sql}, but a number that is whole or exact has no cast, and so the narrowest type that holds it. */
    public String bareSql() {
        boolean isExact = type == PgType.NUMERIC || (type.isInteger() && spellsInteger());
        return isExact && text != null && text.matches("-?\\d{1,18}(\\.\\d{1,18})?") ? text : sql();
    }

    private String cast(@Nullable String value) {
        return "CAST(" + (value == null ? "NULL" : Quoting.literal(value)) + " AS " + type.inDuckDb() + ")";
    }

    private String decimal(String digits) {
        String exactType = exactType();
        return exactType.equals(PgType.FLOAT8.inDuckDb())
                ? as(PgType.FLOAT8).sql()
                : "CAST('" + new BigDecimal(digits.strip()).stripTrailingZeros().toPlainString() + "' AS " + exactType
                        + ")";
    }

    /**
     * DuckDB's type for it as a {@code numeric}. The plain DECIMAL has three places. A number without a cast has them all, but soon overflows in a product.
     */
    public String exactType() {
        if (text != null && spellsNumber() && text.length() < 4 * MAX_DIGITS) {
            var number = new BigDecimal(text.strip());
            int places = Math.max(0, number.stripTrailingZeros().scale());
            int width = Math.max(WIDE_DIGITS, Math.max(1, number.precision() - number.scale()) + places);
            boolean isDouble = Math.min(places, number.precision()) >= DOUBLE_DIGITS
                    && number.compareTo(BigDecimal.valueOf(number.doubleValue())) == 0;
            if (width <= MAX_DIGITS && !isDouble) {
                return places == 0 ? "HUGEINT" : "DECIMAL(" + width + "," + places + ")";
            }
        }
        return PgType.FLOAT8.inDuckDb();
    }
}
