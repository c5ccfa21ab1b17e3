package skycube.outer.hub;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.FlatIterator;
import skycube.cube.Now;
import skycube.cube.WindowSeries;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.KeyFilter;
import skycube.duckdb.BlockTable;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.hub.Hub;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.StoredHistory;
import skycube.hub.answers.stored.StoredWindows;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.outer.ScanLimit;
import skycube.outer.UnansweredException;
import skycube.outer.WindowCoverageSum;
import skycube.outer.WindowTable;
import skycube.outer.cut.QueryCutter;
import skycube.wire.QueryDefinition;

/**
 * What one question reads of {@code answers.NAME}. Stored finals are read from the disk while DuckDB scans them, without the hub's thread. The
 * hub is asked for each other window, whose rows are then kept, so that every pass sees the same.
 */
final class AnswersScan implements WindowTable.Scan {
    /** Is told of each window that is not read from the disk. */
    interface Listener {
        /** What the scan is to take for that window's answer. */
        default Answer asRead(Answer answer) {
            return answer;
        }

        default void onAnswer(Answer answer) {}

        /** Whether an expired window counts while the hub holds its final for a standing query. */
        default boolean readsHeldWindows() {
            return false;
        }

        /** The scan goes on without that window, unless this throws. */
        default void onExpired(UnansweredException expiry) {
            throw expiry;
        }

        /** Likewise for a window on whose rows the query's SQL fails. */
        default void onFailed(UnansweredException failure) {
            throw failure;
        }
    }

    /** The hub's thread looks this many up in a few milliseconds. */
    private static final int WINDOWS_PER_TURN = 512;

    /** Up to so many values are read before a child is taken, since there are fewer children than cores. */
    private static final long READ_AHEAD_VALUES = 1_500_000;

    /** A question may keep this much however much the others hold. */
    private static final long SMALL_BYTES = 64 << 10;

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final QueryDefinition query;
    private final AnswersLayout layout;
    private final ScanMemory memory;
    private final QueryCutter.TableUse use;
    private final Listener listener;
    /** It is present for a reader who sees only its own rows of a shared query. */
    private final Optional<SharedAnswerFilter> shared;

    private final AnswersCoverage coverage = new AnswersCoverage();
    private final NavigableMap<Long, List<ColumnBlock>> others = new TreeMap<>();
    private List<StoredWindows> stored = List.of();
    private List<StoredHistory> parts = List.of();
    private ScanLimit limit = ScanLimit.untimed("", false, () -> false);

    /** The start of a derived query's oldest window that has not expired. */
    private long firstKept;

    private boolean isFinal = true;
    private long otherRows;
    private long keptBytes;

    AnswersScan(
            HubThreadCaller hub,
            StandingAnswerService standing,
            QueryDefinition query,
            AnswersLayout layout,
            QueryCutter.TableUse use,
            ScanMemory memory,
            Listener listener,
            Optional<SharedAnswerFilter> shared) {
        this.shared = shared;
        this.listener = listener;
        this.hub = hub;
        this.standing = standing;
        this.query = query;
        this.layout = layout;
        this.use = use;
        this.memory = memory;
    }

    /** Finds the windows that start before {@code to} and before the definition's end, and have begun at that time. */
    void find(WindowSeries windows, long to, long until, long time, ScanLimit questions) throws InterruptedException {
        limit = questions;
        try {
            findAll(windows, to, until, time);
        } catch (UnansweredException e) {
            throw shared.isPresent() ? ReadableQueries.withoutDetail(e) : e;
        }
    }

    private void findAll(WindowSeries windows, long to, long until, long time) throws InterruptedException {
        standing.requireSoundCut(query);
        isFinal = to <= time;
        long end = Math.min(Math.min(to, until), time + 1);
        var archiver = new OuterFinalsArchiver(hub, standing);
        parts = archiver.partsOf(query);
        if (query.isDerived()) {
            firstKept = hub.ask((it, now) -> it.histories()
                    .periodOf(query)
                    .map(period -> it.retention(now).keptWindows(period).first())
                    .orElse(Long.MAX_VALUE));
        }
        LongList starts = findStored(windows, end);
        if (query.hasOuterSql()
                && !parts.isEmpty()
                && pastHoursOf(starts, time) instanceof long[] hours
                && hours.length > 0) {
            for (long hour : hours) {
                limit.requireClient();
                memory.archive(limit, () -> archiver.archive(query, until, parts, hour));
            }
            starts = findStored(windows, end);
        }
        for (int from = 0; from < starts.size(); from += WINDOWS_PER_TURN) {
            askHubFor(starts.subList(from, Math.min(starts.size(), from + WINDOWS_PER_TURN)));
        }
        stored.forEach(coverage::add);
    }

