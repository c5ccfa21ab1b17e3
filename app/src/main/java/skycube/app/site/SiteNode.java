package skycube.app.site;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;
import skycube.app.FormatVersionGuard;
import skycube.app.Halt;
import skycube.app.NodeSetup;
import skycube.app.SpillGcTrigger;
import skycube.app.SystemClock;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.PageRequest;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.app.http.Routes;
import skycube.app.http.Routes.Access;
import skycube.app.link.LinkLoop;
import skycube.app.link.TlsDialer;
import skycube.app.link.TunnelDialer;
import skycube.app.link.TunnelServer;
import skycube.app.security.Tls;
import skycube.app.topology.Topology;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.SpillFiles;
import skycube.duckdb.DuckDbPool;
import skycube.site.DiskSpaceBudget;
import skycube.site.Retention;
import skycube.site.SiteLog;
import skycube.site.SiteSchema;
import skycube.site.ingest.BinaryBodyMaker;
import skycube.site.ingest.FleetStandingCheck;
import skycube.site.ingest.IngestService;
import skycube.site.ingest.ServicePeriodCheck;
import skycube.site.log.ForeignLogException;
import skycube.site.log.LogConfig;
import skycube.site.log.OutdatedBatchRule;
import skycube.site.log.PeerSchemas;
import skycube.site.log.ReplicatedLog;
import skycube.site.log.port.NodeInfoExchange;
import skycube.site.log.port.NodeTls;
import skycube.site.log.state.SiteSettings;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.site.views.CubeSettings;
import skycube.site.views.FolderPaneStore;
import skycube.site.views.SiteCube;
import skycube.wire.Connection;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.FrameCodec;
import skycube.wire.LinkCongestionController;
import skycube.wire.NodeInfoEndpoint;

/**
 * A running site node. Its data folder holds {@code log} (the only truth), {@code panes} (totals, which can be computed
 * again or copied from the other nodes) and {@code spill} (tables too large for the heap, as files already deleted).
 */
final class SiteNode {
    /** Of the heap, the cube takes a quarter, requests a quarter, and the uplink and cursors an eighth each. */
    private static final Logger LOG = LoggerFactory.getLogger(SiteNode.class);

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private static final Duration PAUSE = Duration.ofMillis(50);
    /** While the log has no news, what the uplink has learnt waits this much longer. */
    private static final Duration QUIET_PAUSE = Duration.ofMillis(350);

    private interface Turn {
        void take() throws InterruptedException;
    }

    private final NodeSetup node;
    private final Map<String, String> urlsByNode = new HashMap<>();
    /** The one with which the log began. */
    private final Schema firstSchema;

    private final SiteSchema schema;
    private final AddedFieldsWait addedFields;
    private final LinkLoop loop = new LinkLoop();
    /** The cube must exist before the log, but needs its records, possibly before {@code open} has returned. */
    private final CompletableFuture<ReplicatedLog> opened = new CompletableFuture<>();

    private final ExpressionOwners expressionOwners =
            new ExpressionOwners(() -> opened.join().catalog());
    private final SiteCube cube;
    private final AppliedPositionTracker appliedPosition;
    private final ReplicatedLog log;
    private final CompiledCatalog catalog;
    private final Uplink uplink;
    private final ServicePeriodCheck service;
    private final IngestService ingest;
    private final AnswerPages pages;
    /** Until the uplink exists, nothing may expire. */
    private volatile LongSupplier hubsNeedFrom = () -> 0;

