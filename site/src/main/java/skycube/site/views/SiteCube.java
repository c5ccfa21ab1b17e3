package skycube.site.views;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skycube.cube.PartialTotals;
import skycube.cube.PositionedBatch;
import skycube.cube.ReportPace;
import skycube.cube.RollUpDimensions;
import skycube.cube.ScalarExpression;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.SpanValues;
import skycube.site.CommittedRecords;
import skycube.site.Cube;
import skycube.site.PaneCopySource;
import skycube.site.RollUpCopySource;
import skycube.site.ScanPeer;
import skycube.site.SilentProducers;
import skycube.site.SiteLog;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FlowMessage;

/**
 * A node's {@link Cube}, fed by its log. Followers keep it too, mostly by copying the leader's panes, so that any node
 * can take over in seconds. {@link #keep}, {@link #keepFor}, {@link #follow}, {@link #look}, the methods about the roll-up and
 * {@link #stats} are safe for any thread.
 */
public final class SiteCube implements Cube, SiteLog.Listener, PaneCopySource, RollUpCopySource {
    /**
     * @param records asked for only after the first {@link #onReset}, so that the log can be made after its listener
     * @param peers the site's other nodes, whether they can be reached or not
     * @param executor must start each task without waiting for another, as a cached thread pool does, or else run all
     *     on the one thread that also calls the cube. The cube limits its own parallelism.
     */
    public record Parts(
            Schema schema,
            SiteLocation place,
            Supplier<CommittedRecords> records,
            Supplier<List<RollUpCopySource>> peers,
            PaneStore panes,
            Executor executor,
            CubeSettings settings,
            LongSupplier elapsedMillis) {
        /** For a cube whose time stands still, so that it never reports a backlog. */
        public Parts(
                Schema schema,
                SiteLocation place,
                Supplier<CommittedRecords> records,
                Supplier<List<RollUpCopySource>> peers,
                PaneStore panes,
                Executor executor,
                CubeSettings settings) {
            this(schema, place, records, peers, panes, executor, settings, () -> 0);
        }
    }

    /**
     * For metrics.
     *
     * @param views those that differ at this site
     * @param panesLost found missing or damaged, since the start
     * @param scannedMillis how much event time has been totalled from stored records, since the start
     * @param rollUpCopied files of the long-term roll-up copied from other nodes, since the start
     * @param rollUpLost files of it that no node has, and that cannot be made again
     * @param retainedBytes the totals that are kept in place of expired records, for a hub that is behind
     * @param retainedLost minutes of those that no node has
     */
    public record Stats(
            int views,
            long queuedBytes,
            long memoryBytes,
            long paneBytes,
            long panesLost,
            long scannedMillis,
            long rollUpCopied,
            int rollUpLost,
            long retainedBytes,
            int retainedLost) {}

    /** A window up to this long loads from its slices in good time. Rolling up all views adds a third to the CPU. */
    private static final long SHORT_WINDOW_MILLIS = 300_000;

    private final Parts parts;
    private final RecordScanner scanner;
    private final ViewPaneManager panes;
    private final DurablePanes rollUp;
    private final RetainedTotals retained;
    private final RetainedTotalsKeeper retainer;
    private final RollUpKeeper keeper;
    private final CubeBackgroundTasks backgroundTasks;
    private final LiveEventQueue eventQueue;
    private final WindowLoadRunner loads;
    private final SpanSnapshotReader.Desk desk;
    private final ScanServer scanServer;
    private final AtomicLong generationSerials = new AtomicLong();
    private volatile BooleanSupplier knowsAllQueries = () -> false;
    private volatile Supplier<RollUpDimensions> rollUpDimensions = () -> RollUpDimensions.ALL;
    private volatile Supplier<Schema> schema;
    private volatile ScalarExpression.Evaluator evaluator = ScalarExpression.Evaluator.NONE;
    private volatile LongFunction<CompletableFuture<?>> timer = CompletableFuture::completedFuture;
    private volatile Runnable onLoaded = () -> {};
    private volatile long logPosition;
    private volatile long memoryBytes;
    private final RecordRateMeter recordRate = new RecordRateMeter();
    private volatile boolean isKeptAwake;
    private volatile SilentProducers silence = SilentProducers.NONE;
    private volatile StandingQueryViews kept = StandingQueryViews.NONE;
    private volatile Optional<PaneCopySource> leader = Optional.empty();

    /** The slice of the last batch's first record. Only the log's thread touches it. */
    private long latestSlice;

    // These two are touched only through the event queue.
    private final TotalsSinceCut increments;
    private LiveTotals live;

    // Only the uplink's thread changes these four.
    private final Map<Span, Long> lateAtCut = new HashMap<>();
    private final ExpressionViewCuts projectedCuts;
    private volatile LiveTotalsSnapshot latestCut = LiveTotalsSnapshot.NOTHING;
    private boolean isCutting;

