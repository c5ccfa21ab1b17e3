package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.site.Cube;
import skycube.wire.Feature;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.LogPositionTimes;
import skycube.wire.Message;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Gone;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.OrderMessage.TooCostly;

/**
 * Builds one chain's frames. A frame spends its bytes first on the cheap {@link FirstReport}s and on small questions. Next come the refreshes
 * that are due, cheapest first, and none takes more than a fair share of the link. The rest goes to top-ups, within the
 * hubs' {@link TailRateLimit}, beginning with the window that is nearest to done. While a hub {@linkplain Steer#awaited
 * awaits} replies, top-ups are small and long tails wait, though not for ever. {@link ViewReporter} explains refreshes and top-ups.
 *
 * <p>Time is spent in the same order. A frame ends when the {@link WorkTimer} says so, and once a round of refreshes has used up
 * its time, the rest of them look only at the groups that have grown. Later still, they leave small groups {@linkplain DeferredGroups
 * unmerged}, until there is nothing to send.
 */
final class FrameScheduler implements FrameSource {
    /** Cuts made only to see whether the cube has caught up with a new view are no closer than this. */
    private static final long CUT_GAP_MILLIS = 200;
    /** With no view to report, an empty frame still shows the hubs the site and its time. */
    private static final long LONGEST_SILENCE_MILLIS = 8_000;

    /** The largest top-up while a hub awaits replies: a tenth of a second on the thinnest link. */
    private static final long MAKING_WAY_BYTES = 25_000;

    /** A long tail that has made way for so long gets a small top-up in each frame. Hubs await replies only while there is a backlog. */
    private static final long LONGEST_MAKING_WAY_MILLIS = 10_000;

    /** What one report may take although the {@link FrameCredit} is used up. */
    private static final long UNCREDITED_BYTES = 6_000;

    /** Some thousands of log lines. A larger answer is part of the backlog. */
    private static final long SMALL_QUESTION_BYTES = 250_000;

    private static final int MOST_EARLY_ORDERS = 64;
    private static final long EARLY_MILLIS = 5_000;

    /** Asks that arrived before the site's log had their query, as the first asks of a one-time question do. */
    private record Early(Orders orders, long at) {}

    /** @param urgentBytes the part of {@code bytes} that makes the window's answers useful, if not yet exact */
    private record Errand(ViewReporter channel, WindowOutbox outbox, long bytes, long urgentBytes) {
        /** What to send in one go: an urgent part does not take a long tail along. */
        long portion(long room) {
            return urgentBytes > 0 && bytes > room ? Math.min(room, 2 * urgentBytes) : bytes;
        }
        /** An open window will need the link again anyway, so finishing a sealed one is worth more. */
        long rank() {
            return urgentBytes > 0 ? urgentBytes : outbox.isSealed() ? bytes : 4 * bytes;
        }
    }

    private final Uplink.Parts parts;
    private final Supplier<Schema> presentSchema;
    private final Predicate<Feature> isOn;

    private final WorkTimer timer;
    private final ViewReporterSet channels = new ViewReporterSet();
    private final DueRefreshes due = new DueRefreshes();
    private final List<Early> earlyOrders = new ArrayList<>();
    private final WindowLoadAdmission admission;
    private final WindowPool pool;
    private final TailRateLimit pace = new TailRateLimit();
    /** What goes to open windows counts against this one too. */
    private final TailRateLimit openPace = new TailRateLimit();

    private final LogPositionTimes logPositions = new LogPositionTimes();

    private Map<Long, List<ViewDemand>> demanded = Map.of();
    private SiblingViews siblings = new SiblingViews(demanded);
    private FrameCodec.Encoder encoder;
    private boolean isStartingOver;
    private Cube.Cut cut;
    private long cutAt = Now.LONG_AGO;
    private long builtAt = Now.LONG_AGO;
    /** Whether the last frame's refreshes used up its time, or the round's. If they ended a round, top-ups get a frame before the next. */
    private boolean ranOutOfTime;