    SiteNode(NodeSetup node, FoundingSchemaFinder.Finding schemas) throws IOException {
        this.node = node;
        firstSchema = schemas.founding().schema();
        schema = new SiteSchema(firstSchema, () -> opened.join().catalog());
        addedFields = new AddedFieldsWait(
                schemas.atHub(), () -> opened.join().catalog().fleet().map(Fleet::schema), SystemClock::elapsed);
        node.site()
                .nodes()
                .forEach(each -> urlsByNode.put(
                        each.name(), node.topology().url(each.http()).toString()));
        var disk = new DiskSpaceBudget(node.data().path());
        SpillFiles spill = SpillGcTrigger.start(node.data().path(), disk::bytesForSpill);
        cube = new SiteCube(cubeParts(spill, disk));
        cube.waitWith(millis -> new CompletableFuture<>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS));
        cube.evaluateWith(
                new DuckDbExpressionEvaluator(new DuckDbPool(DuckDbExpressionEvaluator.LIMITS), expressionOwners));
        cube.scanForQuestionsOn(LowPriorityThreads.newPool("question-"));
        cube.followSchema(schema);
        cube.followFleet(() -> opened.join().catalog().fleet());
        cube.announceLoadsWith(loop::wake);
        appliedPosition = new AppliedPositionTracker(cube);
        log = ReplicatedLog.open(logConfig());
        cube.rollUpBy(() -> log.settings().rollUp());
        opened.complete(log);
        log.serveScansWith(cube.scanServer());
        cube.shareScansWith(log::followers);
        catalog = new CompiledCatalog(log, schemas.founding(), place(), cube::keepFor);
        // A fleet that this log's schema does not fit is forged, and says nothing about where the site stands.
        var standing = new FleetStandingCheck(
                node.site().name(),
                node.site().layout().since() != Long.MIN_VALUE
                        || node.credentials().isOfAddedSite(),
                log::hubCheckResults,
                () -> log.catalog()
                        .fleet()
                        .filter(fleet -> fleet.conflictWith(firstSchema).isEmpty()),
                log::proposedRetirements,
                log::append);
        service = new ServicePeriodCheck(firstSchema, this::member, log::sealedBefore, standing::append);
        log.holdSealsWhile(standing::mayBePostponed);
        log.refuseBatchesBy(new OutdatedBatchRule(schema, service));
        TlsDialer dialer = node.dialer(loop);
        log.serveTunnelsWith(new TunnelServer(dialer)::serve);
        Uplink.Parts uplinkParts =
                uplinkParts(dialer, new OutboxBudget(HEAP_BYTES, spill::capacityBytes, HEAP_BYTES / 3));
        uplink = new Uplink(uplinkParts);
        hubsNeedFrom = uplink::neededFrom;
        cube.retainTotalsWhile(uplink::knowsAllQueries);
        ingest = new IngestService(
                schema, () -> log.time().rejectingFrom(service.endOfService()), service::append, HEAP_BYTES / 4);
        pages = AnswerPages.start(schema, HEAP_BYTES / 8, folder("cursors"));
        loop.start(withNodeDirectory(uplink));
        FormatVersionGuard.start(
                node.data(),
                new ConfirmedFormat(log::catalog, node.credentials().catalogKeys()));
        repeat("roll-up", Duration.ofSeconds(1), cube::retryRollUp);
        repeat("panes", Duration.ofSeconds(1), () -> {
            if (disk.isFull()) {
                cube.expireRetainedTotals(log.retainedAtPeersFrom());
            }
            cube.freeDisk(disk.bytesToFree());
        });
        repeat("rehearsal", Duration.ofMillis(500), rehearser(uplinkParts)::poll);
        var takeovers = new TakeoverRehearsalSchedule(TakeoverRehearsalSchedule::busyShareOfCores, new SecureRandom());
        repeat(
                "takeover",
                Duration.ofSeconds(1),
                () -> uplink.setRehearsing(
                        takeovers.isDue(cube.isFollowing() ? catalog.demands().size() : 0, cube.logPosition())));
        var earlyRecords = new EarlyRecordsReporter(span -> log.records().slices(span), LOG::error);
        repeat("early-records", Duration.ofSeconds(10), () -> earlyRecords.check(member().since()));
        repeat("leader", PAUSE, () -> cube.follow(log.leadersPanes()));
        repeat("catalog", PAUSE, () -> {
            catalog.refresh();
            log.note(uplink.checksOfLog(log.hubCheckResults(), log.figures().sealedBefore()));
            log.onStartFollowed(uplink.followedStart());

            if (!catalog.isBehind() && log.health().role() != SiteLog.Role.NOT_SERVING) {
                log.awaitChange(QUIET_PAUSE);
            }
        });
    }

    static Path logFolder(NodeSetup node) {
        return node.data().path().resolve("log");
    }

    /** Finishes the batches in hand, so that no producer is left in doubt when the process ends. */
    void drain() {
        log.drain();
    }

    Routes routes() {
        var records = new RecordsApi(
                this::member,
                ingest,
                log.attempts(),
                this::awaitServing,
                this::adviseProducer,
                log::expect,
                new LaggingSenderSealHold(log::expect));
        var barrier = new ReadBarrier(log, appliedPosition);
        var export = new ExportApi(this::member, schema, log.records(), log::possibleLosses, barrier);
        var sql = new SqlApi(
                schema,
                this::member,
                log::hubCheckResults,
                log::possibleLosses,
                log::catalog,
                cube,
                barrier,
                pages,
                expressionOwners,
                node.site().latenessMillis());
        var leases = new LeasesApi(node.site().name(), log, service, barrier);
        return new Routes()
                .auditedBy(node.openAudit())
                .health(this::health)
                .metrics(node, new SiteMetrics(log, cube, ingest, loop, uplink)::report)
                .add("POST", "/v1/records", Access.INGEST, records::save, "format", "map")
                .add("POST", "/v1/logs", Access.INGEST, new OtlpApi(records)::save, "format", "map")
                .withErrorForm("/v1/logs", OtlpApi::statusOf)
                .add("PUT", "/v1/leases/{name}", Access.INGEST, leases::renew)
                .add("DELETE", "/v1/leases/{name}", Access.INGEST_OR_OPERATOR, leases::end)
                .add("GET", "/v1/leases", Access.OPERATOR, leases::list)
                .add("GET", "/v1/records", Access.SCOPED, export::export, "from", "to")
                .add("POST", "/v1/sql", Access.SCOPED_QUESTION, sql::answer, PageRequest.parametersAnd("cursor"))
                .add("GET", "/v1/rejected", Access.OPERATOR, records::listRejected);
    }

    private NodeInfoEndpoint withNodeDirectory(Uplink endpoint) {
        NodeInfoExchange nodes = log.exchangeNodeInfo(node::info);
        repeat(
                "node-info",
                Duration.ofSeconds(2),
                () -> nodes.refresh(log.leadingTerm().isPresent()));
        return new NodeInfoEndpoint(endpoint, nodes::known, _ -> true);
    }

    private FleetSite member() {
        return catalog.site(node.site().layout());
    }

    private WarmUpScheduler rehearser(Uplink.Parts uplinkParts) {
        return new WarmUpScheduler(
                appliedPosition::awaitsFirstBatch,
                () -> catalog.leadingTerm().isPresent() ? catalog.demands() : List.of(),
                demands -> new ReportWarmUp(uplinkParts, demands).run(appliedPosition::awaitsFirstBatch));
    }

    private static void repeat(String name, Duration pause, Turn turn) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (true) {
                    turn.take();
                    Thread.sleep(pause);
                }
            } catch (InterruptedException e) {
                throw new IllegalStateException("nothing may stop the thread " + name, e);
            }
        });
    }

    private void awaitServing() {
        var _ = roleOf(log.awaitLeader());
    }

    /** @throws Problem if the node cannot serve */
    private String roleOf(SiteLog.Health health) {
        if (health.role() == SiteLog.Role.NOT_SERVING) {
            throw new Problem(503, health.detail() + "; try another node of the site");
        } else if (!addedFields.isOver()) {
            throw new Problem(503, "waiting for a hub to send the columns that were added to the cluster");
        }
        return health.role() == SiteLog.Role.LEADER ? "leader" : "follower";
    }

    /** A producer spares the site the forwarding of its batches if it sends to the leader, and the parsing if it knows the schema. */
    private void adviseProducer(HttpCall call) {
        if (call.header("Skycube-Wants-Schema") != null) {
            call.replyHeader("Skycube-Schema", BinaryBodyMaker.offerOf(schema.get()));
        }
        log.leader().map(urlsByNode::get).ifPresent(url -> call.replyHeader("Skycube-Leader", url));
    }

    /** Operators replace the next disk once this succeeds, so it also waits for the roll-up. Saving records does not. */
    private String health() {
        String role = roleOf(log.health());
        cube.rollUpObstacle().or(log::whyDrained).ifPresent(obstacle -> {
            throw new Problem(503, obstacle);
        });
        return role;
    }

    private SiteCube.Parts cubeParts(SpillFiles spill, DiskSpaceBudget disk) throws IOException {
        File checkpoint = LogConfig.checkpointFileIn(logFolder(node)).toFile();
        return new SiteCube.Parts(
                firstSchema,
                place(),
                () -> opened.join().records(),
                () -> opened.join().peersRollUps(),
                new FolderPaneStore(folder("panes"), () -> disk.bytesForPanes(checkpoint.length())),
                Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("cube-", 1).daemon().factory()),
                CubeSettings.defaults().withSpill(spill::mapIfRoomy),
                SystemClock::elapsed);
    }

    private LogConfig logConfig() {
        Tls tls = node.logTls();
        Topology.Retention retention = node.topology().retention();
        return new LogConfig(
                node.name(),
                node.site().nodes().stream().map(SiteNode::logMember).toList(),
                logFolder(node),
                firstSchema,
                tls.keys(),
                tls.trust(),
                SiteSettings.of(
                                new Retention(
                                        retention.recordsMillis(), retention.minutesMillis(), retention.hoursMillis()),
                                node.site().latenessMillis())
                        .withProducerWait(node.site().producerWaitMillis())
                        .with(node.topology().rollUp(firstSchema, node.isFromFirstRelease())),
                () -> hubsNeedFrom.getAsLong(),
                cube::rolledUpBefore,
                cube::retainedBefore,
                appliedPosition,
                cube,
                cube,
                SiteNode::halt);
    }

    private static void halt(Throwable cause) {
        if (cause instanceof ForeignLogException) {
            Halt.with(new CommandFailure(String.valueOf(cause.getMessage())));
        }
        Halt.because(cause);
    }

    static PeerSchemas peerSchemas(NodeSetup node) {
        List<LogConfig.Member> members =
                node.site().nodes().stream().map(SiteNode::logMember).toList();
        LogConfig.Member self = members.stream()
                .filter(member -> member.name().equals(node.name()))
                .findAny()
                .orElseThrow();
        Tls tls = node.logTls();
        return new PeerSchemas(self, members, new NodeTls(tls.keys(), tls.trust()));
    }

    private static LogConfig.Member logMember(Topology.SiteNode peer) {
        return new LogConfig.Member(peer.name(), peer.log().host(), peer.log().port());
    }

    private Uplink.Parts uplinkParts(TlsDialer dialer, OutboxBudget outboxes) {
        return new Uplink.Parts(
                node.topology().layout().withSchema(firstSchema),
                node.site().layout(),
                cube,
                catalog,
                catalog::demands,
                catalog::leadingTerm,
                log::history,
                dialer,
                tunnelDialers(),
                FrameCodec.STANDARD,
                new LinkCongestionController(),
                new SecureRandom(),
                HEAP_BYTES / 8,
                outboxes,
                SystemClock::elapsed,
                log::leadDoubtMillis);
    }

    private SortedMap<String, Connection.Dialer> tunnelDialers() {
        var dialers = new TreeMap<String, Connection.Dialer>();
        log.tunnelsToPeers().forEach((peer, tunnels) -> dialers.put(peer, new TunnelDialer(loop, peer, tunnels)));
        return dialers;
    }

    private SiteLocation place() {
        return node.site().layout().place();
    }

    private Path folder(String name) {
        return node.data().path().resolve(name);
    }
}