    public SiteCube(Parts parts) {
        this.parts = parts;
        scanner = new RecordScanner(parts.records, parts.settings, parts.executor);
        ScalarExpression.Evaluator present =
                (scalar, use, rows, isAbandoned) -> evaluator.evaluate(scalar, use, rows, isAbandoned);
        var scalars = new ExpressionResultCache(present, parts.settings.scalarBytes(), parts.elapsedMillis);
        projectedCuts =
                new ExpressionViewCuts(scalars, parts.executor, parts.settings.accumulatorBytes(), parts.elapsedMillis);
        var lister = new RecordLister(scanner, present, parts.settings.lookBytes());
        panes = new ViewPaneManager(parts, scanner, () -> kept, () -> leader);
        schema = parts::schema;
        var rollUpReader = new RollUpReader(parts, () -> schema.get(), () -> rollUpDimensions.get(), scanner);
        rollUp = rollUpReader.files().durable();
        keeper = new RollUpKeeper(rollUpReader.files(), parts.records, () -> leader.isPresent());
        retained = new RetainedTotals(parts, scanner);
        retainer = new RetainedTotalsKeeper(retained, parts.records, () -> knowsAllQueries.getAsBoolean());
        backgroundTasks = new CubeBackgroundTasks(parts, scanner, panes, keeper, retainer);
        eventQueue = backgroundTasks.eventQueue();
        var reader = new ViewReader(parts.records, panes, rollUpReader, retained, scanner, lister, scalars, _ -> 0);
        // A hub's window must not rest on records that are about to go, or the next leader could not load it again.
        var lastingReader = new ViewReader(
                parts.records, panes, rollUpReader, retained, scanner, lister, scalars, retained::replacedBefore);
        loads = new WindowLoadRunner(lastingReader, panes, parts.executor, parts.settings.threads());
        desk = new SpanSnapshotReader.Desk(
                reader, parts.records, new BoundedTaskExecutor(parts.executor, 1), scanner, parts.settings);
        scanServer = new ScanServer(parts, () -> schema.get(), () -> logPosition, scanner, lister);
        increments = new TotalsSinceCut(parts.settings.incrementBytes());
        live = new LiveTotals(
                LiveTotalsSnapshot.NOTHING,
                parts.settings,
                backgroundTasks,
                increments,
                generationSerials::getAndIncrement);
    }

    @Override
    public void onReset(long position, long sealedBefore) {
        logPosition = position;
        recordRate.reset();
        panes.noteReturn(sealedBefore);
        var open = new TreeMap<Long, InMemorySlice>();
        for (long slice : parts.records.get().slices(new Span(sealedBefore, Aggregator.ALL_TIME.end()))) {
            open.put(slice, InMemorySlice.EMPTY);
        }
        var start = new LiveTotalsSnapshot(position, sealedBefore, Map.of(), open);
        eventQueue.post(() -> {
            live.abandon();
            live = new LiveTotals(
                    start, parts.settings, backgroundTasks, increments, generationSerials::getAndIncrement);
            live.follow(mayRest());
            live.keep(kept.distinct());
            backgroundTasks.tendRollUp(start);
        });
    }

    @Override
    public void discardFrom(long sealedBefore) {
        panes.files().deleteIf(pane -> pane.span().end() > sealedBefore);
        rollUp.panes().deleteIf(pane -> pane.span().end() > sealedBefore);
        retained.files().panes().deleteIf(pane -> pane.span().end() > sealedBefore);
    }

    @Override
    public void onBatch(PositionedBatch batch) {
        logPosition = batch.position();
        long slice = batch.batch().size() == 0 ? latestSlice : Span.sliceOf(batch.time(0));
        recordRate.onBatch(slice, batch.batch().size());
        // Nobody waits for a follower's totals, so only a new slice is urgent there.
        eventQueue.put(() -> live.add(batch), 256 + batch.batch().memoryBytes(), !mayRest() || slice != latestSlice);
        latestSlice = slice;
    }

    @Override
    public void onSeal(long position, long sealedBefore) {
        logPosition = position;
        recordRate.onSeal(sealedBefore);
        eventQueue.post(() -> live.seal(position, sealedBefore));
    }

    @Override
    public void onSilence(SilentProducers news) {
        silence = news;
    }

    @Override
    public SilentProducers silence() {
        return silence;
    }

    @Override
    public Optional<FlowMessage.RecordRate> recordRate(long time) {
        return recordRate.rate(time);
    }

    @Override
    public long backlogMillis() {
        return eventQueue.backlogMillis();
    }

    @Override
    public long logPosition() {
        return logPosition;
    }

    /** Keeps the views for windows of any length. {@link #keepFor} costs less, since it knows their windows. */
    @Override
    public void keep(Set<View> views) {
        keep(views, views);
    }