    /** Whether the last frame was full before it came to the refreshes that are due. The next then begins with those. */
    private boolean wereRefreshesCrowdedOut;

    /** Since when some hub has awaited replies at every top-up, or else the greatest long. */
    private long makesWaySince = Long.MAX_VALUE;

    private long backlogBytes;
    private long tailBytes;
    private long creditBytes = Long.MAX_VALUE;
    private long hubWaitMillis;
    private boolean areHubsLate;

    private boolean hasLoadedAhead;

    /** No frame is built at an earlier cut, since the last leader may have reported up to here. */
    private long leastPosition;

    /** For a schema that does not grow. */
    FrameScheduler(Uplink.Parts parts, Now now) {
        this(parts, parts.layout()::schema, now);
    }

    FrameScheduler(Uplink.Parts parts, Supplier<Schema> presentSchema, Now now) {
        this(
                parts,
                presentSchema,
                feature -> parts.catalog()
                        .catalog()
                        .fleet()
                        .filter(feature::isOnIn)
                        .isPresent(),
                now);
    }

    FrameScheduler(Uplink.Parts parts, Supplier<Schema> presentSchema, Predicate<Feature> isOn, Now now) {
        this.presentSchema = presentSchema;
        this.isOn = isOn;
        this.parts = parts;
        admission = new WindowLoadAdmission(parts.outboxes(), parts.memoryBytes());
        pool = parts.outboxes().newPool();
        encoder = parts.codec().encoder();
        timer = new WorkTimer(parts.clock());
        cut = parts.cube().cut();
        noteLogPosition(cut.position(), now); // A first cut waits for all that the log has told.
    }

    @Override
    public long backlogBytes() {
        return backlogBytes + tailBytes;
    }

    /** Frames tell the hubs of this backlog too. */
    @Override
    public void setTailBytes(long unsent) {
        tailBytes = unsent;
    }

    @Override
    public long sealedBefore() {
        return cut.sealedBefore();
    }

    @Override
    public void demand(SortedMap<Long, List<ViewDemand>> byView, Now now) {
        var next = new ArrayList<ViewReporter>();
        byView.forEach(
                (id, demands) -> next.add(channelFor(id, demands.getFirst().view())));
        Set<ViewReporter> gone = channels.replace(next);
        gone.forEach(channel -> channel.windows().close());
        due.removeIf(gone::contains);
        byView.forEach((id, demands) -> {
            if (!demands.equals(demanded.get(id))) {
                channels.change(id, channel -> channel.demand(demands, cut.sealedBefore()));
            }
        });
        demanded = byView;
        siblings = new SiblingViews(byView);
        due.onWatchChanged();
        List<Early> waiting = earlyOrders.stream()
                .filter(early -> now.since(early.at) < EARLY_MILLIS)
                .toList();
        earlyOrders.clear();
        waiting.forEach(early -> onOrders(early.orders, new Now(early.at, now.wall())));
    }

    private ViewReporter channelFor(long id, View view) {
        return channels.find(id) instanceof ViewReporter kept && kept.reports(view)
                ? kept
                : new ViewReporter(parts.cube(), id, view, presentSchema.get(), pool);
    }

    @Override
    public void onOrders(Orders orders, Now now) {
        List<Ask> early = orders.asks().stream()
                .filter(ask -> channels.find(ask.view()) == null)
                .toList();
        if (!early.isEmpty() && earlyOrders.size() < MOST_EARLY_ORDERS) {
            earlyOrders.add(new Early(new Orders(orders.chain(), orders.seen(), List.of(), early), now.elapsed()));
        }
        for (Steer steer : orders.steers()) {
            channels.change(steer.view(), channel -> channel.onSteer(steer, now));
        }
        orders.details().forEach(detail -> withView(detail.view(), windows -> windows.onDetail(detail, now)));
        orders.asks()
                .forEach(ask ->
                        withView(ask.view(), windows -> windows.onAsk(ask, orders.seen(), cut.sealedBefore(), now)));
    }

