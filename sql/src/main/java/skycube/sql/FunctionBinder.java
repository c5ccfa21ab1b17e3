package skycube.sql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives meaning to casts and scalar functions of numbers that are computed from a group. Each carries bounds. A cast never
 * overflows: where DuckDB would fail, it gives the value.
 */
record FunctionBinder(Function<Syntax, Quantity> numbers, Function<Syntax, Condition> conditions) {
    private static final Set<String> NAMES =
            Set.of("round", "floor", "ceil", "abs", "divide", "coalesce", "greatest", "least", "nullif", "if");

    private static final Set<String> INTEGER_TYPES = Set.of("int", "integer", "bigint", "hugeint");

    /** A double holds the powers of ten up to here exactly. */
    private static final int MAX_PLACES = 22;

    private static final Quantity NULL = Quantity.integer(new Choice.Null());
    private static final Quantity ZERO = Quantity.constant(BigDecimal.ZERO, false);

    static boolean binds(Syntax.Call call) {
        return NAMES.contains(call.function());
    }

    Quantity bind(Syntax.Call call) {
        List<Syntax> arguments = call.arguments();
        if (call.within() != null || call.filter() != null) {
            throw call.at().refuse(call.function() + " is no aggregate, so it takes no FILTER or WITHIN GROUP");
        }
        return switch (call.function() + "/" + arguments.size()) {
            case "round/1", "round/2" ->
                round(number(call, 0), arguments.size() == 1 ? 0 : places(arguments.getLast()));
            case "floor/1", "ceil/1" -> whole(number(call, 0), call.function().equals("ceil"));
            case "abs/1" -> abs(number(call, 0), number(call, 0));
            case "divide/2" -> divide(number(call, 0), number(call, 1));
            case "nullif/2" ->
                choose(number(call, 0).compare(Comparison.EQUAL, number(call, 1)), NULL, number(call, 0));
            case "if/3" -> choose(conditions.apply(arguments.getFirst()), number(call, 1), number(call, 2));
            default -> preferred(call);
        };
    }

    Quantity bind(Syntax.Cast cast) {
        Quantity value = numbers.apply(cast.value());
        String type = cast.type().text().toLowerCase(Locale.ROOT);
        if (type.equals("double") && cast.details().isEmpty()) {
            return value.floating();
        }
        if (type.equals("float") && cast.details().isEmpty()) {
            return value.single();
        }
        if (INTEGER_TYPES.contains(type) && cast.details().isEmpty()) {
            return value.isFloating()
                    ? rounded(value, new Rounded.ToInteger(), 0)
                    : withPlaces(value, 0, RoundingMode.HALF_UP);
        }
        // A decimal without places is no integer to DuckDB's functions, and a quantity could not tell them apart.
        if (!type.equals("decimal")
                || cast.details().size() != 2
                || places(cast.details().getLast()) < 1
                || value.isSingle()) {
            throw cast.type().at().refuse("a total can be cast to BIGINT, DOUBLE, FLOAT or DECIMAL(width, places)");
        }
        int places = places(cast.details().getLast());
        return value.isFloating()
                ? rounded(value, new Rounded.ToDecimal(places), places)
                : withPlaces(value, places, RoundingMode.HALF_UP);
    }

    /** An argument that is used twice is bound twice, so that the limit on a query's size counts it twice. */
    private Quantity number(Syntax.Call call, int argument) {
        return numbers.apply(call.arguments().get(argument));
    }

    private static int places(Syntax syntax) {
        if (syntax instanceof Syntax.Numeral(var _, var number, boolean floating)
                && !floating
                && number.scale() == 0
                && Math.abs(number.doubleValue()) <= MAX_PLACES) {
            return number.intValue();
        }
        throw syntax.at().refuse("expected a number of places, up to " + MAX_PLACES);
    }

