package skycube.cube;

import java.util.Comparator;

/** The values from {@code low} to {@code high}, both included, of one group in one of a view's distributions. */
public record DistributionValueRange(int distribution, GroupKey group, long low, long high)
        implements Comparable<DistributionValueRange> {
    /** A hash table needs an order to stay quick when somebody has chosen keys whose hashes are equal. */
    private static final Comparator<DistributionValueRange> ORDER = Comparator.comparingInt(
                    DistributionValueRange::distribution)
            .thenComparing(DistributionValueRange::group)
            .thenComparingLong(DistributionValueRange::low)
            .thenComparingLong(DistributionValueRange::high);

    public static DistributionValueRange all(int distribution, GroupKey group) {
        return new DistributionValueRange(distribution, group, 0, Column.MAX_INTEGER);
    }

    public boolean isAll() {
        return low == 0 && high == Column.MAX_INTEGER;
    }

    @Override
    public int compareTo(DistributionValueRange other) {
        return ORDER.compare(this, other);
    }
}