    /** Keeps loads going, and memory within its budget. */
    @Override
    public void poll(Consumer<Message> toHubs, Now now) {
        timer.onTurnBegun();
        noteLogPosition(parts.cube().logPosition(), now);
        timer.surveyIfRested(channels.active().size(), () -> pollActiveViews(toHubs, now));
    }

    private void pollActiveViews(Consumer<Message> toHubs, Now now) {
        pool.poll(channels.all(), now);
        admission.poll(channels, now);
        for (ViewReporter channel : channels.active()) {
            long view = channel.id();
            channel.poll(admission.roomOf(channel.windows()), window -> toHubs.accept(new Gone(view, window)), now);
            channel.windows().takeTooCostly(window -> toHubs.accept(new TooCostly(view, window)));
            channel.windows().declineLongAsks(view, toHubs);
        }
        channels.dropIdle(now);
    }

    /** Begins to load the open windows, as soon as the cube has the views. Call it before any frame, until it returns true. */
    boolean loadAhead(Now now) {
        if (!hasLoadedAhead) {
            takeCut(now);
            hasLoadedAhead = !cut.increments().isEmpty();
            if (hasLoadedAhead) {
                channels.changeAll(channel -> channel.loadAhead(cut, now));
            }
        }
        return hasLoadedAhead;
    }

    void reportNothingBefore(long position) {
        leastPosition = position;
        cutAt = Now.LONG_AGO;
    }

    /** Both hubs read every frame, so the one with less room decides. */
    @Override
    public void heed(List<FlowControl> outlooks, Now now) {
        outlooks.stream().mapToLong(FlowControl::pace).min().ifPresent(granted -> pace.set(granted, now));
        outlooks.stream().mapToLong(FlowControl::openPace).min().ifPresent(granted -> openPace.set(granted, now));
        for (FlowControl flowControl : outlooks) {
            flowControl
                    .full()
                    .forEach(full ->
                            withView(full.view(), windows -> windows.outboxes().onFull(full.window())));
        }
    }

    /** If the hubs are late, the windows that have a large backlog leave their small groups to their tails. */
    @Override
    public void heed(FrameCredit credit) {
        creditBytes = credit.bytesLeft();
        hubWaitMillis = credit.waitMillis();
        areHubsLate = credit.mostBacklogBytes() < Long.MAX_VALUE;
        if (areHubsLate) {
            errands().stream()
                    .filter(errand -> errand.bytes() > Math.max(MAKING_WAY_BYTES, credit.mostBacklogBytes()))
                    .forEach(errand -> errand.outbox().onFull());
        }
    }

    /** The next frame is the first of a new chain. The hubs' orders stay, and so do the windows that know what they have sent. */
    @Override
    public void startOver() {
        encoder = parts.codec().encoder();
        isStartingOver = true;
        ranOutOfTime = false;
        due.clear();
        cutAt = Now.LONG_AGO;
        breakSilence();
    }

    /** The next frame is built even if it is empty. */
    @Override
    public void breakSilence() {
        builtAt = Now.LONG_AGO;
    }

