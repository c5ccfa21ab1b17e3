package skycube.site.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Disk;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.site.Lease;
import skycube.site.LeaseRequest;
import skycube.site.PaneSource;
import skycube.site.Records;
import skycube.site.RollUpSource;
import skycube.site.SiteLog;
import skycube.site.SiteTime;
import skycube.site.ingest.Attempts;
import skycube.site.log.PeerNode.Attention;
import skycube.site.log.raft.Hint;
import skycube.site.log.raft.Incarnations;
import skycube.site.log.raft.NodeTls;
import skycube.site.log.raft.Raft;
import skycube.site.log.raft.RollbackGuard;
import skycube.site.log.state.Command;
import skycube.site.log.state.Commands;
import skycube.site.log.state.FleetNews;
import skycube.site.log.state.Holdings;
import skycube.site.log.state.LeaseSummary;
import skycube.site.log.state.Outcomes;
import skycube.site.log.state.RollUpQuorum;
import skycube.site.log.state.SealPolicy;
import skycube.site.log.state.SiteClock;
import skycube.site.log.state.SiteSettings;
import skycube.site.log.store.CheckpointFile;
import skycube.site.log.store.SegmentFolder;
import skycube.site.log.store.SegmentRepairer;
import skycube.site.log.store.SegmentStore;
import skycube.wire.Catalog;
import skycube.wire.ControlMessages;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.LogMark;

/** One node's part in its site's log, on Apache Ratis. {@code docs/site-log.md} tells how it works and fails. */
public final class ReplicatedLog implements SiteLog {
    private static final Duration TICK = Duration.ofMillis(100);

    /** Callers hold memory until a proposal ends, so none may hang for ever, whatever Ratis does. */
    private static final Duration PROPOSAL_LIFE = Duration.ofMinutes(2);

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

    private final LogConfig config;
    private final Surroundings surroundings;
    private final long fieldsDigest;
    private final Arrivals arrivals = new Arrivals();
    private final Deadlines deadlines = new Deadlines();
    private final DiskWatch diskWatch = new DiskWatch();
    private final StallDetector commits = new StallDetector(Duration.ofSeconds(2), TICK);
    private final SiteClock clock = new SiteClock();
    private final SegmentFolder segments;
    private final SegmentStore store;
    private final List<PeerNode> peers;
    private final Attempts attempts;
    private final Hint hint;
    private final CopyDetector copies;
    private final MemberNames names;
    private final RollbackGuard gate;
    private final Membership membership;
    private final Admission admission;
    private final Proposer proposer = new Proposer(this::proposeEntry);
    private final EpochStarter epochs = new EpochStarter(proposer);
    private final ReceiptPacer pacer;
    private final Sealer sealer;
    private final SettingsRequest settingsRequest;
    private final Replica replica;
    private final Engine engine;
    private final Recovery recovery;
    private final SegmentRepairer segmentRepairer;
    private final Loops loops;
    private volatile Consumer<Tunnel> tunnelServer = tunnel -> tunnel.close("that node is starting");
    private volatile boolean isDiskFull;
    private volatile CompletableFuture<?> noting = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<?> remembering = CompletableFuture.completedFuture(null);

