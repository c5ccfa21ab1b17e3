package skycube.postgres.dialect;

import static skycube.postgres.dialect.ValueType.DECIMAL;
import static skycube.postgres.dialect.ValueType.DOUBLE;
import static skycube.postgres.dialect.ValueType.INEXACT;
import static skycube.postgres.dialect.ValueType.NEAREST_DOUBLE;
import static skycube.postgres.dialect.ValueType.SECONDS;
import static skycube.postgres.dialect.ValueType.TEXT;
import static skycube.postgres.dialect.ValueType.WHOLE;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;

/** Translates casts, in all three spellings: {@code x::date}, {@code CAST(x AS date)} and {@code DATE 'x'}. */
final class Casts {
    private static final String SIZED = "(numeric|dec(imal)?)\\(.*";
    private static final String OTHER_DIGITS =
            "has other digits as a text than in PostgreSQL; round it first, as in round(x, 2)";

    private Casts() {}

    static Value translate(Value cast) {
        String type = cast.name().replaceFirst("\\(.*\\)", "");
        String size = cast.name().replaceFirst("[^(]*(\\((.*)\\))?.*", "$2");
        if (type.endsWith("]")) {
            return cast.typed(ValueType.ARRAY);
        }
        return switch (type) {
            case "numeric", "decimal", "dec" -> size.isEmpty() ? toNumeric(cast) : toDecimal(cast, size);
            case "float" -> size.isEmpty() ? to("DOUBLE", cast, cast.operand(0)).typed(DOUBLE) : cast.typed(DOUBLE);
            case "double" -> cast.typed(DOUBLE);
            case "hugeint" -> cast.typed(WHOLE);
            case "text", "varchar", "character varying", "char varying", "bpchar", "char", "character" ->
                toText(cast, type, size);
            case "bytea", "x", "b" -> throw cast.refused("is written otherwise here; use a text, or a number");
            case "time", "time without time zone" -> cast;
            default ->
                PgType.named(type)
                        .map(known ->
                                widenedIfSmall(known, to(known, cast, size)).typed(ValueType.of(known)))
                        .orElse(cast.typed(ValueType.DUCKDB_ONLY));
        };
    }

    /** Beside a smallint, DuckDB narrows a constant, where PostgreSQL widens the smallint. */
    private static Value widenedIfSmall(PgType type, Value cast) {
        return type == PgType.INT2 ? cast.wrapped("CAST({0} AS INTEGER)") : cast;
    }

    /** A cast to a numeric of some size, in DuckDB's widest decimal with its places. Any other value stays. */
    static Value withAllDigits(Value value) {
        Expression source = value.bare().source();
        return source.is(Form.CAST, SIZED)
                ? value.wrapped("CAST({0} AS DECIMAL(38," + source.name().replaceFirst("[^,]*,?(\\d*).*", "0$1") + "))")
                : value;
    }

    /** Whether it is cast to a {@code character}, which is compared without the spaces at its end. */
    static boolean isPadded(Value value) {
        return value.bare().source().is(Form.CAST, "(bpchar|char(acter)?)(\\(.*)?");
    }

    private static Value to(PgType type, Value cast, String size) {
        Value operand = cast.operand(0);
        if (type.isInteger() && operand.type().isBetween(NEAREST_DOUBLE, SECONDS)) {
            Value number = operand.type() == INEXACT ? Arithmetic.pastTies(operand) : operand;
            return to(type.inDuckDb(), cast, number.wrapped("round({0})"));
        }
        if (size.matches("[1245]")) {
            throw cast.refused("would not be rounded here; give the precision 0, 3 or 6");
        }
        return cast.withOperands(List.of(Times.asConstantOf(type, operand)));
    }

    private static Value to(String type, Value cast, Value operand) {
        String function = cast.source().hasKeyword("try_cast") ? "TRY_CAST" : "CAST";
        return cast.spelled(function + "(" + operand.sql().strip() + " AS " + type + ")");
    }