    /** The next frame, if there is anything to say. Call it only when the link can take one. */
    @Override
    public Optional<Built> build(long number, long bytesPerSecond, long boldestBytes, Now now) {
        timer.beginFrame();
        if (!due.isEmpty() && timer.takeIsCutOld()) {
            renewCut(now);
        }
        boolean resumes = !due.isEmpty();
        if (!resumes && !ranOutOfTime && isCutWanted(now)) {
            takeCut(now);
            if (cut.position() < leastPosition) {
                cutAt = Now.LONG_AGO;
                return Optional.empty();
            }
            beginRound(bytesPerSecond, now);
            timer.onCutTaken();
        }
        long maxBytes = Math.min(reportBytes(bytesPerSecond), Math.min(boldestBytes, pace.frameBytes()));
        if (isOn.test(Feature.SYMBOL_STREAMS)) {
            encoder.allowSymbolStreams();
        }
        var draft = new FrameDraft(encoder, timer, number, maxBytes, bytesPerSecond);
        List<FirstReport> owed = firstReportsOf(channels.active().stream());
        sendCheap(owed, draft, maxBytes, now);
        answerQuestions(draft, maxBytes, now);
        if (resumes && due.areWatchedDone() && !wereRefreshesCrowdedOut) {
            // What the watched views have left over takes turns with refreshes that need no credit, so it needs none
            // either.
            creditBytes = areHubsLate ? creditBytes : Math.max(creditBytes, maxBytes);
            topUp(owed, draft, maxBytes, false, now);
        } else if (resumes && !ranOutOfTime && !wereRefreshesCrowdedOut) {
            // The hubs have seen the cheap refreshes by now, and what they ask about those does not wait for the
            // costly.
            topUp(owed, draft, maxBytes, true, now);
        }
        boolean hasRefreshed = refreshSome(draft, maxBytes, now);
        ranOutOfTime = hasRefreshed && !(timer.hasFrameTime() && timer.hasRoundTime());
        wereRefreshesCrowdedOut = !hasRefreshed && !due.isEmpty();
        if (hasRefreshed) {
            timer.onRefreshed();
        }
        if (due.isEmpty() && !ranOutOfTime) {
            topUp(owed, draft, maxBytes, false, now);
        }
        // A series that is loading will be reported at this cut, and only a frame tells the hubs how old that is.
        if (draft.isEmpty() && !hasRefreshed && now.since(builtAt) < LONGEST_SILENCE_MILLIS) {
            mergeDeferred();
            timer.onFrameEnded();
            return Optional.empty();
        }
        timer.onFrameEnded();
        builtAt = now.elapsed();
        return Optional.of(new Built(
                encoder.finish(),
                new Progress(
                        cut.position(),
                        cutAgeMillis(now),
                        cut.sealedBefore(),
                        now.wall(),
                        bytesPerSecond / 1_000,
                        backlogBytes() / 1_000,
                        parts.cube().silence().present())));
    }

    @Override
    public void close() {
        channels.all().forEach(channel -> channel.windows().close());
        parts.cube().stopCutting();
    }

    /** Returns whether it refreshed any. A costly refresh does not share a frame with the cheap ones, which would wait for it. */
    private boolean refreshSome(FrameDraft draft, long maxBytes, Now now) {
        boolean hasRefreshed = false;
        while (!due.isEmpty()
                && draft.room() > 0
                && (!hasRefreshed || due.next().wantedBytes() < draft.room())) {
            hasRefreshed = true;
            long bytes =
                    Math.min(Math.min(due.fairBytes(), openPace.frameBytes()), Math.max(draft.room(), maxBytes / 2));
            ViewReporter channel = due.takeNext();
            channel.onHubWait(hubWaitMillis);
            channel.spreadAmong(channels.all().size());
            channel.refresh(cut, cutAt, withinCredit(bytes), draft, now);
            channels.onRefreshed(channel, now);
        }
        return hasRefreshed;
    }

    /**
     * A leader that has lost its followers goes on for some seconds, while its successor may already be saving batches.
     */
    private void noteLogPosition(long position, Now now) {
        logPositions.note(position, now.elapsed() - parts.leadDoubt().millis());
    }

    private long cutAgeMillis(Now now) {
        return Math.min(now.since(logPositions.lastAt(cut.position())), Integer.MAX_VALUE - 1);
    }

    private boolean isCutWanted(Now now) {
        return now.since(cutAt) >= LONGEST_SILENCE_MILLIS
                || (now.since(cutAt) >= CUT_GAP_MILLIS && channels.isAnyDue(now));
    }

