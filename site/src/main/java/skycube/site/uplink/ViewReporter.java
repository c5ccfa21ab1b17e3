package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.site.Cube;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;

/**
 * Reports one view. A <em>refresh</em> moves the view to the cube's latest cut. A <em>top-up</em> stays at the same
 * position and sends more of what was withheld, so it can only tighten an answer.
 */
final class ViewReporter {
    private final View view;
    private final long idOnLink;
    private final long idInCube;
    private final ViewShape shape;
    private final WindowAskHandler windows;
    private final ReportSchedule cadence = new ReportSchedule();
    private final RecordListingSchedule listings = new RecordListingSchedule();
    private SizeEstimator refreshPrice = new SizeEstimator();
    private SizeEstimator topUpPrice = new SizeEstimator();
    /** By slice, the increments of the cuts since the last refresh. */
    private final SortedMap<Long, List<PartialTotals>> pending = new TreeMap<>();

    /** Whether the latest cut had this view. */
    private boolean continuous;

    private boolean isBehind;
    private boolean hasNewSeries;

    /** Whether its windows stand at a cut from before this node led. The last leader may have reported a later one. */
    private boolean awaitsRefresh;

    /** Whether the last report named a series. The hubs ask for none of its windows until a report goes without it. */
    private boolean hasReportedSeries;

    private long position;
    private long wantedBytes;
    private long refreshedCells;

    ViewReporter(Cube cube, long idOnLink, View view, Schema schema, WindowPool pool) {
        this.view = view;
        this.idOnLink = idOnLink;
        windows = new WindowAskHandler(cube, view, schema, pool);
        idInCube = view.id();
        shape = view.shape();
    }

    long id() {
        return idOnLink;
    }

    /** Whether it needs no poll and has nothing to send until its {@link #dueAt}, unless a hub or the catalog wants something of it. */
    boolean isIdle(Now now) {
        return isInCut()
                && !hasNewSeries
                && !cadence.isDue(now)
                && !cadence.isAwaited(now)
                && windows.isIdle(this::maySend);
    }

    void onHubWait(long millis) {
        cadence.onHubWait(millis, refreshedCells);
    }

    /** See {@link ReportSchedule#spread}. */
    void spreadAmong(int views) {
        cadence.spread(idOnLink, views);
    }

    long dueAt() {
        return cadence.dueAt();
    }

    boolean reports(View wanted) {
        return view.equals(wanted);
    }

    WindowAskHandler windows() {
        return windows;
    }

    /** About what a refresh would cost, given room: as much as the last, and the windows that have just loaded. */
    long wantedBytes() {
        return wantedBytes + openingBytes();
    }

    /** What a refresh is expected to take, in the bytes that could be coded in that time. Merging a group is a fraction of one. */
    long effort() {
        return wantedBytes()
                + pendingIncrements().mapToLong(PartialTotals::size).sum() / 4;
    }

    /** About what its open windows that have just loaded would cost. In a new chain that may be a whole flood. */
    long openingBytes() {
        long cells = 0;
        for (WindowOutbox outbox : windows.outboxes().all()) {
            cells += outbox.isSealed() ? 0 : outbox.openingCells();
        }
        return topUpPrice.bytesOf(cells);
    }

    void demand(List<ViewDemand> demands, long sealedBefore) {
        windows.demand(demands);
        if (cadence.demand(demands)) {
            // A query that has gained a reader may want groups that have been withheld.
            windows.outboxes().open().forEach(outbox -> outbox.onSteer(List.of(), true));
        }
        if (windows.follower().lacksSeries(sealedBefore)) {
            cadence.hurry();
        }
    }

    void onSteer(Steer steer, Now now) {
        cadence.onSteer(steer, now);
        windows.onSteer(steer);
    }

    long pendingBytes() {
        return pendingIncrements().mapToLong(PartialTotals::memoryBytes).sum();
    }

    long reportedCutAt() {
        return cadence.cutAt();
    }

    boolean isWatched() {
        return cadence.isWatched();
    }

    boolean isAwaited(Now now) {
        return cadence.isAwaited(now);
    }

    boolean isDue(Now now) {
        return windows.follower().hasDemands()
                && cadence.isDue(now)
                && !(isBehind && windows.cube().isCatchingUp(idInCube));
    }

    /** Whether a report before its time would do no harm: it has not been slowed, and no hub awaits replies about its last one. */
    boolean mayReportEarly(Now now) {
        return windows.follower().hasDemands() && !cadence.isSlowed() && !cadence.isAwaited(now);
    }

    /** Whether it must be in the present round of refreshes, if the next may come so much later. */
    boolean isDueWithin(long millis, Now now) {
        return windows.follower().hasDemands() && (cadence.isDue(now) || !cadence.canWait(millis, now));
    }

