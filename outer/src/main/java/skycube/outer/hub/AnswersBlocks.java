package skycube.outer.hub;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.FlatIterator;
import skycube.cube.Span;
import skycube.cube.columns.ColumnBlock;
import skycube.hub.answers.stored.StoredWindows;

/**
 * Gives the rows of {@code answers.NAME} as blocks, for one scan after another.
 *
 * @param stored ordered by their first windows
 * @param others the blocks of each run of windows that are not among those, by its first window's start. They have all columns
 */
record AnswersBlocks(AnswersLayout layout, List<StoredWindows> stored, NavigableMap<Long, List<ColumnBlock>> others) {
    /** Window after window, each in its own order. Both hubs then give DuckDB the same rows, however far each has got with archiving. */
    Iterator<ColumnBlock> inOrder(List<Integer> wanted) {
        var rows = new RowsInOrder(wanted);
        var limits = new ArrayList<>(others.keySet());
        limits.add(Long.MAX_VALUE);
        return new FlatIterator<>(
                limits.iterator(),
                limit -> new FlatIterator<>(
                        List.<Supplier<Iterator<ColumnBlock>>>of(
                                        () -> rows.blocksBefore(limit),
                                        () -> only(wanted, others.getOrDefault(limit, List.of())))
                                .iterator(),
                        Supplier::get));
    }

    /** It passes the archives' blocks on as they are, so only the child decodes them. */
    Iterator<ColumnBlock> inAnyOrder(List<Integer> wanted) {
        var sources = new ArrayList<Supplier<Iterator<ColumnBlock>>>();
        for (StoredWindows finals : stored) {
            sources.add(() -> {
                long length = finals.firstWindow().length();
                return finals.blocks()
                        .map(blocks -> FlatIterator.mapped(blocks, block -> layout.blockOf(block, length, wanted)))
                        .orElseGet(() -> new AnswersBlocks(layout, List.of(finals), new TreeMap<>()).inOrder(wanted));
            });
        }
        others.values().forEach(blocks -> sources.add(() -> only(wanted, blocks)));
        return new FlatIterator<>(sources.iterator(), Supplier::get);
    }

    private static Iterator<ColumnBlock> only(List<Integer> wanted, List<ColumnBlock> blocks) {
        return FlatIterator.mapped(blocks.iterator(), block -> block.only(wanted));
    }

    /** Merges the stored windows. Those of a late archive lie between those of an earlier one. */
    private final class RowsInOrder {
        private final List<Integer> wanted;
        private final NavigableMap<Span, Function<Span, Iterator<@Nullable Object[]>>> begun =
                new TreeMap<>(Comparator.comparingLong(Span::start));
        private final int[] outputs;
        private int unbegun;

        RowsInOrder(List<Integer> wanted) {
            this.wanted = wanted;
            outputs = layout.outputsBehind(wanted);
        }

        /** The next rows, up to the first window that starts at that time or later. Columns that repeat another or are constant cost nothing. */
        Iterator<ColumnBlock> blocksBefore(long limit) {
            return FlatIterator.mapped(
                    new BlockCutter(before(limit), false),
                    block -> layout.blockOf(
                            block, stored.getFirst().firstWindow().length(), wanted));
        }

        private Iterator<@Nullable Object[]> before(long limit) {
            Iterator<Span> windows = new Iterator<>() {
                @Override
                public boolean hasNext() {
                    beginNext();
                    return !begun.isEmpty() && begun.firstKey().start() < limit;
                }

                @Override
                public Span next() {
                    return begun.firstKey();
                }
            };
            return new FlatIterator<>(
                    windows,
                    window -> FlatIterator.mapped(
                            begun.pollFirstEntry().getValue().apply(window),
                            row -> layout.storedRowOf(row, window.start(), outputs)));
        }

        private void beginNext() {
            if (unbegun < stored.size()
                    && (begun.isEmpty() || firstOfUnbegun() < begun.firstKey().start())) {
                StoredWindows next = stored.get(unbegun++);
                var rows = next.rows();
                next.windows().forEach(window -> begun.put(window, rows));
            }
        }

        private long firstOfUnbegun() {
            return stored.get(unbegun).firstWindow().start();
        }
    }
}
