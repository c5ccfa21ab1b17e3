package skycube.postgres.dialect;

import static skycube.postgres.dialect.ValueType.BIGINT;
import static skycube.postgres.dialect.ValueType.DATE;
import static skycube.postgres.dialect.ValueType.DECIMAL;
import static skycube.postgres.dialect.ValueType.DOUBLE;
import static skycube.postgres.dialect.ValueType.INEXACT;
import static skycube.postgres.dialect.ValueType.INTEGER;
import static skycube.postgres.dialect.ValueType.INTERVAL;
import static skycube.postgres.dialect.ValueType.NEAREST_DOUBLE;
import static skycube.postgres.dialect.ValueType.REAL;
import static skycube.postgres.dialect.ValueType.TIMESTAMP;
import static skycube.postgres.dialect.ValueType.TIMESTAMPTZ;
import static skycube.postgres.dialect.ValueType.UNKNOWN;
import static skycube.postgres.dialect.ValueType.UNTYPED;
import static skycube.postgres.dialect.ValueType.WHOLE;

import java.math.BigDecimal;
import java.util.List;
import skycube.postgres.dialect.Expression.Form;

/** Translates arithmetic and rounding. DuckDB divides in doubles, where PostgreSQL divides integers whole and numerics exactly. */
final class Arithmetic {
    /** By this share of itself an inexact numeric may miss its value. So much nearer to a tie or a threshold counts as being on it. */
    static final double TOLERANCE = 1e-15;

    static final String MULTIPLY_FIRST =
            "computes on a numeric quotient, which has only 15 digits here, so the result could be off by one."
                    + " Multiply first and divide last, as in floor(100 * a::numeric / b), or cast to float";

    private static final String INTEGER_TYPES = "(small|big)?int(eger|[248])?";

    private Arithmetic() {}

    static ValueType typeOfConstant(Value constant) {
        BigDecimal number = constant.number().orElse(null);
        if (number == null) {
            return ValueType.DUCKDB_ONLY;
        }
        if (constant.name().matches("\\d+") && number.toBigInteger().bitLength() < Long.SIZE) {
            return number.toBigInteger().bitLength() < Integer.SIZE ? INTEGER : BIGINT;
        }
        return number.stripTrailingZeros().scale() <= 0
                ? WHOLE
                : constant.name().matches("[\\d.]+") ? DECIMAL : NEAREST_DOUBLE;
    }

    static Value translate(Value written) {
        Value value = withFactorsWidened(Seconds.withExactOperands(written));
        ValueType left = value.operand(0).type();
        ValueType right = value.operand(1).type();
        ValueType common = ValueType.commonTo(value.operands());
        ValueType type = common.computedOn();
        if (value.name().equals("-") && left.isBetween(DATE, TIMESTAMPTZ) && right.isBetween(DATE, TIMESTAMPTZ)) {
            type = common == DATE ? INTEGER : INTERVAL;
        } else if (common == DATE && (left == INTERVAL || right == INTERVAL)) {
            type = TIMESTAMP;
        } else if (value.name().matches("%|mod")) {
            requireExactRemainder(value);
        } else if (value.name().equals("^")) {
            type = typeOfRealFunction(value);
        } else if (value.name().matches("<<|>>")
                && common.isBetween(INTEGER, UNKNOWN)
                && value.operand(1)
                        .number()
                        .filter(bits -> bits.intValue() >= (left == INTEGER ? 32 : 64))
                        .isPresent()) {
            throw value.refused("shifts by more bits than the number has; cast it to bigint, or shift less");
        }
        return withRealsWidened(value).typed(type);
    }

    /** DuckDB holds a product of narrow decimals in 18 digits. PostgreSQL's has as many as it needs. */
    private static Value withFactorsWidened(Value value) {
        return value.name().equals("*")
                ? value.withOperands(
                        value.operands().stream().map(Casts::withAllDigits).toList())
                : value;
    }

    /** For PostgreSQL's {@code div}. */
    static Value wholeQuotient(Value call) {
        requireExactRemainder(call);
        boolean isOfIntegers = ValueType.commonTo(call.operands()).isBetween(INTEGER, BIGINT);
        return call.rewritten(isOfIntegers ? "({0} // {1})" : "trunc({0} // {1})")
                .typed(WHOLE);
    }

    /** DuckDB may work with doubles, in which 5 % 0.1 is nearly 0.1. */
    private static void requireExactRemainder(Value division) {
        if (division.operand(0).type() == INEXACT || division.operand(1).type().isBetween(DECIMAL, ValueType.SECONDS)) {
            throw division.refused("would not be exact here; multiply both numbers so that they are whole");
        }
    }