    @Override
    public BlockTable table() throws InterruptedException {
        long rows = otherRows
                + stored.stream().mapToLong(StoredWindows::rowsExpected).sum();
        AnswersBlocks blocks = blocks();
        Function<List<Integer>, Iterator<ColumnBlock>> scan =
                rows > DuckDbPool.Limits.ROWS_OF_ONE_THREAD ? blocks::inAnyOrder : blocks::inOrder;
        if (rows * layout.columns().size() <= READ_AHEAD_VALUES) {
            scan = memory.inTurn(limit, () -> readAhead(blocks)).orElse(scan);
        }
        return new BlockTable(use.name().schema(), use.name().name(), layout.columns(), rows, scan);
    }

    AnswersBlocks blocks() {
        return new AnswersBlocks(layout, stored, others);
    }

    @Override
    public long rowsToRead() {
        return otherRows + stored.stream().mapToLong(StoredWindows::rowsToRead).sum();
    }

    @Override
    public boolean isFinal() {
        return isFinal;
    }

    @Override
    public WindowCoverageSum coverage(DuckDbSession session) {
        return coverage.where(use.timeCondition(), session);
    }

    @Override
    public void close() {
        memory.giveBack(limit, keptBytes);
        keptBytes = 0;
    }

    private boolean take(ColumnBlock block) {
        keptBytes += block.chunkBytes();
        return memory.take(limit, block.chunkBytes());
    }

    /** Returns the starts of the windows that only the hub can give. */
    private LongList findStored(WindowSeries windows, long end) {
        var starts = new LongArrayList();
        if (parts.isEmpty() && query.isDerived()) {
            windows.begunBy(end - 1).forEach(window -> starts.add(window.start()));
            return starts;
        }
        if (parts.isEmpty()) {
            throw new UnansweredException(UnansweredException.Reason.NOT_FOUND, use.name() + " has been deleted");
        }
        StoredHistory history = query.hasOuterSql() ? StoredHistory.derivedFrom(parts) : parts.getFirst();
        KeyFilter filter =
                KeyFilter.allOf(List.of(shared.map(SharedAnswerFilter::keys).orElse(KeyFilter.ALL), use.keyFilter()));
        stored = history.find(windows, end, filter, window -> starts.add(window.start())).stream()
                .map(finals -> shared.map(own -> own.apply(finals)).orElse(finals))
                .toList();
        return starts;
    }

    /** The hours in which those windows end, as far as they are over. */
    private long[] pastHoursOf(LongList starts, long time) {
        return starts.longStream()
                .map(start -> Math.floorDiv(start + query.windows().length(), FinalAnswerStore.HOUR_MILLIS))
                .filter(hour -> (hour + 1) * FinalAnswerStore.HOUR_MILLIS < time)
                .distinct()
                .toArray();
    }

    /** It is empty if the rows turn out to be too large for that. */
    private Optional<Function<List<Integer>, Iterator<ColumnBlock>>> readAhead(AnswersBlocks blocks) {
        var kept = new ArrayList<ColumnBlock>();
        long before = keptBytes;
        for (var all = blocks.inOrder(
                        IntStream.range(0, layout.columns().size()).boxed().toList());
                all.hasNext(); ) {
            kept.add(all.next());
            if (!take(kept.getLast()) || memory.isHalfFull()) {
                memory.giveBack(limit, keptBytes - before);
                keptBytes = before;
                return Optional.empty();
            }
        }
        return Optional.of(wanted -> FlatIterator.mapped(kept.iterator(), block -> block.only(wanted)));
    }

