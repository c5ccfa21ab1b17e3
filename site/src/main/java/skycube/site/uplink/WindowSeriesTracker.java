package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.ReportPace;
import skycube.cube.Span;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.Cube;

/**
 * Decides which series of one view's windows are <em>followed</em>. Such a series gets every increment, so a window of it that
 * has no outbox has no records.
 */
final class WindowSeriesTracker {
    private static final long LONGEST_LEAP_MILLIS = 600_000;

    /** A window that ended less than this ago may have batches that no hub has heard of. */
    private static final long PRESENT_MILLIS = 15_000;

    /** A change of leader holds the seal for less than this, together with the above. */
    private static final long LONG_HOLD_MILLIS = 45_000;

    private final Cube cube;
    private final ViewOutboxes outboxes;
    private final WindowPool pool;
    private final List<TrackedWindowSeries> followed = new ArrayList<>();
    private List<ViewDemand> demanded = List.of();

    WindowSeriesTracker(Cube cube, ViewOutboxes outboxes, WindowPool pool) {
        this.pool = pool;
        this.cube = cube;
        this.outboxes = outboxes;
    }

    void demand(List<ViewDemand> demands) {
        demanded = demands.stream()
                .filter(demand -> demand.pace() != ReportPace.ON_REQUEST)
                .sorted(Comparator.comparingLong(demand -> demand.windows().first()))
                .toList();
        dropUndemanded();
    }

    /** Forgets all series, and leaves their outboxes to the caller. */
    void clear() {
        followed.clear();
    }

    /** Marks the series whose first windows have loaded, or at least have bounds, and returns whether there were any. */
    boolean markReady() {
        boolean becameReady = false;
        for (TrackedWindowSeries one : followed) {
            if (!one.ready
                    && outboxes.loading().stream().filter(one.series::has).noneMatch(outboxes::isUnknown)) {
                one.ready = true;
                becameReady = true;
            }
        }
        if (becameReady) {
            dropSupersededParts();
        }
        return becameReady;
    }

    boolean areAllReady() {
        return followed.stream().allMatch(one -> one.ready);
    }

    /** Whether a series waits for that window to load. */
    boolean awaits(Span window) {
        return followed.stream().anyMatch(one -> !one.ready && one.series.has(window));
    }

    /** Whether reports speak for that window, so that it passes for empty unless it has an outbox or has been reported. */
    boolean speaksFor(Span window) {
        return readySeries().stream().anyMatch(series -> series.has(window));
    }

    /** Lets the series that wait for that window begin after it. */
    void skipThrough(Span window) {
        followed.stream().filter(one -> !one.ready && one.series.has(window)).forEach(one -> one.skipThrough(window));
        forgetUnfollowed();
    }

    /** A series is followed until the last window that is demanded of it has been sealed and reported. */
    private void dropUndemanded() {
        if (followed.removeIf(one -> demanded.stream()
                .noneMatch(
                        demand -> demand.windows().hasSameRhythm(one.series) && one.open.first() < demand.until()))) {
            forgetUnfollowed();
        }
    }

    /** The windows that one-time questions ask for. */
    Stream<Span> questioned() {
        return demanded.stream()
                .map(ViewDemand::windows)
                .filter(WindowSeries::isOnce)
                .map(once -> once.window(once.first()));
    }

    /** The demands that still have a window which is not sealed. */
    private List<ViewDemand> unsealed(long sealedBefore) {
        return demanded.stream()
                .filter(demand -> demand.windows()
                                .endingAfter(sealedBefore - demand.reachMillis())
                                .first()
                        < demand.until())
                .toList();
    }

    /** Of each demand, the first window that is not sealed. */
    Stream<Span> firstUnsealed(long sealedBefore) {
        return unsealed(sealedBefore).stream()
                .map(demand -> demand.windows().endingAfter(sealedBefore - demand.reachMillis()))
                .map(rest -> rest.window(rest.first()));
    }

    /** Whether some demand is not followed yet. */
    boolean lacksSeries(long sealedBefore) {
        return unsealed(sealedBefore).stream()
                .anyMatch(demand -> isNew(demand.windows().endingAfter(sealedBefore - demand.reachMillis())));
    }