    private static Quantity round(Quantity value, int places) {
        if (value.isSingle()) {
            return round(value.floating(), places).single();
        }
        if (value.isFloating()) {
            Term term = new Rounded(value.term(), new Rounded.ToPlaces(places));
            return new Quantity(
                    term,
                    value.scale(),
                    value.top() + 1 + 4 * Math.max(0, -places),
                    Double.PRECISION + 4 * Math.max(0, places));
        }
        if (places >= 0) {
            return withPlaces(value, Math.min(places, value.scale()), RoundingMode.HALF_UP);
        }
        Term units = new Rounded(value.term(), new Rounded.DropDigits(value.scale() - places, RoundingMode.HALF_UP));
        return new Quantity(units, 0, value.top(), 0)
                .apply(Operator.MULTIPLY, Quantity.constant(BigDecimal.TEN.pow(-places), false));
    }

    /** DuckDB rounds a decimal to a decimal, and all else to a double. */
    private static Quantity whole(Quantity value, boolean isUp) {
        if (value.scale() > 0) {
            return withPlaces(value, 0, isUp ? RoundingMode.CEILING : RoundingMode.FLOOR);
        }
        Quantity floating = value.isSingle() ? value : value.floating();
        return new Quantity(
                new Rounded(floating.term(), new Rounded.ToWhole(isUp)), floating.scale(), floating.top() + 1, 0);
    }

    private static Quantity withPlaces(Quantity exact, int places, RoundingMode mode) {
        int more = places - exact.scale();
        if (more >= 0) {
            Term unit = new Term.Constant(BigInteger.TEN.pow(more));
            Term term = more == 0 ? exact.term() : new Term.Arithmetic(Operator.MULTIPLY, exact.term(), unit, false);
            return new Quantity(term, places, exact.top() + 4 * more, 0);
        }
        return new Quantity(new Rounded(exact.term(), new Rounded.DropDigits(-more, mode)), places, exact.top(), 0);
    }

    private static Quantity rounded(Quantity floating, Rounded.Rule rule, int places) {
        return new Quantity(new Rounded(floating.term(), rule), places, floating.top() + 1 + 4 * places, 0);
    }

    private static Quantity abs(Quantity value, Quantity again) {
        return prefer(Preferred.Rule.GREATEST, value, ZERO.apply(Operator.SUBTRACT, again));
    }

    private static Quantity divide(Quantity dividend, Quantity divisor) {
        return dividend.scale() == 0 && divisor.scale() == 0
                ? new Quantity(new WholeQuotient(dividend.term(), divisor.term()), 0, dividend.top(), 0)
                : dividend.apply(Operator.DIVIDE, divisor);
    }

    private static Quantity choose(Condition condition, Quantity whenTrue, Quantity otherwise) {
        return either(whenTrue, otherwise, (first, second) -> new Choice(condition, first, second));
    }

    private Quantity preferred(Syntax.Call call) {
        Preferred.Rule rule = Stream.of(Preferred.Rule.values())
                .filter(known -> known.name().equalsIgnoreCase(call.function())
                        && !call.arguments().isEmpty())
                .findFirst()
                .orElseThrow(() -> call.at().refuse(call.function() + " takes another number of arguments"));
        List<Quantity> values = call.arguments().stream().map(numbers).toList();
        Quantity widest =
                values.stream().reduce((one, other) -> one.like(other)).orElseThrow();
        return values.stream()
                .map(value -> value.like(widest))
                .reduce((one, other) -> prefer(rule, one, other))
                .orElseThrow();
    }

    private static Quantity prefer(Preferred.Rule rule, Quantity one, Quantity other) {
        return either(one, other, (first, second) -> new Preferred(rule, first, second));
    }

    /** A term that is one of two, in the type that they have in common. */
    private static Quantity either(Quantity one, Quantity other, BinaryOperator<Term> term) {
        Quantity first = one.like(other);
        Quantity second = other.like(one);
        return new Quantity(
                term.apply(first.term(), second.term()),
                first.scale(),
                Math.max(first.top(), second.top()),
                Math.max(first.grain(), second.grain()));
    }
}
