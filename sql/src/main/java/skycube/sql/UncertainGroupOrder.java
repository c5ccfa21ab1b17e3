package skycube.sql;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import skycube.cube.ByteWriter;
import skycube.cube.NumberedKeySet;

/**
 * ORDER BY over uncertain groups. Each group has a best, an estimated and a worst place in one total order, and its
 * true place lies between the best and the worst. So a group surely precedes another if its worst precedes the other's
 * best. Ties go by the keys. Not safe for several threads.
 */
final class UncertainGroupOrder {
    record Sort(Expression value, boolean descending) {}

    enum Case {
        BEST,
        ESTIMATED,
        WORST
    }

    /** Makes every {@link #remainder} positive, and of one length. */
    private static final BigInteger REMAINDER_BIAS = BigInteger.valueOf(3).shiftLeft(976);

    private final List<Sort> sorts;
    private final NumberedKeySet keys;
    private final GroupEvaluationCursor left;
    private final GroupEvaluationCursor right;
    /**
     * By sort, case and row; smaller comes first, and null is NaN, which comes last. While every row is exact, the
     * cases share one array.
     */
    private final double[][][] places;

    private boolean certain = true;

    UncertainGroupOrder(CompiledPlan plan, BoundedGroups groups, int[] rows) {
        this.sorts = plan.orderBy();
        this.keys = groups.keys();
        this.left = new GroupEvaluationCursor(plan, groups);
        this.right = new GroupEvaluationCursor(plan, groups);
        this.places = sorts.stream()
                .map(sort ->
                        sort.value() instanceof TypedNumber quantity ? places(sort, quantity, rows) : new double[0][])
                .toArray(double[][][]::new);
    }

    /** Whether all rows' three places are the same. */
    boolean isCertain() {
        return certain;
    }

    IntComparator by(Case which) {
        return (row, other) -> compare(which, row, which, other);
    }

    int compare(Case which, int row, Case otherCase, int other) {
        for (int i = 0; i < sorts.size(); i++) {
            Sort sort = sorts.get(i);
            int order = switch (sort.value()) {
                case Expression.KeyColumn(var column) ->
                    left.at(row).compare(column, right.at(other), sort.descending());
                case TypedNumber quantity ->
                    compare(
                            sort,
                            quantity,
                            places[i][which.ordinal()][row],
                            left.at(row),
                            places[i][otherCase.ordinal()][other],
                            right.at(other));
            };
            if (order != 0) {
                return order;
            }
        }
        return keys.compare(row, other);
    }

    /** Bytes that sort as ORDER BY sorts exact rows. Those of one row never begin with those of another. */
    byte[] sortKey(int row) {
        var out = new ByteWriter();
        for (int i = 0; i < sorts.size(); i++) {
            Sort sort = sorts.get(i);
            switch (sort.value()) {
                case Expression.KeyColumn(var column) -> {
                    byte[] encoded = left.at(row).encoded(column, sort.descending());
                    out.raw(encoded, 0, encoded.length);
                }
                case TypedNumber quantity -> {
                    double place = places[i][Case.ESTIMATED.ordinal()][row];
                    long bits = Double.doubleToLongBits(place);
                    out.fixed(bits < 0 ? ~bits : bits | Long.MIN_VALUE);
                    if (!quantity.isFloating() && Math.abs(place) >= Interval.INEXACT) {
                        byte[] rest = remainder(quantity.term(), left.at(row))
                                .multiply(BigInteger.valueOf(sign(sort)))
                                .add(REMAINDER_BIAS)
                                .toByteArray();
                        out.raw(rest, 0, rest.length);
                    }
                }
            }
        }
        return out.toArray();
    }

    /** Whether the row surely precedes a group whose key is not known, and which therefore wins every tie. */
    boolean precedes(int row, GroupEvaluationCursor unseen) {
        for (int i = 0; i < sorts.size() && sorts.get(i).value() instanceof TypedNumber quantity; i++) {
            Sort sort = sorts.get(i);
            double best = place(sort, Case.BEST, bound(quantity, unseen));
            int order = compare(sort, quantity, places[i][Case.WORST.ordinal()][row], left.at(row), best, unseen);
            if (order != 0) {
                return order < 0;
            }
        }
        return false;
    }

    private double[][] places(Sort sort, TypedNumber quantity, int[] rows) {
        double[] estimates = new double[keys.size()];
        double[] best = estimates;
        double[] worst = estimates;
        for (int row : rows) {
            Interval interval = bound(quantity, left.at(row));
            if (best == estimates && !interval.isExact()) {
                best = estimates.clone();
                worst = estimates.clone();
                certain = false;
            }
            best[row] = place(sort, Case.BEST, interval);
            worst[row] = place(sort, Case.WORST, interval);
            estimates[row] = place(sort, Case.ESTIMATED, interval);
        }
        return new double[][] {best, estimates, worst};
    }

    /** An exact integer that no double holds is placed at the nearest one; its {@link #remainder} breaks the ties. */
    private static Interval bound(TypedNumber quantity, GroupEvaluationCursor group) {
        Interval interval = quantity.term().tightBound(group);
        return !interval.isExact() && quantity.term().isSettled(group) ? interval.set(interval.estimate) : interval;
    }

    private static double place(Sort sort, Case which, Interval interval) {
        if (interval.isNull() || (which == Case.WORST && interval.nullable)) {
            return Double.NaN;
        }
        double value = which == Case.ESTIMATED
                ? interval.estimate
                : (which == Case.BEST) == sort.descending() ? interval.high : interval.low;
        return sign(sort) * value + 0.0; // Adding zero turns -0.0 into 0.0.
    }

    private static int compare(
            Sort sort,
            TypedNumber quantity,
            double place,
            GroupEvaluationCursor group,
            double otherPlace,
            GroupEvaluationCursor other) {
        int order = Double.compare(place, otherPlace);
        if (order != 0 || quantity.isFloating() || !(Math.abs(place) >= Interval.INEXACT)) {
            return order;
        }
        return sign(sort) * remainder(quantity.term(), group).compareTo(remainder(quantity.term(), other));
    }

    private static BigInteger remainder(NumericTerm term, GroupEvaluationCursor group) {
        return term.isSettled(group) && term.exact(group) instanceof BigInteger exact
                ? exact.subtract(new BigDecimal(exact.doubleValue()).toBigInteger())
                : BigInteger.ZERO;
    }

    private static int sign(Sort sort) {
        return sort.descending() ? -1 : 1;
    }
}
