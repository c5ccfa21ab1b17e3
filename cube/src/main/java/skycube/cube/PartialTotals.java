package skycube.cube;

import java.util.List;
import java.util.stream.Stream;

/**
 * A view's exact totals over some records. Partials of disjoint records merge into the partial of their union.
 *
 * @param groups the measures, by {@link GroupKeyBuilder}
 * @param histograms for each distribution a count, by the group's key followed by one of the {@link HistogramBuckets} as an
 *     integer column. Each such group is in {@code groups} too.
 */
public record PartialTotals(KeyedTotals groups, List<KeyedTotals> histograms) {
    public static PartialTotals empty(ViewShape shape) {
        return new PartialTotals(
                new KeyedTotals(shape.folds()),
                Stream.generate(() -> new KeyedTotals(List.of(Fold.COUNT)))
                        .limit(shape.distributions())
                        .toList());
    }

    public void addAll(PartialTotals other) {
        groups.addAll(other.groups);
        for (int i = 0; i < histograms.size(); i++) {
            histograms.get(i).addAll(other.histograms.get(i));
        }
    }

    /**
     * Moves its tables from the heap into the {@link SpillFiles}, and returns false if that has too little room. Nobody may write to
     * them any more. Other threads may read them meanwhile, and find the same bytes in either place.
     */
    public boolean moveOffHeap() {
        List<KeyedTotals> tables =
                Stream.concat(Stream.of(groups), histograms.stream()).toList();
        return SpillFiles.inUse().takeIn(mover -> tables.forEach(table -> table.replaceSlabs(mover)));
    }

    /** The number of cells of all kinds. */
    public long size() {
        return groups.size() + histograms.stream().mapToLong(KeyedTotals::size).sum();
    }

    public long memoryBytes() {
        return groups.memoryBytes()
                + histograms.stream().mapToLong(KeyedTotals::memoryBytes).sum();
    }

    public long heapBytes() {
        return groups.heapBytes()
                + histograms.stream().mapToLong(KeyedTotals::heapBytes).sum();
    }
}
