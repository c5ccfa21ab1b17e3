package skycube.site.log;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.site.ingest.UnansweredRequestFile;
import skycube.site.ingest.UnsequencedRequestOutcomes;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.Tunnel;
import skycube.site.log.raft.NodeIncarnationTable;
import skycube.site.log.raft.RollbackGuard;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.raft.SharedMemoryMark;
import skycube.site.log.state.SiteClock;
import skycube.site.log.store.CheckpointFile;
import skycube.site.log.store.SegmentFolder;
import skycube.site.log.store.SegmentRepairer;
import skycube.site.log.store.SegmentStore;

/** The parts of a node's log that its jobs share, put together. Nothing runs until {@link ReplicatedLog} starts those jobs. */
final class LogComponents {
    private static final Logger LOG = LoggerFactory.getLogger(LogComponents.class);

    static final Duration TICK = Duration.ofMillis(100);
    static final Executor AFTER_TICK =
            CompletableFuture.delayedExecutor(TICK.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    /** Callers hold memory until a proposal ends, so none may hang for ever, whatever Ratis does. */
    private static final Duration PROPOSAL_LIFE = Duration.ofMinutes(2);

    final LogConfig config;
    final LogEnvironment environment;
    final PendingRequests arrivals = new PendingRequests();
    final PolledTimeouts deadlines = new PolledTimeouts();
    final SiteClock clock = new SiteClock();
    final Proposer proposer = new Proposer(this::proposeEntry);
    final OutdatedBatchGuard batchGuard;
    final OldFormatRestoreGuard restoreGuard;
    /** It gets a permit for each epoch that is applied, whose checkpoint is due at once. */
    final Semaphore epochsBegun = new Semaphore(0);

    final LogPort port;
    final Peers peers;
    final UnsequencedRequestOutcomes attempts;
    final SegmentFolder segments;
    final SegmentStore store;
    final SegmentRepairer segmentRepairer;
    final Sealer sealer;
    final Replica replica;
    final SharedMemoryMark memoryMark;
    final RestoredFolderDetector copies;
    final RollbackGuard rollbackGuard;
    final IncarnationCheck incarnationCheck;
    final RaftSupervisor supervisor;
    final Recovery recovery;

    /** See {@link ReplicatedLog#holdSealsWhile}. */
    volatile BooleanSupplier isRefusingBatches = () -> false;

    LogComponents(LogConfig config, LogEnvironment environment, PeerCall.Handler calls, Consumer<Tunnel> tunnels) {
        this.config = config;
        this.environment = environment;
        long fieldsDigest = SchemaFieldsCheck.digest(config.schema());
        var tls = new NodeTls(config.keys(), config.trust());
        port = new LogPort(tls, config.node());
        port.offer(ConnectionPurpose.TUNNEL, Tunnel.service(tunnels));
        peers = new Peers(config.others().stream()
                .map(member -> new PeerNode(member.dialer(tls), fieldsDigest, deadlines, clock, environment::now))
                .toList());
        memoryMark = new SharedMemoryMark(environment.hints(), config.folder());
        attempts = new UnsequencedRequestOutcomes(
                config.node(),
                peers.all().stream().collect(Collectors.toMap(PeerNode::name, peer -> peer)),
                () -> environment.now().elapsed(),
                AFTER_TICK,
                openUnansweredRequests(memoryMark));

        segments = new SegmentFolder(config.folder().resolve("records"));
        store = new SegmentStore(segments, config.schema());
        segmentRepairer = new SegmentRepairer(store, segments, peers::sourcesOfRecords, peers::keptFrom);
        restoreGuard = new OldFormatRestoreGuard(this::wouldPutOffBefore);
        batchGuard = new OutdatedBatchGuard(
                proposer::propose, () -> applied().catalog(), () -> applied().sealedBefore());
        sealer = new Sealer(config, proposer, batchGuard, TICK);
        replica = new Replica(
                config.schema(), (producer, batch) -> sealer.onBatch(producer, batch, siteNow()), sealedBefore -> {
                    config.listener().discardFrom(sealedBefore);
                    epochsBegun.release();
                });
        replica.tellFleetTimeTo(time -> clock.onFleetTime(time, environment.now()));

        copies = new RestoredFolderDetector(config.folder());
        if (copies.isCopy()) {
            segments.suspectAllAtNextLoad();
        }
        rollbackGuard = new RollbackGuard(memoryMark, () -> segments.suspectCount() == 0);
        var incarnations = new NodeIncarnationTable(config.node(), memoryMark);
        if (incarnations.recalled() == NodeIncarnationTable.NONE) {
            copies.onStartWithoutHint();
        }
        incarnationCheck =
                new IncarnationCheck(config.node(), incarnations, rollbackGuard, peers.all(), environment::now);

        supervisor = new RaftSupervisor(
                replica,
                new CheckpointFile(config.checkpointFile(), store, segments),
                environment,
                user -> new RunningRatisServer.Parts(
                        config.self(),
                        config.members(),
                        config.raftFolder(),
                        tls,
                        rollbackGuard,
                        incarnations,
                        port,
                        PeerCall.service(calls),
                        user),
                new ReservedDiskSpace(config.folder()),
                config.onFatal());
        recovery = new Recovery(
                config, supervisor, replica, rollbackGuard, incarnationCheck, segments, segmentRepairer, peers.all());
    }

    /** The term, while this node leads, has caught up and has begun its epoch. */
    OptionalLong leadingTerm() {
        OptionalLong term =
                recovery.caughtUp().map(RunningRatisServer::leadingTerm).orElse(OptionalLong.empty());
        return term.equals(OptionalLong.of(replica.summary().epochTerm())) ? term : OptionalLong.empty();
    }

    Now siteNow() {
        Now now = environment.now();
        return new Now(now.elapsed(), clock.millis(now));
    }

    private Replica.Summary applied() {
        return replica.summary();
    }

    private CompletableFuture<byte[]> proposeEntry(byte[] entry) {
        return supervisor
                .raft()
                .map(raft -> deadlines.limit(raft.propose(entry), PROPOSAL_LIFE))
                .orElseGet(() -> CompletableFuture.failedFuture(new IOException("the log is not running")));
    }

    private static UnansweredRequestFile openUnansweredRequests(SharedMemoryMark hint) {
        try {
            return UnansweredRequestFile.open(hint.requestsFile());
        } catch (IOException e) {
            LOG.warn("A retry without a producer's name may count twice if this node restarts: {}", e.toString());
            return UnansweredRequestFile.none();
        }
    }

    private long wouldPutOffBefore(long followedStart) {
        Replica.Summary applied = replica.summary();
        return applied.hubCheckResults().wouldPutOffBefore(applied.history(), applied.catalog(), followedStart);
    }
}