    private ReplicatedLog(LogConfig config, Surroundings surroundings) {
        this.config = config;
        this.surroundings = surroundings;
        fieldsDigest = FieldAgreement.digest(config.schema());
        var tls = new NodeTls(config.keys(), config.trust());
        peers = config.others().stream()
                .map(member -> new PeerNode(member, fieldsDigest, tls, clock, surroundings::now))
                .toList();
        attempts = new Attempts(
                config.node(),
                peers.stream().collect(Collectors.toMap(PeerNode::name, peer -> peer::hasAttemptFailed)),
                () -> surroundings.now().elapsed());
        segments = new SegmentFolder(config.folder().resolve("records"));
        store = new SegmentStore(segments, config.schema());
        segmentRepairer = new SegmentRepairer(store, segments, this::sourcesOfRecords, this::keptFromAtPeers);
        admission = new Admission(surroundings.maxWaitingBytes(), deadlines);
        pacer = new ReceiptPacer(
                config.listener()::backlogMillis, () -> surroundings.now().elapsed());
        sealer = new Sealer(config, proposer, TICK);
        settingsRequest = new SettingsRequest(config.folder().resolve("settings"), config.settings(), this::configure);
        replica = new Replica(
                config.schema(),
                (producer, batch) -> sealer.onBatch(producer, batch, siteNow()),
                config.listener()::discardFrom);
        hint = new Hint(surroundings.hints(), config.folder());
        names = new MemberNames(config.folder(), config.members());
        copies = new CopyDetector(config.folder());
        if (copies.isCopy()) {
            segments.suspectAllAtNextLoad();
        }
        gate = new RollbackGuard(hint, () -> segments.suspectCount() == 0);
        var incarnations = new Incarnations(config.node(), hint);
        if (incarnations.recalled() == Incarnations.NONE) {
            copies.onStartWithoutHint();
        }
        membership = new Membership(config.node(), incarnations, gate, peers, surroundings::now);
        engine = new Engine(
                replica,
                new CheckpointFile(checkpointFile(), store, segments),
                surroundings,
                user -> new Raft.Parts(
                        config.self(),
                        config.members(),
                        config.raftFolder(),
                        tls,
                        gate,
                        incarnations,
                        PeerCall.service(this::serve, this::serveTunnel),
                        PeerCall.FORWARD.method,
                        user),
                new TunnelPort(config.self(), tls, this::serveTunnel),
                new SpareRoom(config.folder()),
                config.onFatal());
        recovery = new Recovery(config, engine, replica, gate, membership, segments, segmentRepairer, peers);
        loops = new Loops(engine::onFailure);
    }

