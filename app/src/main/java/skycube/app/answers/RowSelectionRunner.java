package skycube.app.answers;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import skycube.app.answers.RowScan.Bookmark;
import skycube.app.answers.RowScan.Run;
import skycube.app.http.Problem;
import skycube.duckdb.SharedCapacity;
import skycube.sql.DiskBlockRows;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * Sorts and searches answers of any size in bounded memory. A selection is never held whole: it is read in runs, each
 * found by one {@link RowScan}. A run is as long as all before it together, so a first page takes one pass, and a reader
 * who pages on takes few more. Safe for any thread.
 */
final class RowSelectionRunner {
    private static final int FIRST_RUN_ROWS = 2_048;
    /** A pass over this many rows takes some milliseconds, and need not wait for the larger ones. */
    private static final int SMALL_ROWS = 20_000;

    private static final int MAX_LARGE_SCANS = 3;
    private static final int MAX_SMALL_SCANS = 4;
    private static final int WAIT_SECONDS = 20;
    private static final int MAX_BOOKMARKED = 1_000;

    private record Key(String pin, RowSelection selection) {}

    private final long runBytes;
    private final SharedCapacity largeScans = new SharedCapacity(MAX_LARGE_SCANS);
    private final SharedCapacity smallScans = new SharedCapacity(MAX_SMALL_SCANS);
    /** A slow reader holds only bookmarks. If its run has been dropped meanwhile, it is found again. */
    private final Cache<Bookmark, Run> runs;

    private final Cache<Key, Progress> progressOfPins = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_BOOKMARKED)
            .expireAfterAccess(Duration.ofMillis(PinnedAnswers.HOLD_MILLIS))
            .build();

    /** What the passes so far have learnt of one selection. */
    private static final class Progress {
        /** The bookmarks, by the number of rows before each. */
        final NavigableMap<Integer, Bookmark> bookmarks = new ConcurrentSkipListMap<>(Map.of(0, new Bookmark(null, 0)));

        volatile int matches = -1;
    }

    /** @param runBytes the most that one run takes of the heap. Four are cached, and up to seven more are being made. */
    RowSelectionRunner(long runBytes) {
        this.runBytes = runBytes;
        runs = Caffeine.newBuilder()
                .weakKeys()
                .executor(Runnable::run)
                .maximumWeight(4 * runBytes)
                .weigher((Bookmark _, Run run) -> (int) Math.min(run.bytes(), Integer.MAX_VALUE))
                .build();
    }

    /** @param pin the id of the pin that holds the rows, if one does. Its later pages go on where the earlier ended. */
    Rows select(String owner, @Nullable String pin, Rows source, List<String> columns, RowSelection selection) {
        if (selection.equals(RowSelection.ALL)) {
            return source;
        }
        selection.requireFits(columns);
        Progress progress = pin == null
                ? new Progress()
                : requireNonNull(progressOfPins.get(new Key(pin, selection), _ -> new Progress()));
        return new Selected(owner, source, columns, selection, progress);
    }

    private final class Selected implements DiskBlockRows {
        private final String owner;
        private final Rows source;
        private final List<String> columns;
        private final RowSelection selection;
        private final Progress progress;

        Selected(String owner, Rows source, List<String> columns, RowSelection selection, Progress progress) {
            this.owner = owner;
            this.source = source;
            this.columns = columns;
            this.selection = selection;
            this.progress = progress;
        }

        @Override
        public int count() {
            return progress.matches >= 0
                    ? progress.matches
                    : runBefore(0).getValue().matches();
        }

        @Override
        public List<Row> portion(int offset, int limit) {
            while (offset < count()) {
                Map.Entry<Integer, Run> found = runBefore(offset);
                List<Row> rows = found.getValue().rows();
                int from = offset - found.getKey();
                if (from < rows.size()) {
                    return List.copyOf(rows.subList(from, from + Math.min(limit, rows.size() - from)));
                }
            }
            return List.of();
        }

        /** The run that begins at the last bookmark up to that row, and the number of rows before it. */
        private Map.Entry<Integer, Run> runBefore(int offset) {
            Map.Entry<Integer, Bookmark> start = requireNonNull(progress.bookmarks.floorEntry(offset));
            Run run = runs.getIfPresent(start.getValue());
            if (run == null) {
                run = scan(start.getValue(), Math.max(offset + FIRST_RUN_ROWS - start.getKey(), start.getKey()));
                runs.put(start.getValue(), run);
            }
            progress.matches = run.matches();
            progress.bookmarks.putIfAbsent(start.getKey() + run.rows().size(), run.next());
            return Map.entry(start.getKey(), run);
        }

        @Override
        public Optional<Plan> plan() {
            return source.plan();
        }

        private Run scan(Bookmark from, int wanted) {
            SharedCapacity places = source.count() > SMALL_ROWS ? largeScans : smallScans;
            enter(places, owner);
            try {
                return RowScan.of(source, columns, selection, from, wanted, runBytes);
            } finally {
                places.giveBack(owner, 1);
            }
        }
    }

    private static void enter(SharedCapacity places, String owner) {
        try {
            if (places.awaitPlace(owner, TimeUnit.SECONDS.toMillis(WAIT_SECONDS), () -> false)) {
                return;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new Problem(429, "this node is busy sorting and searching other answers; ask again, or ask another node");
    }
}