    private void takeCut(Now now) {
        cut = parts.cube().cut();
        cutAt = now.elapsed();
        channels.onCut(cut, now);
    }

    /**
     * Otherwise the last views of a slow round would be two rounds stale. A flood's increments are left to the cube, which bounds them.
     */
    private void renewCut(Now now) {
        if (due.all().stream().mapToLong(ViewReporter::pendingBytes).sum() <= parts.memoryBytes() / 8
                && !siblings.areSplitBy(due.all())) {
            takeCut(now);
            due.removeIf(channel -> !channel.isInCut());
            timer.onCutTaken();
        }
    }

    private void beginRound(long bytesPerSecond, Now now) {
        timer.beginRound(cutAgeMillis(now));
        if (isStartingOver) {
            isStartingOver = false;
            channels.changeAll(channel -> channel.startOver(cut, timer::hasMergeTime, now));
        }
        parts.outboxes().enforce(channels.mayHoldMuch());
        due.begin(
                siblings.joining(channels.all(), channel -> channel.isDueWithin(timer.millisBetweenRounds(), now), now),
                2 * bytesPerSecond,
                timer.areRoundsLate());
    }

    private List<FirstReport> firstReportsOf(Stream<ViewReporter> some) {
        return some.flatMap(channel -> channel.firstReport(cut.sealedBefore()).stream())
                .sorted(Comparator.comparing(
                                (FirstReport report) -> !report.channel().isWatched())
                        .thenComparingInt(FirstReport::magnitude))
                .toList();
    }

    /** A view whose refresh is due would be reported twice, so that refresh goes first instead, unless a seal is owed. */
    private void sendCheap(List<FirstReport> owed, FrameDraft draft, long maxBytes, Now now) {
        var toRefresh = new ArrayList<ViewReporter>();
        for (FirstReport report : owed) {
            if (report.isCheap() && report.sealed().isEmpty() && due.all().contains(report.channel())) {
                toRefresh.add(report.channel());
            } else if (report.isCheap() && !wereRefreshesCrowdedOut) {
                send(report, draft, maxBytes, now);
            }
        }
        due.putFirst(toRefresh);
    }

    /** What cannot fit anyway begins with a few groups, so that the other views' answers do not wait for it. */
    private void send(FirstReport report, FrameDraft draft, long maxBytes, Now now) {
        if (draft.room() > 0) {
            report.channel()
                    .topUp(report.sealed(), report.bytes() > maxBytes ? 0 : withinCredit(draft.room()), draft, now);
        }
    }

    /** Somebody waits for a one-time question, so a small one goes ahead of the backlog. Half of the frame stays for the refreshes. */
    private void answerQuestions(FrameDraft draft, long maxBytes, Now now) {
        var questions = new ArrayList<Errand>();
        for (ViewReporter channel : wereRefreshesCrowdedOut ? List.<ViewReporter>of() : channels.active()) {
            channel.windows().follower().questioned().distinct().forEach(window -> {
                if (channel.windows().outboxes().find(window) instanceof WindowOutbox outbox) {
                    questions.add(new Errand(channel, outbox, channel.backlogBytes(outbox), 0));
                }
            });
        }
        questions.removeIf(question -> question.bytes() == 0 || question.bytes() > SMALL_QUESTION_BYTES);
        questions.sort(Comparator.comparingLong(Errand::bytes));
        for (Errand question : questions) {
            long room = draft.room() - maxBytes / 2;
            if (room > 0) {
                pace.spend(question.channel().topUp(List.of(question.outbox()), withinCredit(room), draft, now));
            }
        }
    }

