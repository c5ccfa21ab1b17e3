package skycube.lab.trials;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.cube.ViewDemand;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryCost;
import skycube.hub.model.QueryRequest;
import skycube.lab.audit.Findings;
import skycube.lab.light.PlaybackCube;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.lab.traffic.Query;
import skycube.site.CatalogAndVoteLog;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.FrameCodec;
import skycube.wire.QueryOptions;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** Runs one {@link Setup} until all its windows are final. */
final class Trial implements TestHooks {
    private static final long HUB_MEMORY_BYTES = 1 << 30;
    private static final long UPLINK_MEMORY_BYTES = 256 << 20;
    private static final long BACKFILL_MILLIS = 20 * 60_000;

    private final Setup setup;
    private final Findings findings;
    private final UnaryOperator<FrameCodec> firstSitesCodec;
    private final Map<String, Plan> plans = new HashMap<>();

    private final LinkBytesBreakdown account;
    private final World world;
    private final VirtualTimeScheduler timeline;
    private final AnswerWatcher watch;
    private final PlayedLogHistories histories = new PlayedLogHistories(this::now);

    /** By the hub's name, the life of it at which the streams are open. */
    private final Map<String, Hub> followed = new HashMap<>();

    private final Map<String, Hub> followedLate = new HashMap<>();

    /** By hub, what it had metered when the traffic ended. */
    private final List<List<QueryCost>> metered = new ArrayList<>();

    private double lastMinuteKilobytes;

    Trial(Setup setup, Findings findings) {
        this(setup, findings, UnaryOperator.identity(), false);
    }

    Trial(Setup setup, Findings findings, UnaryOperator<FrameCodec> firstSitesCodec, boolean keepsAccount) {
        account = new LinkBytesBreakdown(
                setup.layout().sites().getFirst().name(), setup.layout().hubs(), setup.measured(), this::now);
        this.firstSitesCodec = keepsAccount ? codec -> account.metering(firstSitesCodec.apply(codec)) : firstSitesCodec;
        this.setup = setup;
        this.findings = findings;
        world = new World(setup.layout(), HUB_MEMORY_BYTES, new SplittableRandom(setup.seed()), this);
        timeline = world.timeline();
        watch = new AnswerWatcher(setup, timeline, findings);
        if (keepsAccount) {
            world.network().addTap(account);
        }
    }

    /** Names each view after the first of its queries. */
    String describeAccount() {
        return account.describe(view -> setup.queries().stream()
                .filter(query -> plan(query).view().id() == view)
                .map(Query::name)
                .findFirst()
                .orElse(Long.toHexString(view)));
    }

    /** How many of the streamed answers were not exact. */
    long degradedAnswers() {
        return watch.degradedAnswers();
    }

    Map<Span, Answer> finalsOfPart(String name) {
        return watch.finalsOfPart(name);
    }

    /** What the hub with that number has charged the query for each site, in the last minute of the traffic. */
    double meteredKilobytes(int hub, String query) {
        return metered.get(hub).stream()
                        .filter(cost -> cost.name().equals(query))
                        .mapToLong(QueryCost::linkBytes)
                        .sum()
                / 1e3
                / setup.layout().sites().size();
    }

    /** What a site's link has carried in that minute, both ways. */
    double lastMinuteKilobytes() {
        return lastMinuteKilobytes;
    }

    private long now() {
        return timeline.now();
    }

    TrialMetricsCollector run() {
        setup.prepare(this::plan);
        var weather = new TrialFaults(world, setup);
        timeline.runFor(Setup.START - 8_000 - timeline.now());
        register(world.hubs().getFirst());
        timeline.runFor(8_000);
        var score = new TrialMetricsCollector(setup, world, watch, weather);
        while (watch.unfinished().isPresent()
                && timeline.now() < setup.traffic().end() + BACKFILL_MILLIS) {
            world.hubs().forEach(this::follow);
            score.runSecond();
            if (now() == setup.traffic().end()) {
                world.hubs()
                        .forEach(hub ->
                                metered.add(hub.serving().map(Hub::queryCosts).orElse(List.of())));
                lastMinuteKilobytes = score.lastMinuteKilobytes();
            }
        }
        watch.unfinished().ifPresent(reading -> findings.violation("never final", setup.name() + ": " + reading));
        return score;
    }

