package skycube.site.views;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import skycube.cube.Span;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.views.PaneFileSet.Pane;
import skycube.site.views.PaneFormat.Directory;
import skycube.site.views.PaneFormat.Row;

/**
 * Plans many loads together, slice by slice. Each pane's directory is then opened once for all of them, and their small totals
 * come from a few large reads, however many views there are and however little the {@link DirectoryCache} holds. For one thread,
 * and for one use. The plans are safe for any thread.
 */
final class PaneSweep {
    private static final int BLOCK_BYTES = 32 << 10;

    /** Larger totals are worth a read of their own. Blocks overlap by this much, so that no smaller ones lie in two. */
    private static final int SMALL_BYTES = 2 << 10;

    /** A plan may wait for a thread, so it holds no more totals than this. It reads the others when they are wanted. */
    private static final int MOST_BYTES_PER_PLAN = 16 << 10;

    private static final int MOST_BLOCKS = 64;
    private static final byte[] NO_VALUES = {};

    private record OpenPane(Pane pane, Directory directory) {}

    private record Block(String pane, long number) {}

    private record Walk<T>(T load, long view, SpanReadPlan.Planner planner) {}

    private final PaneFileSet files;

    // These two are emptied after each slice.
    private final Map<Span, List<OpenPane>> open = new HashMap<>();
    private final Map<Block, byte[]> blocks = new HashMap<>();

    PaneSweep(PaneFileSet files) {
        this.files = files;
    }

    /** @param onPlanned it gets no plan for a load that has met any trouble, such as expired records. That one must plan alone */
    <T> void plan(
            List<T> loads,
            Function<T, ViewReader.Ask> askOf,
            ViewReader reader,
            BiConsumer<T, Optional<SpanReadPlan>> onPlanned) {
        var bySlice = new TreeMap<Long, List<Walk<T>>>();
        for (T load : loads) {
            ViewReader.Ask ask = askOf.apply(load);
            try {
                goOn(new Walk<>(load, ask.view().id(), reader.planner(ask, new Shelf(ask))), bySlice, onPlanned);
            } catch (RuntimeException _) {
                onPlanned.accept(load, Optional.empty());
            }
        }
        while (!bySlice.isEmpty()) {
            List<Walk<T>> walks = bySlice.pollFirstEntry().getValue();
            walks.sort(Comparator.comparingLong(Walk::view)); // A pane has its chunks in this order.
            for (Walk<T> walk : walks) {
                try {
                    walk.planner.step();
                    goOn(walk, bySlice, onPlanned);
                } catch (RuntimeException _) {
                    onPlanned.accept(walk.load, Optional.empty());
                }
            }
            open.clear();
            blocks.clear();
        }
    }

    private static <T> void goOn(
            Walk<T> walk, Map<Long, List<Walk<T>>> bySlice, BiConsumer<T, Optional<SpanReadPlan>> onPlanned) {
        if (walk.planner.isDone()) {
            onPlanned.accept(walk.load, Optional.of(walk.planner.finish()));
        } else {
            bySlice.computeIfAbsent(walk.planner.nextSlice(), _ -> new ArrayList<>())
                    .add(walk);
        }
    }

    private List<OpenPane> panesOf(Span span) {
        return open.computeIfAbsent(
                span,
                _ -> files.index().filesOf(span).stream()
                        .flatMap(pane -> files.directory(pane).map(directory -> new OpenPane(pane, directory)).stream())
                        .toList());
    }

    private byte[] smallTotalsOf(Pane pane, Row row) {
        if (blocks.size() > MOST_BLOCKS) {
            blocks.clear();
        }
        long number = row.totals().offset() / BLOCK_BYTES;
        byte[] block = blocks.computeIfAbsent(
                new Block(pane.name(), number),
                _ -> files.readUnchecked(pane, number * BLOCK_BYTES, BLOCK_BYTES + SMALL_BYTES));
        return files.checkedPart(pane, row.totals(), block, number * BLOCK_BYTES);
    }

    /** One load's view in the panes. Its sources give only {@link ChunkPartSelector#TOTALS}. */
    private final class Shelf implements SpanReadPlan.Shelf {
        private final ViewReader.Ask ask;
        private long heldBytes;

        Shelf(ViewReader.Ask ask) {
            this.ask = ask;
        }

        @Override
        public Optional<ChunkSource> find(Span span) {
            if (span.end() <= ask.snapshot().sealedBefore()) {
                for (OpenPane one : panesOf(span)) {
                    List<Row> rows = one.directory.rowsOf(ask.view().id());
                    if (!rows.isEmpty()) {
                        return Optional.of(sourceOf(one, rows));
                    }
                }
            }
            return Optional.empty();
        }

        private ChunkSource sourceOf(OpenPane one, List<Row> rows) {
            var stored = new PaneChunks(files, one.pane, rows);
            long bytes = stored.storedBytes();
            if (bytes > SMALL_BYTES || heldBytes + bytes > MOST_BYTES_PER_PLAN) {
                return stored;
            }
            heldBytes += bytes;
            var chunks = new ArrayList<EncodedTotals>(rows.size());
            stored.rows().forEach(row -> chunks.add(new EncodedTotals(smallTotalsOf(one.pane, row), NO_VALUES)));
            return (_, reader) -> chunks.forEach(reader);
        }
    }
}
