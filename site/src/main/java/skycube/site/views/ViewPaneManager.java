package skycube.site.views;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.CommittedRecords;
import skycube.site.PaneCopySource;

/**
 * Manages the pane files of the standing queries' views. It writes them for each sealed slice, recomputes missing ones,
 * rolls them up to minutes and hours for long windows, and deletes them when no window is likely to need them. Safe for
 * any thread.
 */
final class ViewPaneManager {
    /** An old span's pane was computed again because somebody is about to read it. */
    private static final Duration LEAST_LIFE = Duration.ofMinutes(10);

    /** A slice's pane is waited for until this much more has been sealed. */
    private static final long PATIENCE_MILLIS = 2 * Span.SLICE_MILLIS;

    /** The disk counts as short for so long after panes had to give way. The spill frees and fills it by turns. */
    private static final long SHORT_DISK_MILLIS = 60_000;

    private final PaneFileSet panes;
    private final RecordScanner scanner;
    private final Supplier<CommittedRecords> records;
    private final Supplier<StandingQueryViews> kept;
    private final Supplier<Optional<PaneCopySource>> leader;
    private final long scratchBytes;
    private final LongSupplier elapsedMillis;
    private volatile long diskShortUntil = Long.MIN_VALUE;
    /** By the view's id, the windows of the one-time questions. */
    private volatile Map<Long, List<WindowSeries>> questions = Map.of();

    private volatile BooleanSupplier storesBounds = () -> false;

    /** Whoever computes a slice holds its lock, so that others wait for the result instead of scanning too. */
    private final List<Object> sliceLocks =
            Stream.generate(Object::new).limit(64).toList();

    /** Minutes with a slice, and hours with a minute, that was written since they were last rolled up. */
    private final NavigableSet<Span> staleMinutes = new ConcurrentSkipListSet<>();

    private final NavigableSet<Span> staleHours = new ConcurrentSkipListSet<>();

    /** Slices that were sealed while this node was away, or at rest. */
    private final NavigableSet<Long> missed = new ConcurrentSkipListSet<>();

    ViewPaneManager(
            SiteCube.Parts parts,
            RecordScanner scanner,
            Supplier<StandingQueryViews> kept,
            Supplier<Optional<PaneCopySource>> leader) {
        this.panes = new PaneFileSet(parts, "views", false);
        this.scanner = scanner;
        this.records = parts.records();
        this.kept = kept;
        this.leader = leader;
        this.scratchBytes = parts.settings().scratchBytes();
        this.elapsedMillis = parts.elapsedMillis();
    }

    void storeBoundsWhile(BooleanSupplier isAllowed) {
        storesBounds = isAllowed;
    }

    void demand(List<ViewDemand> demands, Function<View, SiteSpecializedView> binder) {
        questions = demands.stream()
                .filter(ViewDemand::isOneTime)
                .collect(Collectors.groupingBy(
                        demand -> binder.apply(demand.view()).id(),
                        Collectors.mapping(ViewDemand::windows, Collectors.toList())));
    }

    PaneFileSet files() {
        return panes;
    }

    SpanReadPlan.Shelf shelf(SiteSpecializedView view, LiveTotalsSnapshot snapshot) {
        return span -> span.end() <= snapshot.sealedBefore() ? panes.find(view, span) : Optional.empty();
    }

    /**
     * Writes what memory holds of a slice that has just been sealed. After a restart, the pane may be there already.
     */
    void write(long slice, LiveTotalsSnapshot snapshot) {
        Span span = PaneLength.SLICE.around(slice);
        synchronized (lockOf(slice)) {
            List<SiteSpecializedView> views = lacking(kept.get().distinct(), span);
            if (!requireNonNull(snapshot.slices().get(slice)).isWhole()) {
                compute(span, views, snapshot);
                return;
            }
            List<SiteSpecializedView> held = views.stream()
                    .filter(view -> snapshot.held(view, slice).isPresent())
                    .toList();
            write(
                    span,
                    held,
                    snapshot,
                    writer -> held.forEach(view ->
                            snapshot.held(view, slice).orElseThrow().get().forEach(chunk -> writer.add(view, chunk))));
        }
    }