    /**
     * For CASE, {@code coalesce} and the like. A sum has DuckDB's widest decimal, so DuckDB would round the other results to its places.
     *
     * @param results those of its operands that it chooses from
     */
    static Value choice(Value value, List<Value> results) {
        ValueType type = ValueType.commonTo(results);
        List<Value> numerics = results.stream()
                .filter(result -> result.type().isBetween(WHOLE, DECIMAL))
                .toList();
        if (type != DECIMAL || numerics.size() < 2 || numerics.stream().noneMatch(Arithmetic::mayBeWidest)) {
            return value.typed(type);
        }
        return value.withOperands(value.operands().stream()
                        .map(operand -> operand.type() == DECIMAL ? operand.wrapped("CAST({0} AS DOUBLE)") : operand)
                        .toList())
                .typed(NEAREST_DOUBLE);
    }

    private static boolean mayBeWidest(Value number) {
        Expression source = number.source();
        boolean isWidest = source.form() == Form.NAME
                || source.is(Form.CALL, "sum")
                || source.is(Form.CAST, "numeric|decimal|hugeint")
                || (source.is(Form.OPERATOR, "\\*") && number.sql().contains("DECIMAL(38,"));
        for (Value operand : number.operands()) {
            isWidest |= mayBeWidest(operand);
        }
        return isWidest && number.type().isBetween(WHOLE, DECIMAL);
    }

    /** The type of a root, logarithm or power. */
    static ValueType typeOfRealFunction(Value call) {
        ValueType common = ValueType.commonTo(call.operands());
        return common.isBetween(WHOLE, INEXACT) ? NEAREST_DOUBLE : common == ValueType.DUCKDB_ONLY ? common : DOUBLE;
    }

    /** Beside any other number, PostgreSQL computes with a real as a double. DuckDB would keep only seven digits of both. */
    static Value withRealsWidened(Value value) {
        return value.operands().stream().allMatch(operand -> operand.type() == REAL)
                ? value
                : value.withOperands(value.operands().stream()
                        .map(operand -> operand.type() == REAL ? operand.wrapped("CAST({0} AS DOUBLE)") : operand)
                        .toList());
    }

    /**
     * DuckDB's meaning of {@code count(*) / 60} and PostgreSQL's are both in use, and neither must silently become the other. So a quotient
     * of integers is refused, unless it has no remainder or the expression around it {@linkplain #wantsWholeQuotient wants none}.
     */
    static Value quotient(Value written, boolean isWantedWhole) {
        if (Seconds.overFractionalStep(written).orElse(null) instanceof Value steps) {
            return steps;
        }
        Value value = Seconds.withExactOperands(written);
        Value left = value.operand(0);
        Value right = value.operand(1);
        ValueType common = ValueType.commonTo(value.operands());
        if (!common.isBetween(UNTYPED, UNKNOWN)) {
            return withRealsWidened(value)
                    .typed(common == WHOLE ? NEAREST_DOUBLE : common == DECIMAL ? INEXACT : common.computedOn());
        }
        if (left.isNull() || right.isNull()) {
            return value.typed(common);
        }
        if (isWantedWhole || hasNoRemainder(left, right)) {
            return value.rewritten("{0} // {1}").typed(common);
        }
        throw value.refused((common == UNKNOWN ? "may divide" : "divides")
                + " integers, which drops the remainder in PostgreSQL and keeps it in Skycube's SQL."
                + " Write a::numeric / b for the fraction, or div(a, b) or a // b for the whole number");
    }

    private static boolean hasNoRemainder(Value dividend, Value divisor) {
        return divisor.number()
                .filter(number -> number.signum() == 0
                        || number.equals(BigDecimal.ONE)
                        || dividend.number()
                                .filter(whole -> whole.remainder(number).signum() == 0)
                                .isPresent())
                .isPresent();
    }

    /** Whether it is of the kind of {@code floor(a / b)}, {@code a / 100 * 100} or {@code a / 100 = 5}. Nobody writes those for a fraction's sake. */
    static boolean wantsWholeQuotient(Expression around) {
        List<Expression> operands = around.operands();
        if (around.is(Form.CALL, "floor|trunc")) {
            return operands.size() == 1;
        }
        if (!around.is(Form.OPERATOR, "[*=<]|<>|!=|>=|(not )?in") || operands.size() < 2) {
            return false;
        }
        boolean isMirrored =
                around.name().matches("=|<>|!=") && operands.getFirst().form() == Form.NUMBER;
        Expression quotient = withoutParentheses(operands.get(isMirrored ? 1 : 0));
        List<Expression> others = isMirrored ? operands.subList(0, 1) : operands.subList(1, operands.size());
        if (!quotient.is(Form.OPERATOR, "/") || !others.stream().allMatch(Arithmetic::isIntegerConstant)) {
            return false;
        }
        Expression divisor = quotient.operands().getLast();
        return isIntegerConstant(divisor)
                && (!around.name().equals("*")
                        || divisor.text()
                                .strip()
                                .equals(others.getFirst().text().strip()));
    }

