package skycube.outer.cut;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import skycube.cube.columns.KeyFilter;

/** How one output of a part behaves when several of the part's rows become one. */
public enum OutputMergeRule {
    /** Only rows that agree on it become one. */
    KEY,
    SUM,
    MIN,
    MAX,
    /** It becomes the number of rows in which it is not 0. Such numbers then add up. */
    NONZERO_ROWS,
    /** It cannot be merged, as a percentile cannot. */
    NONE,
    /** Only the outer SQL merges these. Such a value may be a double or negative, and its estimate is no bound. */
    OUTER_SUM,
    OUTER_MIN,
    OUTER_MAX;

    /** Whether rows can be merged by it while they are read. */
    public boolean appliesToRows() {
        return compareTo(NONE) < 0;
    }

    /** The aggregate by which the outer SQL merges it. */
    String aggregate() {
        return addsUp() || this == OUTER_SUM ? "sum" : this == MAX || this == OUTER_MAX ? "max" : "min";
    }

    boolean addsUp() {
        return this == SUM || this == NONZERO_ROWS;
    }

    public @Nullable Object merge(@Nullable Object one, @Nullable Object other) {
        if (!(one instanceof Number first) || !(other instanceof Number second)) {
            return one == null ? other : one;
        }
        return switch (this) {
            case SUM, NONZERO_ROWS -> sum(first, second);
            case MIN -> compare(first, second) <= 0 ? first : second;
            case MAX -> compare(first, second) >= 0 ? first : second;
            case KEY, NONE, OUTER_SUM, OUTER_MIN, OUTER_MAX -> first;
        };
    }

    private static int compare(Number one, Number other) {
        return one instanceof Double real ? Double.compare(real, other.doubleValue()) : KeyFilter.compare(one, other);
    }

    private static Number sum(Number one, Number other) {
        if (one instanceof Long first
                && other instanceof Long second
                && ((first ^ (first + second)) & (second ^ (first + second))) >= 0) {
            return first + second;
        }
        BigInteger sum = new BigInteger(one.toString()).add(new BigInteger(other.toString()));
        return sum.bitLength() < Long.SIZE ? (Number) sum.longValue() : sum;
    }
}