    /** About what its open windows will hold after the next refresh. */
    long openBytes() {
        ViewOutboxes outboxes = windows.outboxes();
        return bytesAfterRefresh(outboxes.open()) + outboxes.slideBytes(pendingBytes());
    }

    /** The part of that which they hold only because they overlap. */
    long overlapBytes() {
        return bytesAfterRefresh(windows.outboxes().overlapping());
    }

    /** The part of {@link #openBytes} in windows that are open only because the seal is held. */
    long heldBytes() {
        return bytesAfterRefresh(windows.outboxes().held()) + windows.outboxes().heldSlideBytes();
    }

    boolean isInCut() {
        return (continuous && !isBehind) || view.listsRecords();
    }

    void checkForSeal(Cube.Cut cut, Now now) {
        cadence.checkForSeal(cut.sealedBefore(), now);
    }

    void onCut(Cube.Cut cut) {
        isBehind = cut.behind().contains(idInCube);
        SortedMap<Long, PartialTotals> increments = cut.increments().get(idInCube);
        if (increments != null && continuous) {
            increments.forEach((slice, increment) ->
                    pending.computeIfAbsent(slice, _ -> new ArrayList<>()).add(increment));
        } else if (increments == null && continuous) {
            pending.clear();
            windows.follower().unfollow();
            awaitsRefresh = false;
            cadence.hurry();
        }
        continuous = increments != null;
    }

    void poll(WindowAskHandler.Room room, Consumer<Span> onGone, Now now) {
        if (windows.poll(room, onGone, now)) {
            hasNewSeries = true;
            if (windows.follower().hasPartialSeries()) {
                cadence.hurry();
            }
        }
    }

    /** Present if a series has loaded, or a recent window whose seal a hub lacks. */
    Optional<FirstReport> firstReport(long sealedBefore) {
        var sealed = new ArrayList<WindowOutbox>();
        long groups = 0;
        long cells = 0;
        for (WindowOutbox outbox : windows.outboxes().all()) {
            if (outbox.awaitsFirstReport()
                    && windows.follower().isReportable(outbox)
                    && WaitingAsks.isRecent(outbox.window(), sealedBefore)) {
                groups += outbox.withheldGroups();
                cells += outbox.openingCells();
                if (outbox.isSealed() && !view.listsRecords()) {
                    sealed.add(outbox);
                }
            }
        }
        return !awaitsRefresh && (hasNewSeries || !sealed.isEmpty())
                ? Optional.of(new FirstReport(this, sealed, groups, topUpPrice.bytesOf(cells)))
                : Optional.empty();
    }

    /** Log lines are never urgent. Few of them go ahead as a small question, and many wait for the hubs' pace. */
    long urgentBytes(WindowOutbox outbox) {
        return !view.listsRecords() && outbox.urgentBacklog() > 0 ? 1 + topUpPrice.bytesOf(outbox.urgentBacklog()) : 0;
    }

    long backlogBytes(WindowOutbox outbox) {
        return outbox.backlog() > 0
                        && !awaitsRefresh
                        && maySend(outbox)
                        && windows.follower().isReportable(outbox)
                ? 1 + topUpPrice.bytesOf(outbox.backlog())
                : 0;
    }

    void refresh(Cube.Cut cut, long cutAt, long maxBytes, FrameDraft draft, Now now) {
        WorkTimer timer = draft.timer();
        long millisBefore = timer.frameMillis();
        boolean isSilent = cadence.needsNoReport(cut.sealedBefore());
        cadence.onReport(windows.outboxes().open().anyMatch(WindowOutbox::isPressed), cutAt, now);
        if (view.listsRecords()) {
            if (!listings.takeTurn(windows, cut.sealedBefore(), now)) {
                return;
            }
            windows.follower().unfollow();
        }
        windows.follower().unfollowIfSealHasLeapt(cut.sealedBefore());
        int maxCells = isSilent ? -1 : refreshPrice.cellsWithin(maxBytes);
        List<Block> blocks = handOutIncrements(maxCells, timer::hasMergeTime);
        position = cut.position();
        awaitsRefresh = false;
        windows.follower().follow(cut.sealedBefore(), now);
        windows.follower().seal(cut.sealedBefore());
        cadence.awaitSeal(windows.follower().nextEnd(), now);
        windows.beforeRefresh(now);
        if (isSilent) {
            return;
        }
        long bytes = report(blocks, List.of(), maxCells, true, refreshPrice, draft, now);
        refreshedCells = SizeEstimator.cellsIn(blocks);
        cadence.onWork(timer.frameMillis() - millisBefore);
        wantedBytes = bytes
                + windows.outboxes().all().stream()
                        .filter(outbox -> !outbox.isSealed())
                        .mapToLong(this::backlogBytes)
                        .sum();
    }