    /**
     * Recomputes a sealed slice for a view that lacks it, and in the same scan for every other kept view that will miss
     * it. Views that have the slice within a longer pane are skipped, unless the asking view has too, which shows that
     * short windows are being read.
     *
     * @param readers gives the ids of the views that are waiting for that slice now. Only they are taken along by a one-time question, and on a short disk, where the others' panes would be gone unread.
     */
    void repair(SiteSpecializedView asker, long slice, LiveTotalsSnapshot snapshot, Supplier<Set<Long>> readers) {
        Span span = PaneLength.SLICE.around(slice);
        synchronized (lockOf(slice)) {
            if (!unstored(Stream.of(asker), span).isEmpty()) {
                boolean sparesNone = isInLongerPane(asker, slice, snapshot);
                boolean isForAll = elapsedMillis.getAsLong() >= diskShortUntil && !isAskedOnce(asker, slice);
                Set<Long> reading = isForAll ? Set.of() : readers.get();
                Stream<SiteSpecializedView> others = lacking(kept.get().distinct(), span).stream()
                        .filter(view -> isForAll || reading.contains(view.id()))
                        .filter(view -> sparesNone || !isInLongerPane(view, slice, snapshot));
                compute(span, unstored(Stream.concat(Stream.of(asker), others), span), snapshot);
            }
        }
    }

    /** As {@link #repair} for each of those slices, which are a one-time question's. The followers compute some of them. */
    void repairWithFollowers(
            SiteSpecializedView asker,
            List<Long> slices,
            LiveTotalsSnapshot snapshot,
            LongFunction<Set<Long>> readers) {
        var work = new StripeQueue.FollowersWork() {
            @Override
            public Optional<View> viewOf(Span slice) {
                return unstored(Stream.of(asker), slice).stream().findFirst().map(SiteSpecializedView::view);
            }

            @Override
            public void take(Span slice, ByteReader reply) {
                synchronized (lockOf(slice.start())) {
                    List<SiteSpecializedView> views = unstored(Stream.of(asker), slice);
                    write(
                            slice,
                            views,
                            snapshot,
                            writer -> ScanServer.chunksOf(reply).forEach(chunk -> writer.add(views.getFirst(), chunk)));
                }
            }
        };
        scanner.shareWithFollowers(
                slices.stream().map(PaneLength.SLICE::around).toList(),
                snapshot.sealedBefore(),
                false,
                work,
                share -> share.scan(
                        slice -> repair(asker, slice.start(), snapshot, () -> readers.apply(slice.start()))));
    }

    /**
     * The log goes on from here. A node without any panes cannot tell how long it was away, and takes it for an hour.
     */
    void noteReturn(long sealedBefore) {
        long left = panes.index().latest().orElse(sealedBefore - PaneLength.HOUR.millis);
        long from = Math.max(left, sealedBefore - retentionMillis(PaneLength.MINUTE));
        if (from < sealedBefore) {
            Arrays.stream(records.get().slices(new Span(from, sealedBefore))).forEach(missed::add);
        }
    }

    void noteMissed(long slice) {
        if (!kept.get().distinct().isEmpty()) {
            missed.add(slice);
        }
    }

    boolean hasMissed() {
        return !missed.isEmpty() && !kept.get().distinct().isEmpty();
    }

    /**
     * Gets the missed slices, newest first, so that they are there when this node has just become the leader. What the
     * leader does not have in good time is computed.
     */
    void makeUpForAbsence(LiveTotalsSnapshot snapshot) {
        for (long slice : missed.headSet(snapshot.sealedBefore(), false).reversed()) {
            if (missed.ceiling(snapshot.sealedBefore()) != null) {
                return; // A newer one goes first, and needs the snapshot that is on its way.
            }
            Span span = PaneLength.SLICE.around(slice);
            if (hasMissed()
                    && !awaitsCopy(span, snapshot)
                    && missed.remove(slice)
                    && slice >= records.get().keptFrom()) {
                synchronized (lockOf(slice)) {
                    compute(span, lacking(kept.get().distinct(), span), snapshot);
                }
            }
        }
    }

    /** One thread at a time may call this. */
    void rollUp(LiveTotalsSnapshot snapshot) {
        for (var stale : List.of(staleMinutes, staleHours)) {
            while (!stale.isEmpty() && stale.first().end() <= snapshot.settledBefore()) {
                rollUp(stale.removeFirst(), snapshot);
            }
        }
    }

    void expire(long sealedBefore) {
        panes.deleteIf(pane -> pane.writtenAt() + LEAST_LIFE.toMillis() <= sealedBefore
                && pane.span().end() + retentionMillis(PaneLength.of(pane.span())) <= sealedBefore);
    }

    void deleteOldest(long bytes) {
        diskShortUntil = elapsedMillis.getAsLong() + SHORT_DISK_MILLIS;
        var oldest = new HashSet<PaneFileSet.Pane>();
        long left = bytes;
        for (var all = panes.index().all().iterator(); left > 0 && all.hasNext(); ) {
            PaneFileSet.Pane pane = all.next();
            oldest.add(pane);
            left -= pane.bytes();
        }
        panes.deleteIf(oldest::contains);
    }