    private static boolean isIntegerConstant(Expression expression) {
        Expression bare = withoutParentheses(expression);
        return bare.is(Form.CAST, INTEGER_TYPES) && bare.operands().size() == 1
                ? bare.operands().getFirst().is(Form.TEXT, "\\d+")
                : bare.is(Form.NUMBER, "\\d+");
    }

    private static Expression withoutParentheses(Expression expression) {
        return expression.is(Form.GROUP, "\\(") && expression.parts().size() == 3
                ? withoutParentheses(expression.parts().get(1))
                : expression;
    }

    /** PostgreSQL rounds a double's tie to the even number, as DuckDB's cast does, and a numeric's away from zero, as DuckDB's function does. */
    static Value round(Value written) {
        Value call = withExactSecondsIfCutToPlaces(written);
        ValueType type = call.operand(0).type();
        if (call.operands().size() == 1 && type.isBetween(REAL, DOUBLE)) {
            return call.rewritten("CAST(CAST(CAST({0} AS DOUBLE) AS BIGINT) AS DOUBLE)")
                    .typed(DOUBLE);
        }
        boolean hasPlaces = call.operands().size() > 1
                && call.operand(1).number().filter(BigDecimal.ZERO::equals).isEmpty();
        if (type == INEXACT || (type == NEAREST_DOUBLE && hasPlaces)) {
            return call.rewritten(
                            hasPlaces ? "round({0}, {1})" : "round({0})",
                            List.of(pastTies(call.operand(0)), call.operands().getLast()))
                    .typed(hasPlaces ? NEAREST_DOUBLE : WHOLE);
        }
        return call.typed(hasPlaces ? (type.isBetween(UNTYPED, UNKNOWN) ? WHOLE : type) : typeOfRounded(type));
    }

    /** Moves a value that has just missed a tie, as 201 / 200 misses 1.005, beyond it. A product keeps its bounds, so a top list by it still prunes. */
    static Value pastTies(Value number) {
        return number.wrapped("({0} * " + (1 + TOLERANCE) + "e0)");
    }

    /** For {@code floor}, {@code ceil} and {@code trunc}. */
    static Value cutOff(Value written) {
        Value call = withExactSecondsIfCutToPlaces(written);
        Value number = call.operand(0).bare().typed(call.operand(0).type());
        // If such a quotient is whole, then so is its dividend, which is therefore exact.
        boolean isExactIfWhole = number.source().is(Form.OPERATOR, "/")
                && number.operand(0).type() != INEXACT
                && number.operands().getLast().type().isBetween(INTEGER, WHOLE);
        boolean hasPlaces = call.operands().size() > 1;
        if (hasPlaces
                ? number.type().isBetween(NEAREST_DOUBLE, INEXACT)
                : number.type() == INEXACT && !isExactIfWhole) {
            throw call.refused(MULTIPLY_FIRST);
        }
        if (hasPlaces) {
            return call.typed(number.type().isBetween(UNTYPED, UNKNOWN) ? WHOLE : number.type());
        }
        return (call.name().equals("floor") ? call.withOperands(List.of(Times.underFloor(call.operand(0)))) : call)
                .typed(typeOfRounded(number.type()));
    }

    private static Value withExactSecondsIfCutToPlaces(Value call) {
        return call.operands().size() > 1
                ? call.withOperands(List.of(Seconds.asDecimal(call.operand(0)), call.operand(1)))
                : call;
    }

    /**
     * PostgreSQL rounds a half of a double to the even number, and one of a numeric away from zero. Either may be a double in DuckDB. So where the
     * statement does not tell the type, a half on which the two differ fails it.
     */
    static Value failingAtDoubtfulTie(Value value) {
        boolean rounds = value.source().is(Form.CALL, "round") || value.source().is(Form.CAST, INTEGER_TYPES);
        if (!rounds || value.operands().size() != 1 || value.operand(0).type() != UNKNOWN) {
            return value;
        }
        return value.rewritten(
                "CASE WHEN typeof({0}) IN ('DOUBLE', 'FLOAT') AND abs(TRY_CAST({0} AS DOUBLE)) % 2 = 0.5 THEN error('a half is rounded by its type,"
                        + " which cannot be told here; cast it to float or numeric first') ELSE {1} END",
                List.of(value.operand(0), value));
    }

    static ValueType typeOfRounded(ValueType type) {
        return type.isBetween(WHOLE, ValueType.SECONDS) ? WHOLE : type.isBetween(UNTYPED, UNKNOWN) ? DOUBLE : type;
    }
}
