package skycube.outer.hub;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.cube.WindowSeries;
import skycube.cube.columns.ColumnBlock;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.model.DefinitionPeriod;
import skycube.outer.cut.OutputMergeRule;
import skycube.wire.QueryDefinition;

/**
 * Keeps the merged rows of runs of a source's windows, for all the derived queries that merge them alike. A run is made from two shorter
 * ones, and is always split at the roundest hour, or within an hour at the roundest window. So a span that slides finds most of its runs
 * here, and reads little but its ends. It is safe for any thread.
 */
final class MergedWindowsCache {
    private static final long WAIT_MILLIS = 10;

    /** What a run's summary takes, and more for each site. */
    private static final int ENTRY_BYTES = 1_024;

    private static final int SITE_BYTES = 128;

    /**
     * What is merged of one definition.
     *
     * @param places those of the columns in its {@link AnswersLayout}, or -1 for one that it lacks
     */
    record Subject(
            DefinitionPeriod period, List<Integer> places, List<OutputMergeRule> merges, SourceChanges.Roots roots) {}

    /**
     * @param merged the rows of the exact windows, with the subject's columns
     * @param unmerged the rows of the others, with all of the definition's columns
     * @param digest it is equal only for equal rows
     */
    record Run(
            WindowsSummary summary,
            List<ColumnBlock> merged,
            List<ColumnBlock> unmerged,
            List<SourceScan.InexactWindow> inexact,
            long digest) {
        long bytes() {
            return Stream.concat(merged.stream(), unmerged.stream())
                            .mapToLong(ColumnBlock::chunkBytes)
                            .sum()
                    + ENTRY_BYTES
                    + (long) SITE_BYTES * summary.coverage().sites().size();
        }
    }

    /** A window's number is its end in slides. The run has those from {@code first} to {@code last}. */
    private record Key(long definition, List<Integer> places, List<OutputMergeRule> merges, long first, long last) {}

    /** @param version it has every change up to this one of the {@link SourceChanges} */
    private record Entry(Run run, long version) {}

    private final HubThreadCaller hub;
    private final SourceChanges changes;
    private final BiFunction<DefinitionPeriod, SourceReader.HubState, SourceScan> scans;
    private final long maxBytes;

    /** The least recently used is first. A cache that goes by frequency would turn away the new runs, which a sliding span needs most. */
    private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private final Set<Key> underWay = ConcurrentHashMap.newKeySet();
    private long bytes;

    MergedWindowsCache(
            HubThreadCaller hub,
            SourceChanges changes,
            BiFunction<DefinitionPeriod, SourceReader.HubState, SourceScan> scans,
            long maxBytes) {
        this.hub = hub;
        this.changes = changes;
        this.scans = scans;
        this.maxBytes = maxBytes;
    }

    /** The run of the windows with those numbers, which have all begun. Only one thread makes it, and the others wait. */
    Run get(Subject subject, long first, long last, SourceReader.HubState state) throws InterruptedException {
        Key key = keyOf(subject, first, last);
        while (!underWay.add(key)) {
            state.limit().requireTimeToWorkOut(subject.period().definition().name());
            hub.pause(WAIT_MILLIS);
        }
        try {
            long version = changes.version();
            Run run = current(subject, key, state) instanceof Run known ? known : make(subject, first, last, state);
            put(key, new Entry(run, version));
            return run;
        } finally {
            underWay.remove(key);
        }
    }

    private static Key keyOf(Subject subject, long first, long last) {
        return new Key(subject.period().definition().id(), subject.places(), subject.merges(), first, last);
    }

    /** A window of a derived source can change with any earlier window of its own sources. */
    private synchronized @Nullable Run current(Subject subject, Key key, SourceReader.HubState state) {
        QueryDefinition source = subject.period().definition();
        long slide = source.windows().slide();
        return entries.get(key) instanceof Entry(Run run, long version)
                        && subject.roots().wereFollowedAt(version)
                        && (run.summary().isFinal()
                                || (state.endedBy() < run.summary().nextEnd()
                                        && subject.roots()
                                                        .oldestChangeSince(
                                                                version, source.isDerived() ? 0 : key.first() * slide)
                                                > key.last() * slide))
                ? run
                : null;
    }