    /** Puts a light cube under the uplink. The simulated log still holds the catalog and elects the leader. */
    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        PlaybackCube cube = setup.cube(parts.site(), task -> timeline.after(10, task), timeline::now);
        Supplier<List<ViewDemand>> demands =
                () -> parts.demands().get().stream().map(setup.design()::demand).toList();
        return new Uplink.Parts(
                parts.layout(),
                parts.site(),
                cube,
                new Keeper(parts.catalog(), cube, demands),
                demands,
                parts.leadingTerm(),
                () -> histories.of(parts.history().get()),
                parts.dialer(),
                parts.tunnels(),
                parts.site().equals(setup.layout().sites().getFirst())
                        ? firstSitesCodec.apply(parts.codec())
                        : parts.codec(),
                setup.design().control(timeline::now),
                parts.random(),
                UPLINK_MEMORY_BYTES,
                OutboxBudget.UNLIMITED,
                Uplink.WORK_TAKES_NO_TIME);
    }

    private Plan plan(Query query) {
        return plans.computeIfAbsent(
                query.sql(), sql -> Plan.compile(setup.layout().schema(), sql));
    }

    static QueryRequest requestFor(Query query) {
        return new QueryRequest(
                        query.name(),
                        query.sql(),
                        1_000L * query.windowSeconds(),
                        1_000L * query.slideSeconds(),
                        1_000L * query.refreshSeconds(),
                        query.isBounded(),
                        OptionalLong.empty(),
                        "trial")
                .withOptions(new QueryOptions(query.isOnDemand(), OptionalLong.empty()));
    }

    private void register(SimulatedHub at) {
        for (Query query : setup.queries()) {
            var _ = at.serving()
                    .orElseThrow()
                    .register(requestFor(query), at.machine().now());
        }
    }

    /** The queries that nobody reads are followed once the traffic has ended, so that their finals are checked too. */
    private void follow(SimulatedHub at) {
        int read = Math.min(setup.read(), setup.queries().size());
        follow(at, setup.queries().subList(0, read), followed);
        if (now() >= setup.traffic().end()) {
            follow(at, setup.queries().subList(read, setup.queries().size()), followedLate);
        }
    }

    /** Opens the streams at a hub that has started anew. */
    private void follow(SimulatedHub at, List<Query> queries, Map<String, Hub> opened) {
        at.serving().filter(hub -> opened.put(at.name(), hub) != hub).ifPresent(hub -> {
            for (Query query : queries) {
                if (!hub.follow(
                        query.name(),
                        OptionalLong.of(Setup.START),
                        null,
                        watch.follower(at, query, plan(query)),
                        at.machine().now())) {
                    findings.violation("catalog", at.name() + " lacks " + query.name());
                }
            }
        });
    }

    private static final class Keeper implements CatalogAndVoteLog {
        private final CatalogAndVoteLog log;
        private final PlaybackCube cube;
        private final Supplier<List<ViewDemand>> demands;
        private Catalog kept = Catalog.EMPTY;

        Keeper(CatalogAndVoteLog log, PlaybackCube cube, Supplier<List<ViewDemand>> demands) {
            this.log = log;
            this.cube = cube;
            this.demands = demands;
        }

        @Override
        public Catalog catalog() {
            if (kept != log.catalog()) {
                kept = log.catalog();
                cube.keep(demands.get().stream().map(ViewDemand::view).collect(Collectors.toSet()));
            }
            return kept;
        }

        @Override
        public void remember(List<SignedEntry> entries) {
            log.remember(entries);
        }

        @Override
        public CompletableFuture<VoteReply> vote(VoteRequest request) {
            return log.vote(request);
        }

        @Override
        public SealDigest newestMark() {
            return log.newestMark();
        }

        @Override
        public void forget(List<Long> digests) {
            log.forget(digests);
        }
    }
}
