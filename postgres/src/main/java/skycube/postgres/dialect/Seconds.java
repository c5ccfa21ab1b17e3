package skycube.postgres.dialect;

import static skycube.postgres.dialect.ValueType.DECIMAL;
import static skycube.postgres.dialect.ValueType.INEXACT;
import static skycube.postgres.dialect.ValueType.INTEGER;
import static skycube.postgres.dialect.ValueType.SECONDS;
import static skycube.postgres.dialect.ValueType.WHOLE;

import java.math.BigDecimal;
import java.util.Optional;
import skycube.postgres.dialect.Expression.Form;

/** Arithmetic on what {@code extract} gives of a time's seconds. That is an exact numeric in PostgreSQL, and a double in DuckDB. */
final class Seconds {
    private Seconds() {}

    /**
     * That sum, product, remainder or quotient with operands on which DuckDB computes exactly, or which are typed as inexact. Adding or dividing by a
     * whole number moves no value across a whole one, so those stay as they are, and sites can still total by steps of time.
     */
    static Value withExactOperands(Value operation) {
        boolean keepsWholeSeconds = operation.name().equals("/")
                ? isWhole(operation.operand(1))
                : operation.name().matches("[-+]")
                        && operation.operands().stream().anyMatch(Seconds::isWhole);
        return ValueType.commonTo(operation.operands()) != SECONDS || keepsWholeSeconds
                ? operation
                : operation.withOperands(
                        operation.operands().stream().map(Seconds::asDecimal).toList());
    }

    /** Seconds as a decimal if they are known to be whole microseconds, and else as inexact. Any other value stays. */
    static Value asDecimal(Value value) {
        if (value.type() != SECONDS) {
            return value;
        }
        return isWholeMicroseconds(value)
                ? value.wrapped("CAST({0} AS DECIMAL(24,6))").typed(DECIMAL)
                : value.typed(INEXACT);
    }

    /** Seconds over a step such as 0.1, as a quotient of whole numbers, whose floor is right. It is empty for any other quotient. */
    static Optional<Value> overFractionalStep(Value quotient) {
        return quotient.operand(1)
                .number()
                .filter(step -> quotient.operand(1).type() == DECIMAL && isWholeMicroseconds(quotient.operand(0)))
                .map(step -> step.movePointRight(6).stripTrailingZeros())
                .filter(micros -> micros.scale() <= 0)
                .map(BigDecimal::toPlainString)
                .map(micros -> quotient.rewritten("(round({0} * 1e6) / " + micros + ")")
                        .typed(ValueType.NEAREST_DOUBLE));
    }

    private static boolean isWhole(Value value) {
        return value.type().isBetween(INTEGER, WHOLE) && value.type() != ValueType.UNKNOWN;
    }

    private static boolean isWholeMicroseconds(Value value) {
        Value bare = value.bare();
        Expression source = bare.source();
        if (bare.type() != SECONDS) {
            return false;
        }
        if (source.is(Form.CALL, "extract")) {
            return !bare.operand(0).name().equalsIgnoreCase("julian");
        }
        return (source.is(Form.OPERATOR, "[-+]") || source.is(Form.CALL, "min|max") || source.is(Form.CAST, "numeric"))
                && bare.operands().stream().allMatch(operand -> isWhole(operand) || isWholeMicroseconds(operand));
    }
}
