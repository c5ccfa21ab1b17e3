package skycube.cube;

import java.util.List;
import java.util.stream.Stream;

/**
 * A view's exact totals over some records. Partials of disjoint records merge into the partial of their union.
 *
 * @param groups the measures, by {@link Key}
 * @param histograms for each distribution a count, by the group's key followed by one of the {@link Buckets} as an
 *     integer column. Each such group is in {@code groups} too.
 */
public record Partial(Cells groups, List<Cells> histograms) {
    public static Partial empty(Shape shape) {
        return new Partial(
                new Cells(shape.folds()),
                Stream.generate(() -> new Cells(List.of(Fold.COUNT)))
                        .limit(shape.distributions())
                        .toList());
    }

    public void addAll(Partial other) {
        groups.addAll(other.groups);
        for (int i = 0; i < histograms.size(); i++) {
            histograms.get(i).addAll(other.histograms.get(i));
        }
    }

    /**
     * Moves its tables from the heap into the {@link Spill}, and returns false if that has too little room. Nobody may write to
     * them any more. Other threads may read them meanwhile, and find the same bytes in either place.
     */
    public boolean moveOffHeap() {
        List<Cells> tables =
                Stream.concat(Stream.of(groups), histograms.stream()).toList();
        return Spill.inUse().takeIn(mover -> tables.forEach(table -> table.replaceSlabs(mover)));
    }

    /** The number of cells of all kinds. */
    public long size() {
        return groups.size() + histograms.stream().mapToLong(Cells::size).sum();
    }

    public long memoryBytes() {
        return groups.memoryBytes()
                + histograms.stream().mapToLong(Cells::memoryBytes).sum();
    }

    public long heapBytes() {
        return groups.heapBytes()
                + histograms.stream().mapToLong(Cells::heapBytes).sum();
    }
}