    /**
     * Returns at once. The node then finds its peers and catches up, as {@link #health} tells.
     *
     * @throws skycube.wire.TopologyRefusedException if the folder holds a log of other fields or nodes than the topology's
     */
    public static ReplicatedLog open(LogConfig config) {
        try {
            Disk.makeFolder(config.folder());
            FieldAgreement.claim(config.folder(), config.schema());
            new MemberNames(config.folder(), config.members()).claim();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return open(config, Surroundings.real(config.folder()));
    }

    static ReplicatedLog open(LogConfig config, Surroundings surroundings) {
        // The codec unpacks a native library on first use, which a disk that has filled up since would fail for good.
        BatchCodec.encode(new BatchBuilder(config.schema()).build());
        var log = new ReplicatedLog(config, surroundings);
        log.loops.start("log-recovery", TICK, () -> {
            log.engine.tend();
            log.recovery.poll(log.fullDisks(), surroundings.now());
            log.pollSettings();
            log.noteIfCurrent();
        });
        log.loops.start("log-ticker", TICK, log::tick);
        log.loops.start("log-proposer", Duration.ZERO, log.proposer::turn);
        log.loops.start("log-checkpoints", TICK.multipliedBy(5), log::tendFiles);
        log.loops.start("log-deadlines", TICK.multipliedBy(2), log.deadlines::enforce);
        log.loops.start("log-receipts", TICK.dividedBy(2), log::releaseReceipts);
        log.loops.start("log-disk-watch", DiskWatch.INTERVAL, log::watchDisk);
        log.loops.start("log-mender", Duration.ZERO, log::mend);
        return log;
    }

    /** Whether a node has ever taken part in a log on that folder. */
    public static boolean existsIn(Path folder) throws IOException {
        return Files.isDirectory(folder) && FolderLabel.holdsLog(folder);
    }

    @Override
    public Expected expect() {
        return arrivals.expect(surroundings.now());
    }

    @Override
    public CompletableFuture<Outcome> append(Submission submission) {
        return submit(() -> new Command.Save(submission, BatchCodec.encode(submission.batch())));
    }

    /** As {@link #append}, but a request that succeeds gets a {@link LeaseReceipt}. */
    public CompletableFuture<Outcome> changeLease(LeaseRequest request) {
        return submit(() -> new Command.ChangeLease(request));
    }

    /** As far as this node has applied the log. */
    public List<Lease> leases() {
        return replica.leases();
    }

    /** Cheap. */
    public LeaseSummary leaseSummary() {
        return replica.leaseSummary();
    }

    /** Tells which of this site's requests have ended without a 200. */
    public Attempts attempts() {
        return attempts;
    }

    private CompletableFuture<Outcome> submit(Supplier<Command> command) {
        Health health = health();
        if (health.role() == Role.NOT_SERVING) {
            return CompletableFuture.completedFuture(
                    new Refusal(isDiskFull ? Trouble.DISK_FULL : Trouble.UNAVAILABLE, health.detail()));
        }
        return admit(Commands.encode(command.get()), this::route).thenApply(Outcomes::decode);
    }

    @Override
    public void remember(List<SignedEntry> entries) {
        List<SignedEntry> news =
                entries.stream().filter(entry -> !catalog().has(entry)).toList();
        if (!news.isEmpty() && remembering.isDone()) {
            remembering = route(Commands.encode(new Command.Remember(news)));
        }
    }

    @Override
    public CompletableFuture<VoteReply> vote(VoteRequest request) {
        // A vote passes neither admission nor the pacer, so a site votes while it is flooded, and from its disks'
        // reserve.
        return leadingTerm().isEmpty()
                ? CompletableFuture.failedFuture(new IOException("this node does not lead"))
                : propose(Commands.encode(new Command.Vote(request))).thenApply(ControlMessages::decodeReply);
    }

    @Override
    public LogMark newestMark() {
        return replica.newestMark();
    }

    @Override
    public void forget(List<Long> digests) {
        if (leadingTerm().isPresent() && remembering.isDone()) {
            remembering = propose(Commands.encode(new Command.Forget(digests)));
        }
    }

    /** Like {@link #remember}, but only a leader is heard. Success shows in {@link #fleetNews}. */
    public void note(FleetNews news) {
        if (!fleetNews().with(news).equals(fleetNews()) && leadingTerm().isPresent() && noting.isDone()) {
            noting = propose(Commands.encode(new Command.NoteFleetNews(news)));
        }
    }

    /** Read it before {@link #catalog}, which then has all that it speaks of. */
    public FleetNews fleetNews() {
        return replica.summary().fleetNews();
    }

    @Override
    public Catalog catalog() {
        return replica.summary().catalog();
    }

    @Override
    public Health health() {
        return recovery.health();
    }

    @Override
    public OptionalLong leadingTerm() {
        OptionalLong term = recovery.caughtUp().map(Raft::leadingTerm).orElse(OptionalLong.empty());
        return term.equals(OptionalLong.of(replica.summary().epochTerm())) ? term : OptionalLong.empty();
    }

    @Override
    public long leadDoubtMillis() {
        return engine.raft().map(Raft::leadDoubtMillis).orElse((long) Integer.MAX_VALUE);
    }

    @Override
    public LogHistory history() {
        return replica.summary().history();
    }

    /** As far as this node has applied the log. Cheap. */
    public long sealedBefore() {
        return replica.summary().sealedBefore();
    }

    /** How many producers' names the site remembers. Cheap. */
    public int producerCount() {
        return replica.producerCount();
    }

    @Override
    public long clockMillis() {
        return siteNow().wall();
    }

    /** {@link #clockMillis}, with how wrong it may be. Cheap. */
    public SiteTime time() {
        return clock.time(surroundings.now())
                .rejectingBefore(fleetNews().copyCheck().rejectsBefore());
    }

    @Override
    public Records records() {
        return store;
    }

    /** Those of the leader, while that is another node and this one has caught up with it. */
    public Optional<PaneSource> leadersPanes() {
        return recovery.caughtUp().flatMap(recovery::leader).map(PaneSource.class::cast);
    }

    /** Whether the node has caught up, so that it may lack nothing but a leader. */
    public boolean hasCaughtUp() {
        return recovery.caughtUp().isPresent();
    }

    /** A position that covers every receipt so far. It is empty if two nodes agree on no leader within a second. */
    public OptionalLong readIndex() {
        return ReadIndex.from(Stream.concat(
                                Stream.of(readIndexReport()),
                                reachablePeers().stream().map(PeerNode::readIndexReport))
                        .toList())
                .join();
    }

    /** The other two nodes' copies of the long-term roll-up. */
    public List<RollUpSource> peersRollUps() {
        return List.copyOf(peers);
    }

    /** By the name of each other node, what opens a tunnel to it. */
    public SortedMap<String, Supplier<Tunnel>> tunnelsToPeers() {
        var tunnels = new TreeMap<String, Supplier<Tunnel>>();
        peers.forEach(peer -> tunnels.put(peer.name(), peer::openTunnel));
        return tunnels;
    }

    /** @param server it gets each tunnel that another node opens to this one, and must not block */
    public void serveTunnelsWith(Consumer<Tunnel> server) {
        tunnelServer = server;
    }

    /** The settings in force, as far as this node has applied the log. */
    public SiteSettings settings() {
        return replica.summary().settings();
    }

    public Figures figures() {
        Replica.Summary summary = replica.summary();
        return new Figures(
                summary.position(),
                summary.sealedBefore(),
                store.bytes(),
                admission.waitingBytes(),
                reachablePeers().size(),
                segments.unverifiedCount(),
                segmentRepairer.mended());
    }

    @Override
    public void close() {
        try (hint) {
            loops.stop();
            peers.forEach(PeerNode::close);
            engine.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void tick() {
        isDiskFull = surroundings.isDiskFull().getAsBoolean();
        Optional<Raft> raft = engine.raft();
        OptionalLong term = beginEpochIfLeading();
        Now now = siteNow();
        Attention attention = attention(term.isPresent(), now);
        long unsettledMillis = arrivals.unsettledMillis(now);
        Replica.Summary own = replica.summary();
        StatusRequest request = membership.introduce(own);
        for (PeerNode peer : peers) {
            if (peer.poll(now, attention, request, own.history())) {
                raft.ifPresent(running -> Thread.startVirtualThread(() -> running.reconnect(peer.name())));
            }
            unsettledMillis = Math.max(unsettledMillis, peer.unsettledMillis(now));
            if (peer.status().map(Status::refuses).orElse(true)) {
                sealer.onFollowerAway(peer.name(), now);
            }
        }
        Raft.Progress progress = progress();
        boolean isStuck = commits.poll(progress.committed(), progress.appended());
        if (refuses() || peers.stream().flatMap(peer -> peer.status().stream()).anyMatch(Status::refuses)) {
            sealer.onNodeRefusing(now);
        }
        sealer.onApplied(own.applied().index(), progress.committed(), now);
        sealer.poll(
                term,
                replica.summary(),
                replica.leaseSummary(),
                holdings(),
                savingPeers(isStuck),
                unsettledMillis,
                now);
        if (term.isPresent()
                && fullDisks().refusal().isPresent()
                && !reachablePeers().isEmpty()) {
            sealer.expire(holdings(), now);
        }
    }

    private void releaseReceipts() {
        if (pacer.poll()) {
            sealer.onReceiptsPaced(siteNow());
        }
    }

    private void watchDisk() {
        boolean canHandOver =
                engine.raft().filter(raft -> raft.leadingTerm().isPresent()).isPresent()
                        && peers.stream()
                                .allMatch(peer ->
                                        peer.status().filter(Status::couldLead).isPresent());
        if (canHandOver) {
            engine.raft().ifPresent(Raft::onFollowersSound);
        }
        gate.setStalled(diskWatch.poll(progress(), canHandOver));
    }

    private Raft.Progress progress() {
        return engine.raft().map(Raft::progress).orElse(Raft.Progress.NONE);
    }

    private Holdings holdings() {
        return new Holdings(
                heldByQuorum(config.rolledUpBefore().getAsLong(), Status::rolledUpBefore),
                heldByQuorum(config.retainedBefore().getAsLong(), Status::retainedBefore));
    }

    private long heldByQuorum(long own, Function<Status, Long> ofPeer) {
        return RollUpQuorum.heldBefore(Stream.concat(
                        Stream.of(own),
                        peers.stream().flatMap(peer -> peer.status().stream()).map(ofPeer))
                .toList());
    }

    private void pollSettings() {
        if (recovery.caughtUp().isPresent()) {
            Replica.Summary summary = replica.summary();
            settingsRequest.poll(summary.settings(), summary.settingHistory(), surroundings.now());
        }
    }

    private CompletableFuture<byte[]> configure(SiteSettings changes) {
        return engine.raft()
                .flatMap(recovery::leader)
                .map(leader -> leader.configure(changes))
                .orElseGet(() -> proposeSettings(changes));
    }

    private CompletableFuture<byte[]> proposeSettings(SiteSettings changes) {
        return proposer.propose(Commands.encode(new Command.Configure(changes)));
    }

    /** Returns the term, if this node leads. */
    private OptionalLong beginEpochIfLeading() {
        OptionalLong term = engine.raft().map(Raft::leadingTerm).orElse(OptionalLong.empty());
        if (term.isPresent() && term.getAsLong() != replica.summary().epochTerm()) {
            epochs.onLeading(term.getAsLong(), clockMillis(), folders());
        }
        return term;
    }

    private LogHistory.Folders folders() {
        Stream<FolderOrigin> ofPeers =
                peers.stream().flatMap(peer -> peer.lastStatus().stream()).map(Status::folder);
        return FolderOrigin.ofSite(
                Stream.concat(Stream.of(copies.origin()), ofPeers).toList());
    }

    /** A folder counts as a copy until the log has an epoch that can say so. */
    private void noteIfCurrent() {
        if (recovery.caughtUp()
                .filter(raft -> raft.term() == replica.summary().epochTerm())
                .isPresent()) {
            copies.onCaughtUp();
        }
    }

    /** To the seals, a full disk is a failed node, and a site that refuses records or commits them too slowly has no quorum. */
    private int savingPeers(boolean areCommitsStuck) {
        return areCommitsStuck || fullDisks().refusal().isPresent()
                ? 0
                : (int) peers.stream()
                        .flatMap(peer -> peer.status().stream())
                        .filter(status -> !status.isDiskFull())
                        .count();
    }

    private boolean refuses() {
        return health().role() == Role.NOT_SERVING;
    }

    private FullDisks fullDisks() {
        return FullDisks.of(config.node(), isDiskFull, peers);
    }

    /** A node that has stepped aside writes nothing, and deletes the records that have expired without it. */
    private void tendFiles() throws IOException {
        if (!gate.isAside()) {
            engine.checkpointIfDue();
            if (!isDiskFull && membership.haveAllJoined()) {
                names.note();
            }
        } else if (isDiskFull) {
            store.deleteExpired(keptFromAtPeers());
        }
    }

    /** Records before this time have expired by an entry that is committed, though this node may not have it yet. */
    private long keptFromAtPeers() {
        return peers.stream()
                .flatMap(peer -> peer.status().stream())
                .mapToLong(Status::keptFrom)
                .max()
                .orElse(0);
    }

    private void mend() throws IOException, InterruptedException {
        if (gate.isAside()) {
            Thread.sleep(TICK);
        } else {
            segmentRepairer.turn();
        }
    }

    private Attention attention(boolean leads, Now now) {
        if (recovery.caughtUp().isEmpty()
                || leads && SealPolicy.isSliceFallingDue(settings().latenessMillis(), now)) {
            return Attention.URGENT;
        }
        return leads ? Attention.CLOSE : Attention.LOOSE;
    }

    private CompletableFuture<byte[]> admit(byte[] command, Function<byte[], CompletableFuture<byte[]>> route) {
        return fullDisks()
                .refusal()
                .map(reason -> Admission.refuse(Trouble.DISK_FULL, reason))
                .or(() -> schemaConflict().map(reason -> Admission.refuse(Trouble.UNAVAILABLE, reason)))
                .orElseGet(() -> admission.admit(command, route));
    }

    /** Once the log holds a fleet, the records are known to fit it. */
    private Optional<String> schemaConflict() {
        return fleetNews().schemaConflict().filter(_ -> catalog().fleet().isEmpty());
    }

    private CompletableFuture<byte[]> route(byte[] command) {
        return engine.raft()
                .flatMap(recovery::leader)
                .map(leader -> leader.forward(command))
                .orElseGet(() -> proposePaced(command));
    }

    private CompletableFuture<byte[]> proposeForwarded(byte[] command) {
        return ForwardedCommands.refusal(config.schema(), command)
                .map(reason -> Admission.refuse(Trouble.UNAVAILABLE, reason))
                .orElseGet(() -> admit(command, this::proposePaced));
    }

    private CompletableFuture<byte[]> proposePaced(byte[] command) {
        return pacer.pace(propose(command));
    }

    private CompletableFuture<byte[]> propose(byte[] command) {
        beginEpochIfLeading();
        return proposer.propose(command);
    }

    private CompletableFuture<byte[]> proposeEntry(byte[] entry) {
        return engine.raft()
                .map(raft -> deadlines.limit(raft.propose(entry), PROPOSAL_LIFE))
                .orElseGet(() -> CompletableFuture.failedFuture(new IOException("the log is not running")));
    }

    private CompletableFuture<byte[]> serve(PeerCall call, byte[] request) throws IOException {
        var in = new ByteReader(request);
        return switch (call) {
            case STATUS ->
                CompletableFuture.completedFuture(status(StatusRequest.read(in)).encode());
            case FORWARD -> proposeForwarded(request);
            case CHECKPOINT ->
                CompletableFuture.completedFuture(
                        Disk.read(checkpointFile(), in.varint(), SegmentRepairer.CHUNK_BYTES));
            case SEGMENT ->
                CompletableFuture.completedFuture(
                        Disk.read(segments.file(in.varint()), in.varint(), SegmentRepairer.CHUNK_BYTES));
            case PANE ->
                CompletableFuture.completedFuture(
                        config.panes().readPane(in.varint(), in.below(Integer.MAX_VALUE), in.varint()));
            case ROLL_UP ->
                CompletableFuture.completedFuture(config.rollUp()
                        .readRollUp(
                                RollUpSource.Family.values()[in.below(RollUpSource.Family.values().length)],
                                new Span(in.varint(), in.varint()),
                                in.varint()));
            case CONFIGURE -> proposeSettings(SiteSettings.read(in));
            case ATTEMPT ->
                attempts.hasFailedHere(in.fixed())
                        .thenApply(failed -> new ByteWriter().flag(failed).toArray());
            case READ_INDEX -> readIndexReport().thenApply(ReadIndex.Report::encode);
        };
    }

    private void serveTunnel(Tunnel tunnel) {
        tunnelServer.accept(tunnel);
    }

    /** A node that has not joined may be on an old disk, and so may have forgotten a vote. */
    private CompletableFuture<ReadIndex.Report> readIndexReport() {
        if (!(engine.raft().orElse(null) instanceof Raft raft) || !membership.hasJoined()) {
            return CompletableFuture.failedFuture(new IOException("this node takes no part in the log"));
        }
        OptionalLong leading = raft.leadingTerm();
        return CompletableFuture.completedFuture(new ReadIndex.Report(
                leading.orElseGet(raft::term),
                leading.isPresent(),
                replica.summary().position()));
    }

    private Status status(StatusRequest caller) throws IOException {
        Raft raft = engine.raft().orElseThrow(() -> new IOException("the log is not running"));
        Standing standing = membership.answer(caller, replica.summary());
        boolean leads = raft.leadingTerm().isPresent();
        Now now = surroundings.now();
        return new Status(
                fieldsDigest,
                now.wall(),
                arrivals.unsettledMillis(now),
                config.rolledUpBefore().getAsLong(),
                config.retainedBefore().getAsLong(),
                raft.mark(),
                replica.summary().applied(),
                leads,
                isDiskFull,
                copies.isCopy(),
                store.keptFrom(),
                standing,
                refuses(),
                diskWatch.isSlow(),
                copies.origin());
    }

    private List<PeerNode> reachablePeers() {
        return peers.stream().filter(PeerNode::isReachable).toList();
    }

    /** The reachable first, since a call to any other may take long to fail. */
    private List<SegmentRepairer.Source> sourcesOfRecords() {
        return Stream.concat(reachablePeers().stream(), peers.stream().filter(PeerNode::mayAnswer))
                .distinct()
                .map(SegmentRepairer.Source.class::cast)
                .toList();
    }

    private Now siteNow() {
        Now now = surroundings.now();
        return new Now(now.elapsed(), clock.millis(now));
    }

    private Path checkpointFile() {
        return config.folder().resolve("checkpoint");
    }
}
