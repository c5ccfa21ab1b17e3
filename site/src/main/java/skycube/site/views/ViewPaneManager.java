package skycube.site.views;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.site.CommittedRecords;
import skycube.site.PaneCopySource;

/**
 * The panes of the views that are kept: written for each sealed slice, computed again where they lack, rolled up to
 * minutes and hours for long windows, and deleted when no window is likely to need them. Safe for any thread.
 */
final class ViewPaneManager {
    /** An old span's pane was computed again because somebody is about to read it. */
    private static final Duration LEAST_LIFE = Duration.ofMinutes(10);

    /** A slice's pane is waited for until this much more has been sealed. */
    private static final long PATIENCE_MILLIS = 2 * Span.SLICE_MILLIS;

    private final PaneFileSet panes;
    private final RecordScanner scanner;
    private final Supplier<CommittedRecords> records;
    private final Supplier<StandingQueryViews> kept;
    private final Supplier<Optional<PaneCopySource>> leader;
    private final long scratchBytes;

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
     * Computes a sealed slice that a view lacks, and in the same scan every kept view that is about to miss it too.
     * Those that have it within a longer pane are spared, unless the asker does as well: then short windows are being
     * read.
     */
    void repair(SiteSpecializedView asker, long slice, LiveTotalsSnapshot snapshot) {
        Span span = PaneLength.SLICE.around(slice);
        synchronized (lockOf(slice)) {
            if (panes.find(asker, span).isEmpty()) {
                boolean sparesNone = isInLongerPane(asker, slice, snapshot);
                Stream<SiteSpecializedView> others = lacking(kept.get().distinct(), span).stream()
                        .filter(view ->
                                view.id() != asker.id() && (sparesNone || !isInLongerPane(view, slice, snapshot)));
                compute(span, Stream.concat(Stream.of(asker), others).toList(), snapshot);
            }
        }
    }

    /**
     * The log goes on from here. A node without any panes cannot tell how long it was away, and takes it for an hour.
     */
    void noteReturn(long sealedBefore) {
        long left = panes.latest().orElse(sealedBefore - PaneLength.HOUR.millis);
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
        var oldest = new HashSet<PaneFileSet.Pane>();
        long left = bytes;
        for (var all = panes.all().iterator(); left > 0 && all.hasNext(); ) {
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
        var sources = new HashMap<Long, List<ChunkSource>>();
        var views = new ArrayList<SiteSpecializedView>();
        for (SiteSpecializedView view : lacking(kept.get().rolledUp(), span)) {
            SpanReadPlan.whole(extent, shelf(view, snapshot)).ifPresent(found -> {
                views.add(view);
                sources.put(view.id(), found);
            });
        }
        write(
                span,
                views,
                snapshot,
                writer -> views.forEach(
                        view -> writer.addMerged(view, requireNonNull(sources.get(view.id())), scratchBytes)));
    }

    /** Tries to copy the slice from the leader, and tells whether to try again later. */
    private boolean awaitsCopy(Span slice, LiveTotalsSnapshot snapshot) {
        Optional<PaneCopySource> source = leader.get();
        if (source.isEmpty() || panes.hasFile(slice)) {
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
        panes.write(span, views, snapshot.sealedBefore(), filling);
        switch (PaneLength.of(span)) {
            case SLICE -> staleMinutes.add(PaneLength.MINUTE.around(span.start()));
            case MINUTE -> staleHours.add(PaneLength.HOUR.around(span.start()));
            case HOUR -> {}
        }
    }

    private List<SiteSpecializedView> lacking(List<SiteSpecializedView> views, Span span) {
        return views.stream().filter(view -> panes.find(view, span).isEmpty()).toList();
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
