package skycube.postgres.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static skycube.postgres.dialect.ValueType.INEXACT;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.protocol.ArrayParameters;
import skycube.postgres.protocol.PgType;

/** Translates comparisons of rows, and of numerics that are not exact. */
final class Comparisons {
    /** Spelled out, a list of more values may have more tests than a query may. It is left as it is if its quoted values are plainly texts. */
    private static final int LONG_LIST_VALUES = 200;

    private static final Pattern QUOTED_NUMBER_OR_TIME = Pattern.compile("'(\\d{4}-\\d|[-+. \\deE]++')");

    private Comparisons() {}

    static Value translate(Value written) {
        if (asList(written).orElse(null) instanceof Value list) {
            return list;
        }
        Value test = withoutPadding(written);
        int width = columnsOf(test.operand(0)).size();
        if (width > 1 && test.operands().stream().allMatch(row -> columnsOf(row).size() == width)) {
            return ofRows(test);
        }
        return ValueType.commonTo(test.operands()) == INEXACT && test.operands().size() > 1
                ? ofInexact(test)
                : Arithmetic.withRealsWidened(test);
    }

    /** {@code x = ANY('{1,2}')} and {@code x <> ALL('{1,2}')}, as an IN that sites can test. It is empty for any other test. */
    private static Optional<Value> asList(Value test) {
        boolean isIn = test.name().equals("=");
        Value array = test.operands().getLast();
        if (!(isIn || test.name().matches("<>|!="))
                || !array.source().is(Form.CALL, isIn ? "any|some" : "all")
                || array.operands().size() != 1) {
            return Optional.empty();
        }
        Value left = test.operand(0);
        if (left.type() == INEXACT) {
            return Optional.empty();
        }
        return array.operand(0)
                .text()
                .flatMap(text -> ArrayParameters.elements(text.getBytes(UTF_8), 0, false))
                .map(elements -> elements.stream()
                        .map(element -> element.text() == null
                                ? "NULL"
                                : left.type().isBetween(ValueType.INTEGER, ValueType.DOUBLE)
                                                && left.type() != ValueType.UNKNOWN
                                                && element.spellsNumber()
                                        ? element.as(PgType.NUMERIC).bareSql()
                                        : Times.withConstantsRespelled(List.of(
                                                        left,
                                                        array.replacedByText(element.text())
                                                                .typed(ValueType.UNTYPED)))
                                                .getLast()
                                                .sql())
                        .collect(joining(", ")))
                .map(list -> test.spelled(
                        list.isEmpty()
                                ? String.valueOf(!isIn)
                                : "(" + left.delimited() + (isIn ? " IN (" : " NOT IN (") + list + "))"));
    }

    private static Value withoutPadding(Value test) {
        return test.operands().stream().noneMatch(Casts::isPadded)
                ? test
                : test.withOperands(test.operands().stream()
                        .map(side -> side.type() == ValueType.UNTYPED || Casts.isPadded(side)
                                ? side.wrapped("rtrim({0}, ' ')")
                                : side)
                        .toList());
    }

    /** Whoever casts to numeric asks for every digit. Otherwise a value within the tolerance of a threshold counts as being on it. */
    private static Value ofInexact(Value test) {
        if (!test.name().matches("[<>]=?|(not )?between")
                || test.source().contains(part -> part.is(Form.CAST, "numeric|dec(imal)?"))) {
            throw test.refused(Arithmetic.MULTIPLY_FIRST);
        }
        boolean isRange = test.name().endsWith("between");
        return test.withOperands(IntStream.range(0, test.operands().size())
                .mapToObj(place -> place == 0
                        ? test.operand(0)
                        : moved(
                                test.operand(place),
                                (isRange ? place == 1 : test.name().matches(">=|<")) ? -1 : 1))
                .toList());
    }

    /** A constant stays one, so that sites can still prune by it. */
    private static Value moved(Value threshold, int direction) {
        if (threshold.source().is(Form.CALL, "any|all|some")) {
            throw threshold.refused(Arithmetic.MULTIPLY_FIRST);
        }
        double share = direction * Arithmetic.TOLERANCE;
        return threshold
                .number()
                .map(BigDecimal::doubleValue)
                .map(number -> threshold.spelled(
                        "%.17e".formatted(number + Math.abs(number) * share).replace(',', '.')))
                .orElseGet(() -> threshold.wrapped("({0} + abs({0}) * " + share + ")"));
    }

    /**
     * Compares column by column, as PostgreSQL does. Within a row, DuckDB takes a null for the greatest value, and a quoted time or number
     * for a text.
     */
    private static Value ofRows(Value test) {
        List<Value> own = columnsOf(test.operand(0));
        List<Value> others = test.operands().subList(1, test.operands().size());
        if (test.name().matches("is (not )?null")) {
            return test.spelled(own.stream()
                    .map(column -> column.delimited() + " " + test.name())
                    .collect(joining(" AND ", "(", ")")));
        }
        if (test.name().endsWith("between") && others.size() == 2) {
            return test.spelled("(%s(%s AND %s))"
                    .formatted(
                            test.name().startsWith("not") ? "NOT " : "",
                            ordered(own, ">=", columnsOf(others.getFirst())),
                            ordered(own, "<=", columnsOf(others.getLast()))));
        }
        boolean isLongListOfTexts = own.size() * others.size() > LONG_LIST_VALUES
                && !QUOTED_NUMBER_OR_TIME.matcher(test.sql()).find();
        if (others.isEmpty() || isLongListOfTexts || !test.name().matches("[<>]=?|=|<>|!=|(not )?in")) {
            return test;
        }
        Refusals.requireLength((long) test.operand(0).sql().length() * others.size());
        if (test.name().matches("[<>]=?")) {
            return test.spelled("(" + ordered(own, test.name(), columnsOf(others.getFirst())) + ")");
        }
        String anyEqual = others.stream()
                .map(Comparisons::columnsOf)
                .map(row -> IntStream.range(0, own.size())
                        .mapToObj(column -> compared(own.get(column), "=", row.get(column)))
                        .collect(joining(" AND ")))
                .collect(joining(" OR ", "(", ")"));
        return test.spelled(test.name().matches("=|in") ? anyEqual : "(NOT " + anyEqual + ")");
    }

    /** The first column's test stands by itself, so that it can be the limit on a question's time. */
    private static String ordered(List<Value> left, String operator, List<Value> right) {
        String strict = operator.substring(0, 1);
        return IntStream.range(0, left.size() - 1)
                        .mapToObj(column -> compared(left.get(column), strict + "=", right.get(column)) + " AND ("
                                + compared(left.get(column), strict, right.get(column)) + " OR ")
                        .collect(joining())
                + compared(left.getLast(), operator, right.getLast())
                + ")".repeat(left.size() - 1);
    }

    private static String compared(Value left, String operator, Value right) {
        List<Value> sides = Times.withConstantsRespelled(List.of(left, right));
        return sides.getFirst().delimited() + " " + operator + " "
                + sides.getLast().delimited();
    }

    /** It is empty unless the value is written as a row. */
    private static List<Value> columnsOf(Value value) {
        Value bare = value.bare();
        return bare.source().is(Form.GROUP, "\\(") || bare.source().is(Form.CALL, "row") ? bare.operands() : List.of();
    }
}