    private synchronized void put(Key key, Entry entry) {
        bytes += entry.run().bytes()
                - (entries.put(key, entry) instanceof Entry old ? old.run().bytes() : 0);
        while (bytes > maxBytes) {
            bytes -= entries.pollFirstEntry().getValue().run().bytes();
        }
    }

    private Run make(Subject subject, long first, long last, SourceReader.HubState state) throws InterruptedException {
        long slide = subject.period().definition().windows().slide();
        LongUnaryOperator hourOf = window -> window * slide / FinalAnswerStore.HOUR_MILLIS;
        boolean isOneHour = hourOf.applyAsLong(first) == hourOf.applyAsLong(last);
        long middle = isOneHour
                ? roundest(first, last)
                : Math.ceilDiv(
                        roundest(hourOf.applyAsLong(first), hourOf.applyAsLong(last)) * FinalAnswerStore.HOUR_MILLIS,
                        slide);
        boolean isRound = (Long.bitCount(last + 1 - first) == 1 && middle - first == last + 1 - middle)
                || hourOf.applyAsLong(last + 1) - hourOf.applyAsLong(first - 1) > 1;
        boolean isSettled =
                last * slide < Math.min(state.endedBy(), subject.roots().unsettledEnd());
        if (first == last
                || (isOneHour
                        && isRound
                        && isSettled
                        && current(subject, keyOf(subject, first, middle - 1), state) == null)) {
            return read(subject, first, last, state);
        }
        Run older = get(subject, first, middle - 1, state);
        Run newer = get(subject, middle, last, state);
        return runOf(
                subject,
                older.summary().plus(newer.summary()),
                Stream.concat(older.merged().stream(), newer.merged().stream()).iterator(),
                Stream.concat(older.unmerged().stream(), newer.unmerged().stream())
                        .toList(),
                Stream.concat(older.inexact().stream(), newer.inexact().stream())
                        .toList());
    }

    /** The number after {@code first}, and up to {@code last}, that the highest power of two divides. */
    private static long roundest(long first, long last) {
        return last & -Long.highestOneBit(first ^ last);
    }

    private Run read(Subject subject, long first, long last, SourceReader.HubState state) throws InterruptedException {
        WindowSeries windows = subject.period().definition().windows();
        try (SourceScan scan = scans.apply(subject.period(), state)) {
            scan.find(
                    windows.endingAfter(first * windows.slide() - 1),
                    last * windows.slide() - windows.length() + 1,
                    subject.period().until());
            AnswersBlocks blocks = scan.rows().blocks();
            if (scan.inexact().isEmpty()) {
                return runOf(
                        subject,
                        scan.summary(),
                        SourceTables.withColumns(subject.places(), blocks::inAnyOrder),
                        List.of(),
                        List.of());
            }
            var unmerged = new ArrayList<ColumnBlock>();
            blocks.inOrder(IntStream.range(0, blocks.layout().columns().size())
                            .boxed()
                            .toList())
                    .forEachRemaining(unmerged::add);
            return runOf(subject, scan.summary(), Collections.emptyIterator(), unmerged, scan.inexact());
        }
    }

    private Run runOf(
            Subject subject,
            WindowsSummary summary,
            Iterator<ColumnBlock> toMerge,
            List<ColumnBlock> unmerged,
            List<SourceScan.InexactWindow> inexact) {
        var merger = new RowMerger(subject.merges(), maxBytes / 2);
        toMerge.forEachRemaining(merger::add);
        List<ColumnBlock> merged = merger.finish();
        long digest = Stream.concat(merged.stream(), unmerged.stream())
                        .mapToLong(block -> Digest.of(block.toBytes()))
                        .sum()
                + inexact.stream()
                        .mapToLong(window -> Digest.of(Arrays.toString(window.unlisted()) + window.hasUnlisted()))
                        .sum();
        var run = new Run(summary, merged, unmerged, inexact, digest);
        RowMerger.requireRoom(run.bytes(), maxBytes / 2);
        return run;
    }
}