    /** Keeps the views of these demands, but for those that list records. Only those with long windows are rolled up to minutes and hours. */
    public void keepFor(List<ViewDemand> wanted) {
        List<ViewDemand> demands =
                wanted.stream().filter(demand -> !demand.view().listsRecords()).toList();
        List<ViewDemand> running = demands.stream()
                .filter(demand -> demand.pace() != ReportPace.ON_REQUEST)
                .toList();
        keep(
                running.stream().map(ViewDemand::view).collect(Collectors.toSet()),
                running.stream()
                        .filter(demand -> demand.windows().length() > SHORT_WINDOW_MILLIS)
                        .map(ViewDemand::view)
                        .collect(Collectors.toSet()));
        retained.demand(demands, this::bind);
        panes.demand(demands, this::bind);
        loads.listings().demand(wanted, this::bind);
    }

    /** Lets this node serve views with expressions that are written in DuckDB's SQL. */
    public void evaluateWith(ScalarExpression.Evaluator evaluator) {
        this.evaluator = evaluator;
    }

    /**
     * Lets a cut wait a moment for expressions. Without it, a view that has any is behind in each cut that brings it records.
     *
     * @param timer it gives a future that completes after so many milliseconds
     */
    public void waitWith(LongFunction<CompletableFuture<?>> timer) {
        this.timer = timer;
    }

    /** @param wake any thread runs it when a load or a split has ended, so that the uplink need not wait for its next poll */
    public void announceLoadsWith(Runnable wake) {
        onLoaded = wake;
    }

    /**
     * Lets this node total overdue records for the views of {@link #keepFor}, so that they can expire although a hub still
     * needs their windows.
     *
     * @param knowsAllQueries whether those views are, right now, those of every query that any hub has acknowledged
     */
    public void retainTotalsWhile(BooleanSupplier knowsAllQueries) {
        this.knowsAllQueries = knowsAllQueries;
    }

    /** Lets panes have the bounds of their large chunks, while the fleet has {@link Feature#PANE_BOUNDS}. */
    public void followFleet(Supplier<Optional<Fleet>> fleet) {
        panes.storeBoundsWhile(
                () -> fleet.get().filter(Feature.PANE_BOUNDS::isOnIn).isPresent());
    }

    /** @param followers the other nodes that are in reach and do not lead. They scan for questions */
    public void shareScansWith(Supplier<List<ScanPeer>> followers) {
        scanner.shareScansWith(followers);
    }

    /** @param threads they have a low priority, and are as the executor of {@link Parts} in all else. Questions scan on them */
    public void scanForQuestionsOn(Executor threads) {
        scanner.yieldOn(threads);
    }

    /** Scans for the other nodes. */
    public ScanServer scanServer() {
        return scanServer;
    }

    /** Without this call, the roll-up goes by the schema with which the log began. */
    public void followSchema(Supplier<Schema> present) {
        schema = present;
    }

    /** @param inForce the choice in the site's log, as far as this node has applied it */
    public void rollUpBy(Supplier<RollUpDimensions> inForce) {
        rollUpDimensions = inForce;
    }

    /**
     * Tells the cube which other node leads, if any. Call it several times a second, since that is also when a pane that
     * the leader had not yet written is asked for again.
     */
    public synchronized void follow(Optional<PaneCopySource> present) {
        boolean isChange = leader.isPresent() != present.isPresent();
        leader = present;
        if (isChange || panes.hasMissed()) {
            reviewRest();
        }
    }

    @Override
    public boolean isFollowing() {
        return leader.isPresent();
    }

    @Override
    public void keepAwake(boolean isWanted) {
        isKeptAwake = isWanted;
        reviewRest();
    }

    private boolean mayRest() {
        return leader.isPresent() && !isKeptAwake;
    }

    private void reviewRest() {
        eventQueue.post(() -> live.follow(mayRest()));
    }

    @Override
    public byte[] readPane(long slice, int file, long offset) throws IOException {
        return panes.files().readChunk(PaneLength.SLICE.around(slice), file, offset);
    }

    @Override
    public byte[] readRollUp(Family family, Span span, long offset) throws IOException {
        return (family == Family.STANDING ? rollUp : retained.files()).panes().readChunk(span, 0, offset);
    }

    /**
     * The first cut waits until all batches that the log has delivered are totalled, so a new leader never reports less
     * than the old one.
     */
    @Override
    public Cut cut() {
        if (!isCutting) {
            eventQueue.catchUp();
            isCutting = true;
        }
        StandingQueryViews views = kept;
        var cut = eventQueue.inTurn(() -> {
            latestCut = live.drain();
            return increments.cut(views.readyIn(latestCut));
        });
        eventQueue.wake();
        lateAtCut.clear();
        return projectedCuts.project(
                new Cut(latestCut.position(), latestCut.sealedBefore(), cut.get()), views.projections(), timer);
    }