    /** Begins to load its open windows as of that cut. It reports nothing until its next refresh. */
    void loadAhead(Cube.Cut cut, Now now) {
        if (isInCut() && !view.listsRecords()) {
            startOver(cut, () -> true, now);
            awaitsRefresh = true;
        }
    }

    /** Moves the view to that cut without a report, and readies its open windows to be reported from nothing. */
    void startOver(Cube.Cut cut, BooleanSupplier hasTime, Now now) {
        WindowSeriesTracker follower = windows.follower();
        boolean goesOn = isInCut() && !view.listsRecords();
        follower.unfollowIfSealHasLeapt(cut.sealedBefore());
        if (goesOn) {
            var _ = handOutIncrements(0, hasTime);
            follower.seal(cut.sealedBefore());
        }
        windows.startOver();
        if (goesOn) {
            position = cut.position();
            follower.follow(cut.sealedBefore(), now);
        }
        follower.forgetUnfollowed();
        if (goesOn) {
            // The windows that are loaded again can be reported before the next refresh, so they need their late counts
            // now.
            follower.seal(cut.sealedBefore());
        }
        cadence.hurry();
        refreshPrice = new SizeEstimator();
        topUpPrice = new SizeEstimator();
        hasReportedSeries = false;
    }

    /** Returns about how many bytes it took. */
    long topUp(List<WindowOutbox> chosen, long maxBytes, FrameDraft draft, Now now) {
        // A flood's names are cheap where another window has sent them, and nothing tells where that ends.
        int maxCells = Math.min(topUpPrice.cellsWithin(maxBytes), SizeEstimator.newCellsWithin(draft.riskedBytes()));
        return report(new ArrayList<>(), chosen, maxCells, false, topUpPrice, draft, now);
    }

    /** What the open windows of a view on demand have gained waits in their outboxes, for a seal or a reader. */
    private boolean maySend(WindowOutbox outbox) {
        return outbox.isSealed() || !cadence.waitsForSeals();
    }

    private Stream<PartialTotals> pendingIncrements() {
        return pending.values().stream().flatMap(List::stream);
    }

    /** A present window that withholds something is taken to withhold what is pending as well. */
    private long bytesAfterRefresh(Stream<WindowOutbox> chosen) {
        List<WindowOutbox> outboxes = chosen.toList();
        long growing = outboxes.stream()
                .filter(outbox -> outbox.withheldGroups() > 0
                        && outbox.slides().isEmpty()
                        && !windows.outboxes().isHeld(outbox))
                .count();
        return OutboxBudget.memoryBytesOf(outboxes) + growing * pendingBytes();
    }

    private long report(
            List<Block> blocks,
            List<WindowOutbox> chosen,
            int maxCells,
            boolean isInRound,
            SizeEstimator price,
            FrameDraft draft,
            Now now) {
        // A report speaks for every window of its series, so it cannot leave out one that has changed.
        List<WindowSeries> series = windows.follower().readySeries();
        List<WindowOutbox> named = windows.outboxes().all().stream()
                .filter(outbox -> chosen.contains(outbox)
                        || (outbox.isChanged() && series.stream().anyMatch(one -> one.has(outbox.window()))))
                .filter(windows.follower()::isReportable)
                .toList();
        hasNewSeries = false;
        if (series.isEmpty() && named.isEmpty() && !hasReportedSeries) {
            return 0;
        }
        hasReportedSeries = !series.isEmpty();
        named.forEach(WindowOutbox::passWishesToSlides);
        WorkTimer timer = draft.timer();
        windows.outboxes().catchUp(timer.beginTurnOfView(isInRound));
        var statuses = new ArrayList<Status>();
        for (WindowOutbox outbox : named.stream()
                .sorted(Comparator.comparingInt(WindowOutbox::withheldGroups))
                .toList()) {
            long left = Math.min(
                    maxCells - SizeEstimator.cellsIn(blocks), draft.timer().cellsInFrame());
            int share = (int) Math.max(WindowOutbox.FEW_GROUPS, left / (named.size() - statuses.size()));
            statuses.add(outbox.drain(share, !isInRound || timer.hasRoundTime(), draft.number(), blocks, now));
        }
        statuses.sort(Comparator.comparing(Status::window));
        int bytes = draft.add(new Report(idOnLink, shape, position, series, cadence.isSlowed(), blocks, statuses));
        price.learn(SizeEstimator.cellsIn(blocks), bytes);
        return bytes;
    }

    private List<Block> handOutIncrements(int maxCells, BooleanSupplier hasTime) {
        List<Block> blocks = new IncrementRouter(pending, shape, windows.follower(), maxCells).handOut(hasTime);
        pending.clear();
        return blocks;
    }
}