    /** Starts to follow what is demanded. All increments up to the cube's latest cut must have been handed out. */
    void follow(long sealedBefore, Now now) {
        dropUndemanded();
        long newestRecords = Arrays.stream(cube.openSlices()).max().orElse(sealedBefore);
        long present = Math.min(now.wall(), newestRecords) - PRESENT_MILLIS;
        boolean isHeld = present - sealedBefore > LONG_HOLD_MILLIS;
        outboxes.holdUpTo(isHeld ? present : Long.MIN_VALUE);
        if (!isHeld) {
            stopLoadingHeldWindows();
        }
        for (ViewDemand demand : unsealed(sealedBefore)) {
            WindowSeries series = demand.windows().endingAfter(sealedBefore - demand.reachMillis());
            WindowSeries part = isHeld ? nextPartOf(series, demand.until(), present) : series;
            if (isNew(part) && !isAdmitted(part, present, sealedBefore)) {
                part = series.endingAfter(present);
                if (series.overlaps() || part.first() >= demand.until()) {
                    continue;
                }
            }
            if (isNew(part)) {
                loadOpen(part, sealedBefore, demand.reachMillis() > 0);
                followed.add(new TrackedWindowSeries(part, !part.equals(series)));
            }
        }
    }

    /** Takes room in the pool for the windows of that series which may have records. The present ones need none, unless they slide. */
    private boolean isAdmitted(WindowSeries series, long present, long sealedBefore) {
        if (!series.overlaps() && series.first() + series.length() > present) {
            return true;
        }
        long[] slices = cube.openSlices();
        long newest = Math.max(sealedBefore, Arrays.stream(slices).max().orElse(sealedBefore));
        long begun = Math.max(0, Math.floorDiv(newest - series.first(), series.slide()) + 1);
        long begunBySeal = Math.max(0, Math.ceilDiv(sealedBefore - series.first(), series.slide()));
        return pool.admit(Math.min(begun, begunBySeal + slices.length * Math.ceilDiv(series.length(), series.slide())));
    }

    /** Lets each series begin after its {@linkplain ViewOutboxes#held held} windows. */
    void unfollowHeld() {
        long heldUpTo = outboxes.heldUpTo();
        for (TrackedWindowSeries one : List.copyOf(followed)) {
            if (one.open.first() + one.open.length() <= heldUpTo) {
                followed.remove(one);
                TrackedWindowSeries rest = one.endingAfter(heldUpTo);
                if (one.ready && isNew(rest.series)) {
                    followed.add(rest);
                }
            }
        }
        dropUndemanded();
        forgetUnfollowed();
    }

    void unfollowSliding() {
        if (followed.removeIf(one -> one.series.overlaps())) {
            forgetUnfollowed();
        }
    }

    /** Whether the present windows of a series are ready, so that its old ones can follow. */
    boolean hasPartialSeries() {
        return followed.stream().anyMatch(one -> one.isPartial && one.ready);
    }

    /**
     * While the seal is held, a series has many open windows, and a report speaks for it only once all have loaded. So the
     * present ones are followed first, and the whole series once those are ready.
     */
    private WindowSeries nextPartOf(WindowSeries series, long until, long present) {
        WindowSeries recent = series.endingAfter(present);
        boolean isRecentReady = followed.stream().anyMatch(one -> one.ready && series.hasSameRhythm(one.series));
        return isRecentReady || recent.first() > present || recent.first() >= until ? series : recent;
    }

    private void dropSupersededParts() {
        List<TrackedWindowSeries> ready =
                followed.stream().filter(one -> one.ready).toList();
        followed.removeIf(part -> part.isPartial && ready.stream().anyMatch(other -> other.extendsBack(part)));
    }

    /** Once the hold has ended, the old windows load far sooner from their panes. The hubs ask for them. */
    private void stopLoadingHeldWindows() {
        if (!hasPartialSeries()) {
            return;
        }
        List<TrackedWindowSeries> late = followed.stream()
                .filter(one ->
                        !one.ready && followed.stream().anyMatch(part -> part.isPartial && one.extendsBack(part)))
                .toList();
        followed.removeAll(late);
        List.copyOf(outboxes.all()).stream()
                .filter(outbox -> late.stream().anyMatch(one -> one.series.has(outbox.window())))
                .filter(outbox ->
                        !isFollowed(outbox.window()) && (!outbox.isSealed() || outboxes.isLoading(outbox.window())))
                .forEach(outboxes::forget);
    }

    private void loadOpen(WindowSeries series, long sealedBefore, boolean arePanes) {
        // The series speaks for these too, and a hub may have dropped what it was sent of them. So they start over.
        List.copyOf(outboxes.all()).stream()
                .filter(outbox -> series.has(outbox.window()) && outbox.isSealed() && !outbox.isChanged())
                .forEach(outboxes::forget);
        List<Span> lacking = LongStream.concat(
                        LongStream.iterate(
                                sealedBefore - 1, time -> time >= series.first(), time -> time - series.length()),
                        Arrays.stream(cube.openSlices()))
                .boxed()
                .flatMap(series::containing)
                .distinct()
                .filter(window -> !isFollowed(window) && outboxes.find(window) == null)
                .toList();
        if (series.overlaps()) {
            outboxes.loadOpen(lacking, series, slidesOf(lacking, series.slide(), sealedBefore));
        } else {
            outboxes.loadOpen(lacking, arePanes);
        }
    }