    @Override
    public boolean isCatchingUp(long view) {
        return projectedCuts.isCatchingUp(view);
    }

    @Override
    public void stopCutting() {
        if (isCutting) {
            isCutting = false;
            latestCut = latestCut.withoutTotals();
            eventQueue.post(increments::stop);
            projectedCuts.stop();
        }
    }

    @Override
    public CompletableFuture<PartialTotals> load(View view, Span span) {
        return load(view, span, SpillingTotalsMerger.Refusal.NEVER);
    }

    @Override
    public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
        return announced(loads.load(bind(view), span, latestCut, overflow));
    }

    @Override
    public CompletableFuture<PartialTotals> loadValues(View view, Span span) {
        return announced(loads.loadValues(bind(view), span, latestCut));
    }

    @Override
    public <T> CompletableFuture<T> withValues(View view, Span span, Function<SpanValues, T> work) {
        return announced(loads.withValues(bind(view), span, latestCut, work));
    }

    @Override
    public CompletableFuture<PartialTotals> runAsLoad(Supplier<PartialTotals> work) {
        return announced(loads.runAsLoad(work));
    }

    @Override
    public long[] openSlices() {
        return latestCut.slices().tailMap(latestCut.sealedBefore()).keySet().stream()
                .mapToLong(Long::longValue)
                .toArray();
    }

    @Override
    public long sealPosition(long millis) {
        return parts.records.get().sealPosition(millis);
    }

    @Override
    public long late(Span span) {
        return lateAtCut.computeIfAbsent(span, _ -> parts.records.get().late(span, latestCut.position()));
    }

    /**
     * Reads any view over any span, as of all batches that the log has delivered. It works at followers too, after
     * {@link #onReset}.
     */
    public SpanSnapshotReader look(View view, Span span) {
        eventQueue.catchUp();
        LiveTotalsSnapshot outline = eventQueue.inTurn(() -> live.outline());
        return new SpanSnapshotReader(bind(view), span, outline, silence, desk);
    }

    /** The records before this time are in this node's files of the long-term roll-up. */
    public long rolledUpBefore() {
        return keeper.heldBefore();
    }

    /** Of the records before this time, this node has the totals that a hub may still need. */
    public long retainedBefore() {
        return retainer.heldBefore();
    }

    /** Says why another node's disk must not be replaced yet, if this node lacks part of the roll-up or of the retained totals. */
    public Optional<String> rollUpObstacle() {
        return keeper.obstacle().or(retainer::obstacle);
    }

    /** Call it about once a second, so that the repair of the roll-up goes on while nothing is sealed. */
    public void retryRollUp() {
        if (keeper.isBehind() || retainer.isBehind() || keeper.hasHorizonMoved()) {
            backgroundTasks.tendRollUpAgain();
        }
    }

    /**
     * Deletes the oldest panes of the views until that many bytes are free or none is left. They would otherwise expire
     * only by the seals, which full disks stop. Safe for any thread.
     */
    public void freeDisk(long bytes) {
        if (bytes > 0) {
            panes.deleteOldest(bytes);
        }
    }

    /** For a node that takes no entries since its disk is full, and hears from its peers what has expired. Safe for any thread. */
    public void expireRetainedTotals(long before) {
        retainer.expire(before);
    }

    /** While the totals are being worked on, their memory is given as it was last seen. */
    public Stats stats() {
        eventQueue.inTurnIfFree(() -> memoryBytes = live.memoryBytes());
        return new Stats(
                kept.distinct().size(),
                eventQueue.bytes(),
                memoryBytes,
                panes.files().index().bytes() + rollUp.panes().index().bytes(),
                panes.files().lost()
                        + rollUp.panes().lost()
                        + retained.files().panes().lost(),
                scanner.scannedMillis(),
                rollUp.copied(),
                rollUp.givenUp().size(),
                retained.files().panes().index().bytes(),
                retained.files().givenUp().size());
    }

    private synchronized void keep(Set<View> views, Set<View> withLongWindows) {
        List<SiteSpecializedView> before = kept.distinct();
        kept = kept.replacedBy(views, withLongWindows, parts.place);
        if (!before.equals(kept.distinct())) {
            eventQueue.post(() -> live.keep(kept.distinct()));
        }
    }

    private <T> CompletableFuture<T> announced(CompletableFuture<T> load) {
        if (!load.isDone()) {
            var _ = load.thenRun(onLoaded);
        }
        return load;
    }

    private SiteSpecializedView bind(View view) {
        StandingQueryViews.Kept known = kept.byView().get(view);
        return known != null ? known.bound() : SiteSpecializedView.of(view, parts.place);
    }
}
