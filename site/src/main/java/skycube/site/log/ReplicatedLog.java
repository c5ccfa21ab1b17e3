package skycube.site.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.FileOperations;
import skycube.site.CommittedRecords;
import skycube.site.Lease;
import skycube.site.LeaseRequest;
import skycube.site.PaneCopySource;
import skycube.site.RollUpCopySource;
import skycube.site.ScanPeer;
import skycube.site.SiteLog;
import skycube.site.SiteTime;
import skycube.site.ingest.UnsequencedRequestOutcomes;
import skycube.site.log.port.NodeInfoExchange;
import skycube.site.log.port.Tunnel;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.state.Command;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.LeaseSummary;
import skycube.site.log.state.PossibleLosses;
import skycube.site.log.state.SiteSettings;
import skycube.wire.Catalog;
import skycube.wire.Feature;
import skycube.wire.LogHistory;
import skycube.wire.NodeInfo;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** One node's part in its site's log, on Apache Ratis. {@code docs/site-log.md} tells how it works and fails. */
public final class ReplicatedLog implements SiteLog {

    /**
     * @param waitingBytes of batches on their way into the log
     * @param mendedSegments copied from peers since the process began
     */
    public record Figures(
            long position,
            long sealedBefore,
            long recordBytes,
            long waitingBytes,
            int reachablePeers,
            int suspectSegments,
            long mendedSegments) {}

    private final LogComponents parts;
    private final DiskHealthTracker diskHealth;
    private final CommandRouter commands;
    private final LeaderChangeRetrier retrier;
    private final RequestDrainer drainer;
    private final PeerService service;
    private final BackgroundLoops loops;
    private volatile ScanPeer scanServer =
            _ -> CompletableFuture.failedFuture(new IOException("this node is starting"));
    private volatile Consumer<Tunnel> tunnelServer = tunnel -> tunnel.close("that node is starting");

    private ReplicatedLog(LogConfig config, LogEnvironment environment) {
        parts = new LogComponents(config, environment, this::serve, tunnel -> tunnelServer.accept(tunnel));
        diskHealth = new DiskHealthTracker(parts);
        commands = new CommandRouter(parts, diskHealth);
        retrier = new LeaderChangeRetrier(() -> environment.now().elapsed());
        drainer = new RequestDrainer(parts.arrivals, commands);
        service = new PeerService(
                parts,
                diskHealth,
                commands,
                SchemaFieldsCheck.digest(config.schema()),
                request -> scanServer.scan(request));
        loops = new BackgroundLoops(parts.supervisor::onFailure);
    }

