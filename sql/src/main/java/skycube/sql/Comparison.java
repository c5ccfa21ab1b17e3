package skycube.sql;

import java.util.stream.Stream;

enum Comparison {
    LESS(true, false, false),
    AT_MOST(true, true, false),
    EQUAL(false, true, false),
    AT_LEAST(false, true, true),
    GREATER(false, false, true),
    UNEQUAL(true, false, true);

    private final boolean ifLess;
    private final boolean ifEqual;
    private final boolean ifGreater;

    Comparison(boolean ifLess, boolean ifEqual, boolean ifGreater) {
        this.ifLess = ifLess;
        this.ifEqual = ifEqual;
        this.ifGreater = ifGreater;
    }

    static Comparison of(String symbol) {
        return symbol.equals("!=") ? UNEQUAL : of(symbol.contains("<"), symbol.contains("="), symbol.contains(">"));
    }

    private static Comparison of(boolean ifLess, boolean ifEqual, boolean ifGreater) {
        return Stream.of(values())
                .filter(it -> it.ifLess == ifLess && it.ifEqual == ifEqual && it.ifGreater == ifGreater)
                .findFirst()
                .orElseThrow();
    }

    Comparison negated() {
        return of(!ifLess, !ifEqual, !ifGreater);
    }

    /** For the operands the other way round. */
    Comparison mirrored() {
        return of(ifGreater, ifEqual, ifLess);
    }

    boolean holds(int order) {
        return order < 0 ? ifLess : order == 0 ? ifEqual : ifGreater;
    }

    /** Whether it holds between any two values of these intervals. It is never true of null. */
    ThreeValuedTruth holds(Interval left, Interval right) {
        if (left.isNull() || right.isNull()) {
            return ThreeValuedTruth.NO;
        }
        boolean less = left.low < right.high;
        boolean equal = left.low <= right.high && right.low <= left.high;
        boolean greater = left.high > right.low;
        boolean mayHold = (less && ifLess) || (equal && ifEqual) || (greater && ifGreater);
        boolean mayFail = (less && !ifLess) || (equal && !ifEqual) || (greater && !ifGreater);
        return !mayHold
                ? ThreeValuedTruth.NO
                : mayFail || left.nullable || right.nullable ? ThreeValuedTruth.MAYBE : ThreeValuedTruth.YES;
    }
}