    /** DuckDB's type of that name has three places. So a constant gets a type with all its digits, and what is exact already stays so. */
    private static Value toNumeric(Value cast) {
        Value operand = cast.operand(0);
        if (operand.number().orElse(null) instanceof BigDecimal number) {
            var constant = new Parameter(number.toString(), PgType.NUMERIC);
            ValueType type = switch (constant.exactType()) {
                case "HUGEINT" -> WHOLE;
                case "DOUBLE" -> NEAREST_DOUBLE;
                default -> DECIMAL;
            };
            return cast.spelled(constant.sql()).typed(type);
        }
        return switch (operand.type()) {
            case INTEGER, BIGINT -> to("HUGEINT", cast, operand).typed(WHOLE);
            case WHOLE, DECIMAL, NEAREST_DOUBLE, INEXACT, SECONDS ->
                cast.rewritten("{0}").typed(operand.type());
            case TEXT, UNTYPED -> to("DOUBLE", cast, operand).typed(NEAREST_DOUBLE);
            default -> to("DOUBLE", cast, operand).typed(INEXACT);
        };
    }

    private static Value toDecimal(Value cast, String size) {
        Value operand = cast.operand(0);
        // With many places, the move past a tie would show in the result.
        boolean mayMissTie = operand.type().isBetween(NEAREST_DOUBLE, DOUBLE) && size.matches("\\d+(,[0-6])?");
        return (mayMissTie ? to("DECIMAL(" + size + ")", cast, Arithmetic.pastTies(operand)) : cast)
                .typed(size.matches("\\d+(,0)?") ? WHOLE : DECIMAL);
    }

    /** DuckDB ignores a text type's length. PostgreSQL cuts the text to it, and ignores the spaces at the end of a {@code character}. */
    private static Value toText(Value cast, String type, String size) {
        Value text = to("VARCHAR", cast, asText(cast.operand(0)));
        if (type.matches("char(acter)?") || (type.equals("bpchar") && !size.isEmpty())) {
            return text.wrapped("rtrim(left({0}, " + (size.isEmpty() ? "1" : size) + "), ' ')")
                    .typed(TEXT);
        }
        return (size.isEmpty()
                        ? cast.withOperands(List.of(asText(cast.operand(0))))
                        : text.wrapped("left({0}, " + size + ")"))
                .typed(TEXT);
    }

    /** A value of which DuckDB makes the text that PostgreSQL makes of the given one. */
    static Value asText(Value value) {
        Value bare = value.bare();
        if (bare.source().is(Form.CALL, "round") && value.type().isBetween(WHOLE, SECONDS)) {
            Optional<BigDecimal> places = bare.operands().size() == 1
                    ? Optional.of(BigDecimal.ZERO)
                    : bare.operand(1).number();
            if (places.isPresent()) {
                return value.wrapped(
                        "CAST({0} AS DECIMAL(38," + Math.max(0, places.get().intValue()) + "))");
            }
        }
        return switch (value.type()) {
            case REAL -> withoutZeroFraction(value);
            case DOUBLE -> withoutZeroFraction(value.wrapped("CAST({0} AS DOUBLE)"));
            case INTEGER, BIGINT, WHOLE, DECIMAL -> exactAsText(value);
            case NEAREST_DOUBLE, INEXACT, SECONDS -> throw value.refused(OTHER_DIGITS);
            case INTERVAL -> throw value.refused("is written otherwise than in PostgreSQL; use extract(epoch FROM x)");
            case ARRAY -> throw value.refused("is written otherwise than in PostgreSQL; use array_to_string(x, ',')");
            default -> value;
        };
    }

    /** A numeric's text shows how many places it has, and the two systems count those differently once it is computed on. */
    private static Value exactAsText(Value number) {
        Expression source = number.bare().source();
        if (source.is(Form.NUMBER, "[\\d.]+") || source.is(Form.CAST, SIZED)) {
            return number;
        }
        boolean mayHavePlaces = source.contains(part -> part.is(Form.NUMBER, ".*\\..*")
                || part.is(Form.CAST, SIZED)
                || (part.is(Form.CALL, "round|trunc") && part.operands().size() > 1));
        boolean isRounded = source.is(Form.CALL, "floor|ceil(ing)?|div");
        if (number.type() == DECIMAL || (number.type() == WHOLE && mayHavePlaces && !isRounded)) {
            throw number.refused(OTHER_DIGITS);
        }
        boolean mayBeDouble = source.contains(part -> part.is(Form.CALL, "floor|ceil(ing)?|trunc|round|div")
                || part.is(Form.NUMBER, ".*[eE].*")
                || part.is(Form.OPERATOR, "/"));
        // Adding 0 takes the sign from a negative zero.
        return mayBeDouble ? withoutZeroFraction(number.wrapped("({0} + 0)")) : number;
    }

    private static Value withoutZeroFraction(Value number) {
        return number.wrapped("regexp_replace(CAST({0} AS VARCHAR), '[.]0$', '')");
    }
}
