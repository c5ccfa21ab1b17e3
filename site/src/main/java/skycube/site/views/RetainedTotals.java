package skycube.site.views;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;
import skycube.site.RollUpCopySource;

/**
 * Keeps the standing queries' totals for a time whose records have expired while a hub still lacks final answers. They
 * have every group, and the values behind percentiles, so they answer any ask as the records would. This class writes
 * and reads the files, and {@link RetainedTotalsKeeper} makes sure that they exist. Safe for any thread.
 *
 * <p>Each minute has one pane file. A view whose windows all begin and end on a minute is in it once, under its own id. Any
 * other is in it once for each slice, under its id plus the slice's number, from 1 to 12.
 */
final class RetainedTotals {
    private record Need(SiteSpecializedView view, ViewDemand demand) {
        /** A demand's end does not count, since a hub that loses its bundles asks for the members' own views again. */
        boolean overlaps(Span span) {
            return demand.windows().endingAfter(span.start()).first() < span.end();
        }

        boolean isInMinutes() {
            WindowSeries windows = demand.windows();
            return LongStream.of(windows.first(), windows.length(), windows.slide())
                    .allMatch(millis -> millis % PaneLength.MINUTE.millis == 0);
        }
    }

    private final DurablePanes files;
    private final RecordScanner scanner;
    private final Supplier<CommittedRecords> records;
    private volatile List<Need> needs = List.of();

    RetainedTotals(SiteCube.Parts parts, RecordScanner scanner) {
        this.files = new DurablePanes(parts, RollUpCopySource.Family.RETAINED, _ -> true);
        this.scanner = scanner;
        this.records = parts.records();
    }

    /** The minutes that have retained time before {@code end}, oldest first. */
    static List<Span> minutes(RetentionHorizon horizon, long start, long end) {
        long from = Math.max(start, Math.max(horizon.retainedFrom(), horizon.rollUpFrom()));
        long minute = PaneLength.MINUTE.millis;
        return from >= end || horizon.begunAt() == 0
                ? List.of()
                : LongStream.range(Math.floorDiv(from, minute), Math.ceilDiv(end, minute))
                        .mapToObj(number -> PaneLength.MINUTE.around(number * minute))
                        .toList();
    }

    /** Whether some of the minute's retained time has no records any more. */
    static boolean hasLostRecords(Span minute, RetentionHorizon horizon) {
        return Math.max(minute.start(), horizon.retainedFrom()) < horizon.recordsFrom();
    }

    DurablePanes files() {
        return files;
    }

    void demand(List<ViewDemand> demands, Function<View, SiteSpecializedView> binder) {
        needs = demands.stream()
                .map(demand -> new Need(binder.apply(demand.view()), demand))
                .toList();
    }

    /** The records before this time have expired, or will as soon as a second node has the file that replaces them. */
    long replacedBefore(LiveTotalsSnapshot snapshot) {
        RetentionHorizon horizon = records.get().horizon();
        long before = horizon.recordsFrom();
        long end = Math.min(horizon.overdueBefore(), snapshot.sealedBefore());
        Span minute = PaneLength.MINUTE.around(Math.max(before, horizon.begunAt()));
        while (minute.end() <= end && files.panes().index().hasFile(minute)) {
            before = minute.end();
            minute = PaneLength.MINUTE.around(before);
        }
        return before;
    }

    /**
     * Totals a minute's records. Of the first minute, some may have expired before any hub fell behind.
     *
     * @throws CancellationException if a query that needs the minute came meanwhile, and may have been answered from its records
     */
    void make(Span minute, LiveTotalsSnapshot snapshot) {
        List<Need> known = needs;
        long start = Math.clamp(records.get().horizon().retainedFrom(), minute.start(), minute.end());
        var byMinute = new TreeMap<Long, SiteSpecializedView>();
        var bySlice = new TreeMap<Long, SiteSpecializedView>();
        for (Need need : known) {
            if (need.overlaps(minute)) {
                (need.isInMinutes() && start == minute.start() ? byMinute : bySlice).put(need.view.id(), need.view);
            }
        }
        byMinute.keySet().removeAll(bySlice.keySet());
        var parts = new TreeMap<Span, List<SiteSpecializedView>>();
        parts.put(minute, List.copyOf(byMinute.values()));
        for (long slice = start; slice < minute.end(); slice += Span.SLICE_MILLIS) {
            parts.put(PaneLength.SLICE.around(slice), List.copyOf(bySlice.values()));
        }
        parts.values().removeIf(List::isEmpty);
        var entries = new ArrayList<SiteSpecializedView>();
        parts.forEach((span, views) -> views.forEach(view -> entries.add(entry(view, span))));
        files.panes().write(minute, entries, snapshot.sealedBefore(), writer -> {
            parts.forEach((span, views) -> scanner.chunks(
                    new RecordScanner.Scan(span, snapshot.position()),
                    views,
                    (view, chunk) -> writer.add(entry(view, span), chunk)));
            RecordScanner.requireWanted(() -> !viewsIn(minute, known).containsAll(viewsIn(minute, needs)));
        });
    }

    private static Set<Long> viewsIn(Span minute, List<Need> needs) {
        return needs.stream()
                .filter(need -> need.overlaps(minute))
                .map(need -> need.view.id())
                .collect(Collectors.toSet());
    }

    SpanReadPlan.Shelf shelf(SiteSpecializedView view, LiveTotalsSnapshot snapshot) {
        return span -> {
            Span minute = PaneLength.MINUTE.around(span.start());
            return span.end() <= minute.end() && minute.end() <= snapshot.sealedBefore()
                    ? files.panes().find(entry(view, span), minute)
                    : Optional.empty();
        };
    }

    /** See {@link DurablePanes#copyLacking}. */
    boolean copyLacking(ViewReader.Ask ask, Set<Span> copiedBefore) {
        RetentionHorizon horizon = records.get().horizon();
        long end = Math.min(ask.span().end(), horizon.recordsFrom());
        return files.copyLacking(minutes(horizon, ask.span().start(), end), ask, copiedBefore);
    }

    private static SiteSpecializedView entry(SiteSpecializedView view, Span span) {
        return PaneLength.of(span) == PaneLength.MINUTE
                ? view
                : new SiteSpecializedView(
                        view.id() + 1 + Math.floorMod(span.start(), PaneLength.MINUTE.millis) / Span.SLICE_MILLIS,
                        view.view());
    }
}