    private void askHubFor(LongList starts) throws InterruptedException {
        List<Optional<PartAnswers>> replies = query.isDerived()
                ? List.of()
                : hub.await(
                        0,
                        (it, now) -> HubThreadCaller.all(starts.longStream()
                                .mapToObj(start -> read(it, start, now))
                                .toList()));
        var run = new ArrayList<Answer>();
        for (int place = 0; place < starts.size(); place++) {
            Answer answer = null;
            limit.requireClient();
            try {
                answer = query.isDerived()
                        ? ofDerived(starts.getLong(place))
                        : replies.get(place).orElse(null) instanceof PartAnswers reply
                                ? standing.whole(query, answersOf(reply, starts.getLong(place)), shared)
                                        .answer()
                                : null;
            } catch (UnansweredException e) {
                if (e.reason() == UnansweredException.Reason.NOT_FOUND) {
                    throw new UnansweredException(
                            UnansweredException.Reason.NOT_YET,
                            use.name() + " has changed while it was read; ask again");
                }
                if (e.reason() == UnansweredException.Reason.EXPIRED) {
                    listener.onExpired(e);
                } else if (e.failure() == UnansweredException.Failure.ON_THESE_ROWS) {
                    listener.onFailed(e);
                } else {
                    throw e;
                }
            }
            isFinal &= answer != null && answer.isFinal();
            if (answer != null) {
                answer = listener.asRead(shared.isPresent() ? shared.get().apply(answer) : answer);
                coverage.add(answer);
                listener.onAnswer(answer);
                if (!run.isEmpty() && !continues(run, answer)) {
                    keep(run);
                }
                run.add(answer);
            }
        }
        keep(run);
    }

    private List<Answer> answersOf(PartAnswers reply, long start) {
        if (listener.readsHeldWindows() && reply.lookups().stream().anyMatch(AnswerReply.Expired.class::isInstance)) {
            List<Answer> held = parts.stream()
                    .flatMap(part -> part.held(query.windows().window(start)).stream())
                    .toList();
            if (held.size() == parts.size()) {
                return held;
            }
        }
        return reply.answers();
    }

    private @Nullable Answer ofDerived(long start) throws InterruptedException {
        if (start >= firstKept
                && standing.derived()
                                .stored(query, query.windows().window(start))
                                .orElse(null)
                        instanceof Answer made) {
            return made;
        }
        limit.requireTimeToWorkOut(query.name());
        DerivedAnswers.Outcome outcome =
                standing.derived().forScan(query, start, use.wantsOnlyFinals(), listener.readsHeldWindows(), limit);
        // An open answer carries a mark for that. A question that wants only finals would go without the window
        // unawares.
        if (listener.readsHeldWindows() || outcome.answer().isEmpty()) {
            outcome.loss().ifPresent(listener::onExpired);
        }
        return outcome.answer().orElse(null);
    }

    /** Small answers of neighbouring windows share their blocks. */
    private boolean continues(List<Answer> run, Answer next) {
        return next.window().start()
                        == run.getLast().window().start() + query.windows().slide()
                && run.getLast().rows().count() < ColumnBlock.MAX_ROWS / 64;
    }

    /** A parked window is not final. So a question that wants only finals need not have it evaluated. */
    private CompletableFuture<Optional<PartAnswers>> read(Hub it, long start, Now now) {
        return use.wantsOnlyFinals() && query.parts().stream().anyMatch(part -> it.awaitsAbsentSites(part, start))
                ? CompletableFuture.completedFuture(Optional.empty())
                : PartAnswers.read(it, query, start, null, now).thenApply(Optional::of);
    }

    /** Takes those answers out of the list. */
    private void keep(List<Answer> run) {
        var blocks = new ArrayList<ColumnBlock>();
        Iterator<@Nullable Object[]> rows = new FlatIterator<>(run.iterator(), this::rowsOf);
        new BlockCutter(rows, true).forEachRemaining(block -> {
            blocks.add(block);
            otherRows += block.rows();
            if (!take(block) && keptBytes > SMALL_BYTES) {
                if (keptBytes <= memory.maxBytes()) {
                    throw new UnansweredException(
                            UnansweredException.Reason.NOT_YET,
                            "other questions hold this token's share of the hub's memory for windows that are not final");
                }
                throw new DuckDbException(
                        DuckDbException.Kind.TOO_LARGE,
                        "the windows of " + use.name()
                                + " that are not final take too much memory; add WHERE final, or ask for less time");
            }
        });
        if (!blocks.isEmpty()) {
            others.put(run.getFirst().window().start(), blocks);
        }
        run.clear();
    }

    private Iterator<@Nullable Object[]> rowsOf(Answer answer) {
        return new FlatIterator<>(
                answer.rows().iterator(),
                row -> (use.wantsOnlyFinals() && !answer.isFinal())
                                || !use.keyFilter()
                                        .passes(column ->
                                                AnswersLayout.shown(row.values().get(column)))
                        ? Collections.emptyIterator()
                        : Collections.<@Nullable Object[]>singleton(layout.rowOf(row, answer))
                                .iterator());
    }
}
