package skycube.site.log;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.site.PaneCopySource;
import skycube.site.RollUpCopySource;
import skycube.site.ScanPeer;
import skycube.site.ingest.UnsequencedRequestOutcomes;
import skycube.site.log.port.FailedAtPeerException;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.port.RpcClient;
import skycube.site.log.port.Tunnel;
import skycube.site.log.port.WrongPeerException;
import skycube.site.log.state.SealPolicy;
import skycube.site.log.state.SiteClock;
import skycube.site.log.state.SiteSettings;
import skycube.site.log.store.SegmentRepairer;
import skycube.wire.LogHistory;

/** One of the other two nodes, as this one sees it. One thread polls; any may make the other calls. */
final class PeerNode
        implements SegmentRepairer.Source, PaneCopySource, RollUpCopySource, ScanPeer, UnsequencedRequestOutcomes.Peer {
    /** How often a node is asked for its status, and how long a silence then makes it unreachable. */
    enum Attention {
        /** While this node is waiting for what it may hear. */
        URGENT(0, 1_250),
        /** The leader's, which seals by it. */
        CLOSE(500, 1_250),
        /** A follower's. These calls are most of what an idle node does. */
        LOOSE(2_000, 3_000);

        private final long pollMillis;
        private final long silenceMillis;

        Attention(long pollMillis, long silenceMillis) {
            this.pollMillis = pollMillis;
            this.silenceMillis = silenceMillis;
        }
    }

    /** After this long a silence the connection is no longer trusted to recover by itself. */
    private static final long REDIAL_MILLIS = 5_000;

    private static final long RESTART_MILLIS = 30_000;

    private static final Logger LOG = LoggerFactory.getLogger(PeerNode.class);

    private record Heard(NodeStatus status, long askedAt, long atElapsed) {}

    private final String name;
    private final long fieldsDigest;
    private final PeerDialer dialer;
    private final List<RpcClient> lanes;
    private final PolledTimeouts deadlines;
    private final SiteClock clock;
    private final Supplier<Now> time;
    private volatile @Nullable Heard heard;
    private volatile @Nullable NodeStatus conflicting;
    private volatile @Nullable NodeStatus withOtherFields;
    private volatile boolean isWrongNodeOrVersion;
    private volatile long certificateRefusedAt = Now.LONG_AGO;
    private volatile Attention attention = Attention.URGENT;
    private volatile String trouble = "it has not answered";
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askedAt = Now.LONG_AGO;

    private boolean wasAway;

    PeerNode(PeerDialer dialer, long fieldsDigest, PolledTimeouts deadlines, SiteClock clock, Supplier<Now> time) {
        this.name = dialer.node();
        this.fieldsDigest = fieldsDigest;
        this.dialer = dialer;
        this.lanes = Stream.of(PeerCall.Lane.values())
                .map(_ -> new RpcClient(dialer))
                .toList();
        this.deadlines = deadlines;
        this.clock = clock;
        this.time = time;
    }

    String name() {
        return name;
    }

    /** The newest status since this process began, however old. */
    Optional<NodeStatus> lastStatus() {
        return Optional.ofNullable(heard).map(Heard::status);
    }

    /** The reply to the last call, if the node has applied another log, or another fork. It then counts as unheard. */
    Optional<NodeStatus> conflictingStatus() {
        return Optional.ofNullable(conflicting);
    }

    boolean hasJoinedWithOtherFields() {
        return withOtherFields instanceof NodeStatus status
                && status.identityStatus().hasJoined();
    }

    /**
     * Whether the node answers, but shows a wrong schema, folder, address, version or certificate at one end or the other. A refusal of
     * a certificate is remembered for a while, since the next may show only as a broken connection.
     */
    boolean isMismatched() {
        return withOtherFields != null
                || conflicting != null
                || isWrongNodeOrVersion
                || time.get().since(certificateRefusedAt) < REDIAL_MILLIS;
    }

    /** Empty if the node is unreachable. */
    Optional<NodeStatus> status() {
        return silence(time.get()) < attention.silenceMillis ? lastStatus() : Optional.empty();
    }

    /** The node's name, and why the last call to it failed. */
    String describeTrouble() {
        return name + " (" + trouble + ")";
    }

    /** The age that a request at that node may have by now, for all that is known; zero once that holds no seal. */
    long unsettledMillis(Now now) {
        Heard last = heard;
        return last != null && SealPolicy.holdsFor(now.since(last.askedAt()))
                ? now.since(last.askedAt()) + last.status().unsettledMillis()
                : 0;
    }

    /** Whether it is reachable, or has been silent for no longer than a restart takes. */
    boolean mayAnswer() {
        return silence(time.get()) < RESTART_MILLIS;
    }

    boolean isReachable() {
        return status().isPresent();
    }

    /**
     * Asks for the status when that is due.
     *
     * @param history this node's, which ends at the request's tip
     * @return whether the node has just come back from a long absence
     */
    boolean poll(Now now, Attention wanted, StatusRequest request, LogHistory history) {
        attention = wanted;
        boolean isAway = silence(now) >= REDIAL_MILLIS;
        if (asking.isDone() && now.since(askedAt) >= wanted.pollMillis) {

            askedAt = now.elapsed();
            asking = make(PeerCall.STATUS, request.encode())
                    .thenApply(NodeStatus::decode)
                    .thenAccept(status -> onStatus(status, now, request.logEnd(), history))
                    .exceptionally(this::onSilence);
        }
        if (isAway != wasAway && heard != null) {
            LOG.info(isAway ? "Lost touch with {}: {}" : "In touch with {}", name, trouble);
        }
        boolean hasReturned = wasAway && !isAway;
        wasAway = isAway;
        return hasReturned;
    }

    CompletableFuture<byte[]> forward(byte[] command) {
        return make(PeerCall.FORWARD, command);
    }

    /** It may have been replaced half way, which its checksum then shows. */
    byte[] checkpoint() throws IOException {
        var whole = new ByteArrayOutputStream();
        byte[] chunk;
        do {
            chunk = ask(PeerCall.CHECKPOINT, new ByteWriter().varint(whole.size()));
            whole.writeBytes(chunk);
        } while (chunk.length == SegmentRepairer.CHUNK_BYTES);
        return whole.toByteArray();
    }

    @Override
    public byte[] read(long segment, long offset) throws IOException {
        try {
            return ask(PeerCall.SEGMENT, new ByteWriter().varint(segment).varint(offset));
        } catch (IOException e) {
            if (e.getCause() instanceof FailedAtPeerException) {
                return new byte[0];
            }
            throw e;
        }
    }

    @Override
    public byte[] readPane(long slice, int file, long offset) throws IOException {
        return ask(PeerCall.PANE, new ByteWriter().varint(slice).varint(file).varint(offset));
    }

    @Override
    public byte[] readRollUp(Family family, Span span, long offset) throws IOException {
        if (!isReachable()) {
            throw new IOException("cannot reach " + describeTrouble());
        }
        return ask(
                PeerCall.ROLL_UP,
                new ByteWriter()
                        .oneByte(family.ordinal())
                        .varint(span.start())
                        .varint(span.end())
                        .varint(offset));
    }

    @Override
    public CompletableFuture<byte[]> scan(byte[] request) {
        return make(PeerCall.SCAN, request);
    }

    CompletableFuture<byte[]> configure(SiteSettings changes) {
        return make(PeerCall.CONFIGURE, changes.write(new ByteWriter()).toArray());
    }

    CompletableFuture<ReadIndex.Report> readIndexReport() {
        return make(PeerCall.READ_INDEX, new byte[0]).thenApply(ReadIndex.Report::decode);
    }

    @Override
    public long unansweredMillis() {
        return silence(time.get()) - attention.pollMillis;
    }

    @Override
    public CompletableFuture<Boolean> hasAttemptFailed(long id, long syntax) {
        return make(PeerCall.ATTEMPT, new ByteWriter().fixed(id).fixed(syntax).toArray())
                .thenApply(reply -> new ByteReader(reply).flag());
    }

    PeerDialer dialer() {
        return dialer;
    }

    Tunnel openTunnel() {
        return Tunnel.open(dialer);
    }

    void close() {
        lanes.forEach(RpcClient::close);
    }

    private CompletableFuture<byte[]> make(PeerCall call, byte[] request) {
        return deadlines.limit(
                lanes.get(call.lane().ordinal()).call(call.ordinal(), request), call.patienceFor(request));
    }

    private byte[] ask(PeerCall call, ByteWriter request) throws IOException {
        try {
            return make(call, request.toArray()).join();
        } catch (CompletionException e) {
            throw new IOException(name + " did not answer", e.getCause());
        }
    }

    private @Nullable Void onSilence(Throwable failure) {
        conflicting = null;
        withOtherFields = null;
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        isWrongNodeOrVersion = root instanceof CorruptException || root instanceof WrongPeerException;
        String cause = root instanceof TimeoutException
                ? "it does not answer in time"
                : Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
        if (NodeTls.isRefusal(failure)) {
            certificateRefusedAt = time.get().elapsed();
            trouble =
                    "it runs, but a certificate was refused: %s; give both nodes the present ca.pem and their own newest certificates, and check their clocks"
                            .formatted(cause);
        } else {
            trouble = cause;
        }
        return null;
    }

    private void onStatus(NodeStatus status, Now asked, AppliedLogEnd ownLogEnd, LogHistory ownHistory) {
        isWrongNodeOrVersion = false;
        if (status.fieldsDigest() != fieldsDigest) {
            trouble = "its schema has other fields; give all three nodes the same";
            conflicting = null;
            withOtherFields = status;
            return;
        }
        withOtherFields = null;
        NodeIdentityStatus identityStatus = status.identityStatus();
        if (!identityStatus.holdsCallersTip() && !identityStatus.logEnd().liesOn(ownHistory)) {
            trouble = "its folder holds another "
                    + (identityStatus.logEnd().isOfAnotherLogThan(ownLogEnd) ? "log" : "fork of the log");
            heard = null;
            conflicting = status;
            return;
        }
        conflicting = null;
        Now now = time.get();
        clock.onReading(name, status.wallMillis(), now);
        heard = new Heard(status, asked.elapsed(), now.elapsed());
    }

    private long silence(Now now) {
        Heard last = heard;
        return now.since(last == null ? Now.LONG_AGO : last.atElapsed());
    }
}
