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
record FunctionBinder(Function<SyntaxNode, TypedNumber> numbers, Function<SyntaxNode, HavingCondition> conditions) {
    private static final Set<String> NAMES =
            Set.of("round", "floor", "ceil", "abs", "divide", "coalesce", "greatest", "least", "nullif", "if");

    private static final Set<String> INTEGER_TYPES = Set.of("int", "integer", "bigint", "hugeint");

    /** A double holds the powers of ten up to here exactly. */
    private static final int MAX_PLACES = 22;

    private static final TypedNumber NULL = TypedNumber.integer(new ConditionalTerm.Null());
    private static final TypedNumber ZERO = TypedNumber.constant(BigDecimal.ZERO, false);

    static boolean binds(SyntaxNode.Call call) {
        return NAMES.contains(call.function());
    }

    TypedNumber bind(SyntaxNode.Call call) {
        List<SyntaxNode> arguments = call.arguments();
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

    TypedNumber bind(SyntaxNode.Cast cast) {
        TypedNumber value = numbers.apply(cast.value());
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
    private TypedNumber number(SyntaxNode.Call call, int argument) {
        return numbers.apply(call.arguments().get(argument));
    }

    private static int places(SyntaxNode syntax) {
        if (syntax instanceof SyntaxNode.Numeral(var _, var number, boolean floating)
                && !floating
                && number.scale() == 0
                && Math.abs(number.doubleValue()) <= MAX_PLACES) {
            return number.intValue();
        }
        throw syntax.at().refuse("expected a number of places, up to " + MAX_PLACES);
    }

    private static TypedNumber round(TypedNumber value, int places) {
        if (value.isSingle()) {
            return round(value.floating(), places).single();
        }
        if (value.isFloating()) {
            NumericTerm term = new Rounded(value.term(), new Rounded.ToPlaces(places));
            return new TypedNumber(
                    term,
                    value.scale(),
                    value.top() + 1 + 4 * Math.max(0, -places),
                    Double.PRECISION + 4 * Math.max(0, places));
        }
        if (places >= 0) {
            return withPlaces(value, Math.min(places, value.scale()), RoundingMode.HALF_UP);
        }
        NumericTerm units =
                new Rounded(value.term(), new Rounded.DropDigits(value.scale() - places, RoundingMode.HALF_UP));
        return new TypedNumber(units, 0, value.top(), 0)
                .apply(ArithmeticOperator.MULTIPLY, TypedNumber.constant(BigDecimal.TEN.pow(-places), false));
    }

    /** DuckDB rounds a decimal to a decimal, and all else to a double. */
    private static TypedNumber whole(TypedNumber value, boolean isUp) {
        if (value.scale() > 0) {
            return withPlaces(value, 0, isUp ? RoundingMode.CEILING : RoundingMode.FLOOR);
        }
        TypedNumber floating = value.isSingle() ? value : value.floating();
        return new TypedNumber(
                new Rounded(floating.term(), new Rounded.ToWhole(isUp)), floating.scale(), floating.top() + 1, 0);
    }

    private static TypedNumber withPlaces(TypedNumber exact, int places, RoundingMode mode) {
        int more = places - exact.scale();
        if (more >= 0) {
            NumericTerm unit = new NumericTerm.Constant(BigInteger.TEN.pow(more));
            NumericTerm term = more == 0
                    ? exact.term()
                    : new NumericTerm.Arithmetic(ArithmeticOperator.MULTIPLY, exact.term(), unit, false);
            return new TypedNumber(term, places, exact.top() + 4 * more, 0);
        }
        return new TypedNumber(new Rounded(exact.term(), new Rounded.DropDigits(-more, mode)), places, exact.top(), 0);
    }

    private static TypedNumber rounded(TypedNumber floating, Rounded.Rule rule, int places) {
        return new TypedNumber(new Rounded(floating.term(), rule), places, floating.top() + 1 + 4 * places, 0);
    }

    private static TypedNumber abs(TypedNumber value, TypedNumber again) {
        return prefer(NullSkippingTerm.Rule.GREATEST, value, ZERO.apply(ArithmeticOperator.SUBTRACT, again));
    }

    private static TypedNumber divide(TypedNumber dividend, TypedNumber divisor) {
        return dividend.scale() == 0 && divisor.scale() == 0
                ? new TypedNumber(new IntegerDivision(dividend.term(), divisor.term()), 0, dividend.top(), 0)
                : dividend.apply(ArithmeticOperator.DIVIDE, divisor);
    }

    private static TypedNumber choose(HavingCondition condition, TypedNumber whenTrue, TypedNumber otherwise) {
        return either(whenTrue, otherwise, (first, second) -> new ConditionalTerm(condition, first, second));
    }

    private TypedNumber preferred(SyntaxNode.Call call) {
        NullSkippingTerm.Rule rule = Stream.of(NullSkippingTerm.Rule.values())
                .filter(known -> known.name().equalsIgnoreCase(call.function())
                        && !call.arguments().isEmpty())
                .findFirst()
                .orElseThrow(() -> call.at().refuse(call.function() + " takes another number of arguments"));
        List<TypedNumber> values = call.arguments().stream().map(numbers).toList();
        TypedNumber widest =
                values.stream().reduce((one, other) -> one.like(other)).orElseThrow();
        return values.stream()
                .map(value -> value.like(widest))
                .reduce((one, other) -> prefer(rule, one, other))
                .orElseThrow();
    }

    private static TypedNumber prefer(NullSkippingTerm.Rule rule, TypedNumber one, TypedNumber other) {
        return either(one, other, (first, second) -> new NullSkippingTerm(rule, first, second));
    }

    /** A term that is one of two, in the type that they have in common. */
    private static TypedNumber either(TypedNumber one, TypedNumber other, BinaryOperator<NumericTerm> term) {
        TypedNumber first = one.like(other);
        TypedNumber second = other.like(one);
        return new TypedNumber(
                term.apply(first.term(), second.term()),
                first.scale(),
                Math.max(first.top(), second.top()),
                Math.max(first.grain(), second.grain()));
    }
}
