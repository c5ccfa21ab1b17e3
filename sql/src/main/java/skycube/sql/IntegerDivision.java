package skycube.sql;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The quotient of two integers without its fraction. It is null for a divisor of 0. */
record IntegerDivision(NumericTerm dividend, NumericTerm divisor) implements NumericTerm {
    @Override
    public Interval bound(GroupEvaluationCursor group, int depth) {
        Interval it = dividend.bound(group, depth).divide(divisor.bound(group, depth + 1), 1);
        return it.isNull()
                ? it
                : it.set(
                        truncate(Math.nextDown(it.low)),
                        truncate(Math.nextUp(it.high)),
                        truncate(it.estimate),
                        it.nullable);
    }

    @Override
    public @Nullable Number exact(GroupEvaluationCursor group) {
        return dividend.exact(group) instanceof BigInteger a
                        && divisor.exact(group) instanceof BigInteger b
                        && b.signum() != 0
                ? a.divide(b)
                : null;
    }

    @Override
    public boolean isSettled(GroupEvaluationCursor group) {
        return dividend.isSettled(group) && divisor.isSettled(group);
    }

    @Override
    public List<NumericTerm> operands() {
        return List.of(dividend, divisor);
    }

    @Override
    public String canonical() {
        return "QUOTIENT(" + dividend.canonical() + ", " + divisor.canonical() + ")";
    }

    private static double truncate(double value) {
        return (value < 0 ? Math.ceil(value) : Math.floor(value)) + 0.0;
    }
}