    /** The slides of those windows that may have records, the oldest first. */
    private List<Span> slidesOf(List<Span> windows, long slide, long sealedBefore) {
        long[] open = cube.openSlices();
        return windows.stream()
                .flatMapToLong(window -> LongStream.iterate(window.start(), at -> at < window.end(), at -> at + slide))
                .sorted()
                .distinct()
                .filter(start -> start < sealedBefore
                        || Arrays.stream(open).anyMatch(slice -> slice >= start && slice < start + slide))
                .mapToObj(start -> new Span(start, start + slide))
                .toList();
    }

    /**
     * Gives up all that relies on an unbroken run of increments. Sealed windows do not, so their asks still get
     * replies.
     */
    void unfollow() {
        followed.clear();
        List.copyOf(outboxes.all()).stream()
                .filter(outbox -> !outbox.isSealed())
                .forEach(outboxes::forget);
    }

    /**
     * After a stop of days, following would make an outbox for every window in between. The hubs ask for a few at a time.
     * After a hold the windows have their outboxes already, and to drop those would send all their totals again.
     */
    void unfollowIfSealHasLeapt(long sealedBefore) {
        if (followed.stream().anyMatch(one -> lacksManyOutboxes(one.open, sealedBefore))) {
            unfollow();
        }
    }

    private boolean lacksManyOutboxes(WindowSeries series, long sealedBefore) {
        return sealedBefore - series.length() - series.first() > LONGEST_LEAP_MILLIS
                && series.begunBy(sealedBefore - series.length())
                        .filter(window -> outboxes.find(window) == null)
                        .skip(1 + LONGEST_LEAP_MILLIS / series.slide())
                        .findAny()
                        .isPresent();
    }

    /** The earliest end of a followed window that is not sealed, or the greatest long. */
    long nextEnd() {
        long end = Long.MAX_VALUE;
        for (TrackedWindowSeries one : followed) {
            end = Math.min(end, one.open.first() + one.open.length());
        }
        return end;
    }

    List<WindowSeries> readySeries() {
        return followed.stream().filter(one -> one.ready).map(one -> one.series).toList();
    }

    /** The outboxes that an increment of that slice belongs in. */
    List<WindowOutbox> containing(long slice) {
        var windows = new TreeMap<Span, WindowSeries>();
        for (TrackedWindowSeries one : followed) {
            for (long start = one.open.endingAfter(slice).first(); start <= slice; start += one.open.slide()) {
                windows.merge(one.open.window(start), one.open, (a, b) -> a.slide() <= b.slide() ? a : b);
            }
        }
        var found = new ArrayList<WindowOutbox>(windows.size());
        windows.forEach((window, series) -> found.add(outboxes.of(window, series)));
        return found;
    }

    /** Brings late counts, marks of silence and seals up to the cube's latest cut. */
    void seal(long sealedBefore) {
        for (TrackedWindowSeries one : followed) {
            one.open.begunBy(sealedBefore).forEach(window -> {
                long late = cube.late(window);
                int silent = cube.silence().markOf(window);
                if (late > 0 || silent > 0 || window.end() <= sealedBefore) {
                    outboxes.of(window, one.open).annotate(late, silent);
                }
                if (window.end() <= sealedBefore) {
                    outboxes.of(window, one.open).seal(cube.sealPosition(window.end()));
                }
            });
            one.open = one.open.endingAfter(sealedBefore);
        }
    }

    /** Whether a report may speak of it: it has loaded or has bounds, and the hub can tell which position it is true for. */
    boolean isReportable(WindowOutbox outbox) {
        Span window = outbox.window();
        if (outboxes.isUnknown(window)) {
            return false;
        }
        boolean awaited = false;
        for (TrackedWindowSeries one : followed) {
            if (one.series.has(window) && one.ready) {
                return true;
            }
            awaited |= one.series.has(window);
        }
        return !awaited;
    }

    boolean hasDemands() {
        return !demanded.isEmpty();
    }

    /** An open window that is not followed would miss its increments. */
    void forgetUnfollowed() {
        List.copyOf(outboxes.all()).stream()
                .filter(outbox -> !outbox.isSealed() && !isFollowed(outbox.window()))
                .forEach(outboxes::forget);
    }

    boolean isFollowed(Span window) {
        return followed.stream().anyMatch(one -> one.open.has(window));
    }

    private boolean isNew(WindowSeries series) {
        return followed.stream()
                .noneMatch(one -> series.hasSameRhythm(one.series) && one.demanded.first() <= series.first());
    }
}
