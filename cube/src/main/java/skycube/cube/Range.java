package skycube.cube;

import java.util.Comparator;

/** The values from {@code low} to {@code high}, both included, of one group in one of a view's distributions. */
public record Range(int distribution, Name group, long low, long high) implements Comparable<Range> {
    /** A hash table needs an order to stay quick when somebody has chosen keys whose hashes are equal. */
    private static final Comparator<Range> ORDER = Comparator.comparingInt(Range::distribution)
            .thenComparing(Range::group)
            .thenComparingLong(Range::low)
            .thenComparingLong(Range::high);

    public static Range all(int distribution, Name group) {
        return new Range(distribution, group, 0, Column.MAX_INTEGER);
    }

    public boolean isAll() {
        return low == 0 && high == Column.MAX_INTEGER;
    }

    @Override
    public int compareTo(Range other) {
        return ORDER.compare(this, other);
    }
}
