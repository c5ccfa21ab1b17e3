package skycube.wire;

import java.util.List;
import java.util.stream.Stream;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;

/** The totals of a {@link Report.Block}. A site has them by name, and a hub's decoder hands them over by number. */
public sealed interface BlockTotals {
    PartialTotals byName();

    /** A table of groups, and then one for each histogram. Several such runs may follow one another, each with other groups. */
    List<NumberedCells> byNumber();

    /** How many cells it has, of all kinds. */
    long cells();

    long heapBytes();

    record Named(PartialTotals byName) implements BlockTotals {
        @Override
        public List<NumberedCells> byNumber() {
            return Stream.concat(Stream.of(byName.groups()), byName.histograms().stream())
                    .map(NumberedCells::of)
                    .toList();
        }

        @Override
        public long cells() {
            return byName.size();
        }

        @Override
        public long heapBytes() {
            return byName.heapBytes();
        }
    }

    /** It has its sizes at hand, since a hub asks for them long after the tables have left its cache. */
    record Numbered(ViewShape shape, List<NumberedCells> byNumber, long cells, long heapBytes) implements BlockTotals {
        public static Numbered of(ViewShape shape, List<NumberedCells> tables) {
            long cells = 0;
            long bytes = 0;
            for (NumberedCells table : tables) {
                cells += table.size();
                bytes += table.heapBytes();
            }
            return new Numbered(shape, List.copyOf(tables), cells, bytes);
        }

        @Override
        public PartialTotals byName() {
            PartialTotals totals = PartialTotals.empty(shape);
            for (int table = 0; table < byNumber.size(); table++) {
                int histogram = table % (1 + shape.distributions()) - 1;
                byNumber.get(table)
                        .copyTo(
                                histogram < 0
                                        ? totals.groups()
                                        : totals.histograms().get(histogram));
            }
            return totals;
        }
    }
}
