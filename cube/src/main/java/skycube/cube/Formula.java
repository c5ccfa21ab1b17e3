package skycube.cube;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Arithmetic over one record's integers, which a site works out by itself and with the same bits on every machine. Its value is a
 * BIGINT or a finite DOUBLE, and is null where DuckDB's is null or fails. A condition is 1 or 0.
 *
 * <p>A value travels as a long: the integer, the double's bits, or {@link #NULL}.
 */
public sealed interface Formula {
    /** No formula can give the least long, and none gives the double -0.0, which has the same bits. */
    long NULL = Long.MIN_VALUE;

    /** It bounds the work for each record. */
    int MAX_NODES = 64;

    FormulaRange range();

    /** Itself, and all that it is computed from. */
    default Stream<Formula> nodes() {
        return this instanceof Apply apply
                ? Stream.concat(Stream.of(this), apply.operands.stream().flatMap(Formula::nodes))
                : Stream.of(this);
    }

    default boolean isDouble() {
        return range().isDouble();
    }

    default Stream<Column> columns() {
        return nodes().flatMap(node -> node instanceof Input(Column column) ? Stream.of(column) : Stream.empty());
    }

    /** As the sites' dialect spells it. */
    default String text(Function<Column, String> spelling) {
        return switch (this) {
            case Input(Column column) -> spelling.apply(column);
            case Whole(long value) -> Long.toString(value);
            case Real(double value) -> value + (Double.toString(value).contains("E") ? "" : "E0");
            case Apply apply ->
                apply.operands.stream()
                        .map(operand -> operand.text(spelling))
                        .collect(joining(", ", apply.operator.word() + "(", ")"));
        };
    }

    /** The same, but null in each record in which the other is null. */
    default Formula whereDefined(Formula other) {
        return equals(other) ? this : FormulaOperator.ONLY_IF.of(FormulaOperator.HAS_VALUE.of(other), this);
    }

    record Input(Column column) implements Formula {
        @Override
        public FormulaRange range() {
            return FormulaRange.ofIntegers(0, column.greatest(), 1);
        }
    }

    record Whole(long value) implements Formula {
        @Override
        public FormulaRange range() {
            return FormulaRange.ofInteger(value);
        }
    }

    record Real(double value) implements Formula {
        public Real {
            value += 0.0;
        }

        @Override
        public FormulaRange range() {
            return FormulaRange.ofDouble(value);
        }
    }

    /** {@link FormulaOperator#of} makes one. */
    record Apply(FormulaOperator operator, List<Formula> operands, FormulaRange range) implements Formula {}
}