    /** Slices outlast an outage of four times the promised one. Minutes and hours outlast the longest window. */
    private static long retentionMillis(PaneLength grain) {
        return PaneLength.HOUR.millis
                * switch (grain) {
                    case SLICE -> 2;
                    case MINUTE -> 26;
                    case HOUR -> 50;
                };
    }

    /** Takes the views whose shorter panes cover the span. The others are left to be repaired if anybody asks. */
    private void rollUp(Span span, LiveTotalsSnapshot snapshot) {
        var extent = SpanReadPlan.Extent.of(span, snapshot, records.get());
        record Merge(SiteSpecializedView view, List<ChunkSource> sources) {}
        var merges = new LinkedHashMap<Long, Merge>();
        for (SiteSpecializedView wanted : kept.get().rolledUp()) {
            // The panes that were written live are of the view itself, and cannot give those that are shared.
            unstored(Stream.of(wanted), span).stream()
                    .flatMap(shared -> Stream.of(shared, wanted))
                    .flatMap(view -> coverOf(view, extent, snapshot).map(sources -> new Merge(view, sources)).stream())
                    .findFirst()
                    .ifPresent(merge -> merges.putIfAbsent(merge.view.id(), merge));
        }
        write(
                span,
                merges.values().stream().map(Merge::view).toList(),
                snapshot,
                writer -> merges.values().forEach(merge -> writer.addMerged(merge.view, merge.sources, scratchBytes)));
    }

    private Optional<List<ChunkSource>> coverOf(
            SiteSpecializedView view, SpanReadPlan.Extent extent, LiveTotalsSnapshot snapshot) {
        SpanReadPlan.Shelf withoutTime = TimeViewTotalsFinder.of(view, plain -> shelf(plain, snapshot));
        return SpanReadPlan.whole(
                extent, piece -> shelf(view, snapshot).find(piece).or(() -> withoutTime.find(piece)));
    }

    /** Tries to copy the slice from the leader, and tells whether to try again later. */
    private boolean awaitsCopy(Span slice, LiveTotalsSnapshot snapshot) {
        Optional<PaneCopySource> source = leader.get();
        if (source.isEmpty() || panes.index().hasFile(slice)) {
            return false;
        }
        if (panes.copy(slice, source.get(), snapshot.sealedBefore())) {
            staleMinutes.add(PaneLength.MINUTE.around(slice.start()));
            return false;
        }
        return snapshot.sealedBefore() < slice.end() + PATIENCE_MILLIS;
    }

    private void compute(Span slice, List<SiteSpecializedView> views, LiveTotalsSnapshot snapshot) {
        write(
                slice,
                views,
                snapshot,
                writer -> scanner.chunks(new RecordScanner.Scan(slice, snapshot.position()), views, writer::add));
    }

    private void write(
            Span span, List<SiteSpecializedView> views, LiveTotalsSnapshot snapshot, Consumer<PaneWriter> filling) {
        if (views.isEmpty()) {
            return;
        }
        panes.write(
                span,
                views,
                snapshot.sealedBefore(),
                writer -> filling.accept(writer.withBounds(storesBounds.getAsBoolean())));
        switch (PaneLength.of(span)) {
            case SLICE -> staleMinutes.add(PaneLength.MINUTE.around(span.start()));
            case MINUTE -> staleHours.add(PaneLength.HOUR.around(span.start()));
            case HOUR -> {}
        }
    }

    private List<SiteSpecializedView> lacking(List<SiteSpecializedView> views, Span span) {
        return views.stream().filter(view -> panes.find(view, span).isEmpty()).toList();
    }

    /** The panes that the span still needs to serve those views. */
    private List<SiteSpecializedView> unstored(Stream<SiteSpecializedView> views, Span span) {
        var byId = new LinkedHashMap<Long, SiteSpecializedView>();
        lacking(views.toList(), span)
                .forEach(view -> TimeViewTotalsFinder.storedAs(view, span)
                        .ifPresent(stored -> byId.putIfAbsent(stored.id(), stored)));
        return lacking(List.copyOf(byId.values()), span);
    }

    boolean isAskedOnce(SiteSpecializedView view, long slice) {
        return questions.getOrDefault(view.id(), List.of()).stream()
                .anyMatch(windows -> windows.window(windows.first()).contains(slice));
    }

    private boolean isInLongerPane(SiteSpecializedView view, long slice, LiveTotalsSnapshot snapshot) {
        return Stream.of(PaneLength.MINUTE, PaneLength.HOUR)
                .anyMatch(
                        grain -> shelf(view, snapshot).find(grain.around(slice)).isPresent());
    }

    private Object lockOf(long slice) {
        return sliceLocks.get(Math.floorMod(slice / Span.SLICE_MILLIS, sliceLocks.size()));
    }
}