    /**
     * Returns at once. The node then finds its peers and catches up, as {@link #health} tells.
     *
     * @throws skycube.wire.TopologyRefusedException if the folder holds a log of other fields or nodes than the topology's
     */
    public static ReplicatedLog open(LogConfig config) {
        try {
            FileOperations.makeFolder(config.folder());
            SchemaFieldsCheck.claim(config.folder(), config.schema());
            new MemberNamesFile(config.folder(), config.members()).claim();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return open(config, LogEnvironment.real(config.folder()));
    }

    static ReplicatedLog open(LogConfig config, LogEnvironment environment) {
        // The codec unpacks a native library on first use, which a disk that has filled up since would fail for good.
        BatchCodec.encode(new BatchBuilder(config.schema()).build());
        var log = new ReplicatedLog(config, environment);
        log.startLoops();
        return log;
    }

    /** Whether a node has ever taken part in a log on that folder. */
    public static boolean existsIn(Path folder) throws IOException {
        return Files.isDirectory(folder) && FixedSettingFile.holdsLog(folder);
    }

    @Override
    public Expected expect() {
        return parts.arrivals.expect(parts.environment.now());
    }

    @Override
    public CompletableFuture<Outcome> append(Submission submission) {
        return retrier.submitUntilLed(
                        () -> commands.submit(
                                () -> new Command.Save(submission, BatchCodec.encode(submission.batch()))),
                        submission.sender() != null)
                .thenCompose(retrier::pauseIfOutdated);
    }

    /** While this node leads, such a batch gets {@link Refusal#OUTDATED}, whichever node has parsed it. */
    public void refuseBatchesBy(OutdatedBatchGuard.Rule rule) {
        parts.batchGuard.judgeBy(rule);
    }

    /** For a time in which batches are refused before they reach the log. A new log still gets its first seal, which the hubs need. */
    public void holdSealsWhile(BooleanSupplier isRefusing) {
        parts.isRefusingBatches = isRefusing;
    }

    /** As {@link #health}, but during an election it first waits a few seconds for its end. */
    public Health awaitLeader() {
        return retrier.awaitLeader(this::health);
    }

    /** Stops serving, and returns once the batches in hand have their replies, or after a few seconds. End the process then. */
    public void drain() {
        drainer.drain();
    }

    /** As {@link #append}, but a request that succeeds gets a {@link LeaseReceipt}. */
    public CompletableFuture<Outcome> changeLease(LeaseRequest request) {
        return commands.submit(() -> new Command.ChangeLease(request));
    }

    /** The producers' leases, as far as this node has applied the log. */
    public List<Lease> leases() {
        return parts.replica.leases();
    }

    /** Sums up the leases without copying them. */
    public LeaseSummary leaseSummary() {
        return parts.replica.leaseSummary();
    }

    /** Tells which of this site's requests have ended without a 200. */
    public UnsequencedRequestOutcomes attempts() {
        return parts.attempts;
    }

    @Override
    public void remember(List<SignedEntry> entries) {
        commands.remember(entries);
    }

    @Override
    public CompletableFuture<VoteReply> vote(VoteRequest request) {
        return commands.vote(request).thenApply(reply -> parts.clock.withOwnTime(reply, parts.environment.now()));
    }

    @Override
    public void forget(List<Long> digests) {
        commands.forget(digests);
    }

    /** Like {@link #remember}, but only a leader is heard. Success shows in {@link #hubCheckResults}. */
    public void note(HubCheckResults hubChecks) {
        commands.note(hubChecks);
    }

    /** See {@link OldFormatRestoreGuard#onStartFollowed}. */
    public void onStartFollowed(long epoch) {
        parts.restoreGuard.onStartFollowed(epoch);
    }

    @Override
    public SealDigest newestMark() {
        return parts.replica.newestMark();
    }

    /** Read it before {@link #catalog}, which then has all that it speaks of. */
    public HubCheckResults hubCheckResults() {
        return parts.replica.summary().hubCheckResults();
    }

    /** Says until when the site is drained, while it is. */
    public Optional<String> whyDrained() {
        Replica.Summary applied = parts.replica.summary();
        return applied.hubCheckResults().drain().describe(applied.sealedBefore());
    }

    /** As of what this node has applied. */
    public PossibleLosses possibleLosses() {
        Replica.Summary applied = parts.replica.summary();
        return new PossibleLosses(applied.hubCheckResults(), applied.history(), applied.catalog());
    }

    /** Retained totals before this time have expired at another node. This one may not have applied that yet. */
    public long retainedAtPeersFrom() {
        return parts.peers.retainedFrom();
    }

    /** By site, the earliest {@code until} that the successor of the catalog's fleet may have. */
    public Map<String, Long> proposedRetirements() {
        return parts.replica.summary().proposedRetirements();
    }

    @Override
    public Catalog catalog() {
        return parts.replica.summary().catalog();
    }

    @Override
    public Health health() {
        return drainer.isDraining() ? RequestDrainer.STOPPING : parts.recovery.health();
    }

    @Override
    public OptionalLong leadingTerm() {
        return parts.leadingTerm();
    }

    @Override
    public long leadDoubtMillis() {
        return parts.supervisor.raft().map(RunningRatisServer::leadDoubtMillis).orElse((long) Integer.MAX_VALUE);
    }

    @Override
    public LogHistory history() {
        return parts.replica.summary().history();
    }

    /** The time before which all is sealed, as far as this node has applied the log. It is cheap to call. */
    public long sealedBefore() {
        return parts.replica.summary().sealedBefore();
    }

    /** Waits until the catalog, the fleet's news, the epoch or the sealed time has changed since the last call. Only one thread may call it. */
    public void awaitChange(Duration patience) throws InterruptedException {
        parts.replica.awaitChange(patience);
    }

    /** How many producers' names the site remembers. Cheap. */
    public int producerCount() {
        return parts.replica.producerCount();
    }

    @Override
    public long clockMillis() {
        return parts.siteNow().wall();
    }

    /** {@link #clockMillis}, with how wrong it may be. Cheap. */
    public SiteTime time() {
        return parts.clock
                .time(parts.environment.now())
                .rejectingBefore(hubCheckResults().copyCheck().rejectsBefore());
    }

    @Override
    public CommittedRecords records() {
        return parts.store;
    }

    /** The node that leads, as far as this one knows. Cheap. */
    public Optional<String> leader() {
        return parts.supervisor.raft().flatMap(RunningRatisServer::leader);
    }

    /** The leader's pane files. Present while another node leads and this one has caught up with it. */
    public Optional<PaneCopySource> leadersPanes() {
        return parts.recovery
                .caughtUp()
                .filter(raft -> !raft.hasLeaderHungUp())
                .flatMap(parts.recovery::leader)
                .map(PaneCopySource.class::cast);
    }

    /** Whether the node has caught up, so that it may lack nothing but a leader. */
    public boolean hasCaughtUp() {
        return parts.recovery.caughtUp().isPresent();
    }

    /** A position that covers every receipt so far. It is empty if two nodes agree on no leader within a second. */
    public OptionalLong readIndex() {
        return ReadIndex.from(Stream.concat(
                                Stream.of(service.readIndexReport()),
                                parts.peers.reachable().stream().map(PeerNode::readIndexReport))
                        .toList())
                .join();
    }

    /** The other two nodes' copies of the long-term roll-up. */
    public List<RollUpCopySource> peersRollUps() {
        return List.copyOf(parts.peers.all());
    }

    /** The other nodes that are in reach and do not lead, once the fleet lets them scan. */
    public List<ScanPeer> followers() {
        if (catalog().fleet().filter(Feature.SHARED_SCANS::isOnIn).isEmpty()) {
            return List.of();
        }
        return List.copyOf(parts.peers.all().stream()
                .filter(peer -> peer.status().filter(status -> !status.leads()).isPresent())
                .toList());
    }

    public void serveScansWith(ScanPeer server) {
        scanServer = server;
    }

    /** By the name of each other node, what opens a tunnel to it. */
    public SortedMap<String, Supplier<Tunnel>> tunnelsToPeers() {
        var tunnels = new TreeMap<String, Supplier<Tunnel>>();
        parts.peers.all().forEach(peer -> tunnels.put(peer.name(), peer::openTunnel));
        return tunnels;
    }

    /** @param server it gets each tunnel that another node opens to this one, and must not block */
    public void serveTunnelsWith(Consumer<Tunnel> server) {
        tunnelServer = server;
    }

    /** Call it only once. */
    public NodeInfoExchange exchangeNodeInfo(Supplier<NodeInfo> own) {
        return new NodeInfoExchange(
                parts.port, parts.peers.all().stream().map(PeerNode::dialer).toList(), own);
    }

    /** The settings in force, as far as this node has applied the log. */
    public SiteSettings settings() {
        return parts.replica.summary().settings();
    }

    public Figures figures() {
        Replica.Summary summary = parts.replica.summary();
        return new Figures(
                summary.position(),
                summary.sealedBefore(),
                parts.store.bytes(),
                commands.waitingBytes(),
                parts.peers.reachable().size(),
                parts.segments.unverifiedCount(),
                parts.segmentRepairer.mended());
    }

    @Override
    public void close() {
        try (parts.memoryMark;
                parts.attempts;
                parts.port) {
            loops.stop();
            parts.peers.all().forEach(PeerNode::close);
            parts.supervisor.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void startLoops() {
        var upkeep = new FolderUpkeep(parts, diskHealth, commands);
        Duration tick = LogComponents.TICK;
        loops.start("log-recovery", tick, upkeep::recover);
        loops.start("log-ticker", tick, new SealTicker(parts, diskHealth, commands)::tick);
        loops.start("log-proposer", Duration.ZERO, parts.proposer::turn);
        loops.start("log-checkpoints", Duration.ZERO, upkeep::tendFiles);
        loops.start("log-deadlines", tick.multipliedBy(2), parts.deadlines::enforce);
        loops.start("log-receipts", tick.dividedBy(2), commands::releaseReceipts);
        loops.start("log-disk-watch", SlowDiskDetector.INTERVAL, diskHealth::watchDisk);
        loops.start("log-mender", Duration.ZERO, upkeep::mend);
        loops.start("log-sorter", Duration.ZERO, upkeep::sortSegments);
    }

    private CompletableFuture<byte[]> serve(PeerCall call, byte[] request) throws IOException {
        return service.serve(call, request);
    }
}