    /** @param owed as they were when the frame began */
    private void topUp(List<FirstReport> owed, FrameDraft draft, long maxBytes, boolean onlySmall, Now now) {
        firstReportsOf(owed.stream().map(FirstReport::channel)).forEach(report -> send(report, draft, maxBytes, now));
        List<Errand> errands = errands();
        backlogBytes = errands.stream().mapToLong(Errand::bytes).sum();
        // Replies that a hub awaits, and the next round of them, would queue behind a long tail.
        boolean makesWay = channels.active().stream().anyMatch(channel -> channel.isAwaited(now));
        makesWaySince = makesWay ? Math.min(makesWaySince, now.elapsed()) : Long.MAX_VALUE;
        boolean isLongTailDue = makesWay && now.since(makesWaySince) > LONGEST_MAKING_WAY_MILLIS;
        for (Errand errand : errands) {
            boolean isOpen = !errand.outbox().isSealed();
            if (!isOpen && errand.outbox().hasManyGroups() && timer.putsOffLongWork()) {
                continue;
            }
            boolean hasRoom = pace.hasRoom() && (!isOpen || openPace.hasRoom());
            boolean isInTheWay = makesWay && errand.urgentBytes() == 0 && errand.bytes() > MAKING_WAY_BYTES;
            if ((errand.urgentBytes() == 0 && !hasRoom) || (isInTheWay && !(isLongTailDue && creditBytes > 0))) {
                continue;
            }
            isLongTailDue &= !isInTheWay;
            long portion = isInTheWay ? Math.min(MAKING_WAY_BYTES, maxBytes / 4) : errand.portion(maxBytes);
            if (creditBytes <= 0 && portion > MAKING_WAY_BYTES) {
                continue;
            }
            if (draft.room() == 0
                    || (!draft.isEmpty() && portion > draft.room())
                    || (onlySmall && portion > maxBytes / 4)) {
                return;
            }
            if (errand.outbox().backlog() > 0) {
                long wanted = portion < errand.bytes() ? portion : draft.room();
                long bytes = makesWay ? Math.min(wanted, MAKING_WAY_BYTES) : wanted;
                bytes = isOpen ? Math.min(bytes, openPace.frameBytes()) : bytes;
                long spent = errand.channel().topUp(List.of(errand.outbox()), withinCredit(bytes), draft, now);
                pace.spend(spent);
                openPace.spend(isOpen ? spent : 0);
            }
            backlogBytes -= errand.bytes() - errand.channel().backlogBytes(errand.outbox());
        }
    }

    /** Begins with the window that is nearest to done. */
    private void mergeDeferred() {
        channels.active().stream()
                .flatMap(channel -> channel.windows().outboxes().all().stream())
                .filter(outbox -> outbox.deferredGroups() > 0)
                .sorted(Comparator.comparingInt(WindowOutbox::deferredGroups))
                .forEach(outbox -> outbox.mergeDeferred(timer::hasFrameTime));
        channels.active().stream()
                .takeWhile(_ -> timer.hasFrameTime())
                .forEach(channel -> channel.windows().outboxes().catchUp(timer::hasFrameTime));
    }

    private long withinCredit(long bytes) {
        return Math.min(bytes, Math.max(UNCREDITED_BYTES, creditBytes));
    }

    private List<Errand> errands() {
        var errands = new ArrayList<Errand>();
        for (ViewReporter channel : channels.active()) {
            for (WindowOutbox outbox : channel.windows().outboxes().all()) {
                long bytes = channel.backlogBytes(outbox);
                if (bytes > 0) {
                    errands.add(new Errand(channel, outbox, bytes, channel.urgentBytes(outbox)));
                }
            }
        }
        errands.sort(Comparator.comparingLong(Errand::rank));
        return errands;
    }

    /**
     * The largest report. It takes a sixth of a second on a good link, whose rate may drop tenfold, and up to half a
     * second on one that has dropped.
     */
    private static long reportBytes(long bytesPerSecond) {
        return Math.clamp(bytesPerSecond / 6, Math.min(100_000, bytesPerSecond / 2), 500_000);
    }

    private void withView(long view, Consumer<WindowAskHandler> action) {
        channels.change(view, channel -> action.accept(channel.windows()));
    }
}
