package skycube.site.log.raft;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import skycube.site.log.LogConfig.Member;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeTls;

/** One run of a Ratis server, from a checkpoint until it is closed. Safe for any thread. */
public final class RunningRatisServer implements Closeable {
    /** Heartbeats queue behind entries, so even a starved node must get one across well within an election timeout. From half a megabyte on, the collector would also give each entry a region of its own. */
    public static final int MAX_ENTRY_BYTES = 500 << 10;

    /** Whoever gives the entries their meaning. */
    public interface User {
        /** Applies a committed entry, and returns the reply to whoever proposed it. */
        byte[] apply(EntryId id, byte[] entry);

        /** That entry is committed, and is Ratis's own. */
        void skip(EntryId id);

        /** Writing or applying failed, and this run is of no more use. */
        void onFailure(Throwable cause);
    }

    /** @param calls what else is served at the port while this run lasts */
    public record Parts(
            Member self,
            List<Member> members,
            Path folder,
            NodeTls tls,
            RollbackGuard rollbackGuard,
            NodeIncarnationTable incarnations,
            LogPort port,
            LogPort.Service calls,
            User user) {}

    /** The indexes of the last entry that is synced, of the last that is committed, and of the last of all. */
    public record Progress(long synced, long committed, long appended) {
        public static final Progress NONE = new Progress(-1, -1, -1);
    }

    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private final ElectionWatch elections = new ElectionWatch();
    private final SlowVoteTimeoutPolicy votes = new SlowVoteTimeoutPolicy();
    private final User user;
    private final RollbackGuard rollbackGuard;
    private final RaftFolder folder;
    private final StateMachineAdapter machine;
    private final RatisCacheEvictionFix segmentCache = new RatisCacheEvictionFix();
    private final RaftServer server;
    private final RaftServer.Division division;
    private final LeaderHangUpWatch hangUps;

    /** Repairs the folder. Nothing runs before {@link #start}. */
    public RunningRatisServer(Parts parts, EntryId checkpoint) throws IOException {
        this(parts, checkpoint, new RaftFolder(parts.folder()));
    }

    RunningRatisServer(Parts parts, EntryId checkpoint, RaftFolder folder) throws IOException {
        RatisExitGuard.disable();

        this.folder = folder;
        user = parts.user();
        rollbackGuard = parts.rollbackGuard();
        rollbackGuard.beforeStart();
        folder.prepare(checkpoint, rollbackGuard.floor().map(ProgressMark::term).orElse(0L));
        machine = new StateMachineAdapter(
                user, folder, checkpoint, this::recordMark, () -> elections.requireWon(term()), this::allowEviction);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(parts.self().name()))
                .setGroup(RaftGroup.valueOf(
                        RatisSettings.GROUP,
                        parts.members().stream().map(RunningRatisServer::peer).toList()))
                .setProperties(RatisSettings.of(parts.folder()))
                .setParameters(parameters(parts))
                .setStateMachine(machine)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        division = server.getDivision(RatisSettings.GROUP);
        ElectionTimeouts.install(division, votes);
        hangUps = new LeaderHangUpWatch(division, votes);
    }

    /** Deletes all entries in that folder, on which no server may be running. */
    public static void dropEntries(Path folder) throws IOException {
        new RaftFolder(folder).dropAll();
    }

    public void start() throws IOException {
        server.start();
        allowEviction();
    }

    /** Fails unless this node leads. Entries from one thread keep their order, though any of them may be lost. */
    public CompletableFuture<byte[]> propose(byte[] entry) {
        var request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(RatisSettings.GROUP)
                .setCallId(calls.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            // The server would hand the request to its division on another thread, and wait for that.
            return ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(request)
                    .thenCompose(reply -> reply.isSuccess()
                            ? CompletableFuture.completedFuture(
                                    reply.getMessage().getContent().toByteArray())
                            : CompletableFuture.<byte[]>failedFuture(reply.getException()));
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** The term, while this node leads and has applied all that earlier terms committed. */
    public OptionalLong leadingTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return info.isLeaderReady() && info.isAlive() && info.getCurrentTerm() == term
                ? OptionalLong.of(term)
                : OptionalLong.empty();
    }

    /**
     * For how long another node may have been leading, although this one has not stepped down. A follower that has answered lets
     * none be elected for an election timeout, so a sound leader has no doubt. One that does not lead gets {@link Integer#MAX_VALUE}.
     */
    public long leadDoubtMillis() {
        if (!division.getInfo().isLeader()) {
            return Integer.MAX_VALUE;
        }
        return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .mapToLong(follower ->
                        Math.max(0, follower.getLastRpcElapsedTimeMs() - RatisSettings.LEAST_ELECTION_MILLIS))
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    public Optional<String> leader() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
    }

    /** Whether the connection of the {@link #leader} has just ended, so that an election is near. */
    public boolean hasLeaderHungUp() {
        return hangUps.hasLeaderHungUp();
    }

    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    public ProgressMark mark() {
        EntryId last = EntryId.of(division.getRaftLog().getLastEntryTermIndex());
        return new ProgressMark(division.getInfo().getCurrentTerm(), last.max(machine.checkpoint()));
    }

    /** Reads the entries after the checkpoint whose term is later than that one. No leader may be writing meanwhile. */
    public void readEntriesAfterTerm(long term, Consumer<byte[]> reader) throws IOException {
        RaftLog log = division.getRaftLog();
        for (long index = machine.checkpoint().index() + 1; index < log.getNextIndex(); index++) {
            if (log.getTermIndex(index).getTerm() > term && log.get(index).hasStateMachineLogEntry()) {
                reader.accept(
                        log.get(index).getStateMachineLogEntry().getLogData().toByteArray());
            }
        }
    }

    /** False once Ratis has closed itself or its log, which it does on errors without telling anybody. */
    public boolean isAlive() {
        return division.getInfo().isAlive() && division.getRaftLog().isOpened();
    }

    /** Whether Ratis has given up an election without ending it, so that only a new run can take part in the next. */
    public boolean isStuckInElection() {
        return elections.isStuck(division.getInfo().isCandidate(), System.nanoTime());
    }

    /** A leader then has no need to wait long for a reply. */
    public void onFollowersSound() {
        votes.onFollowersSound();
    }

    /** It touches no file. */
    public Progress progress() {
        RaftLog log = division.getRaftLog();
        try {
            return new Progress(log.getFlushIndex(), log.getLastCommittedIndex(), log.getNextIndex() - 1);
        } catch (IllegalArgumentException | IllegalStateException _) {
            return Progress.NONE; // That is how Ratis says that this run has just been closed.
        }
    }

    /** Whether the leader has said that its log no longer reaches back to this node's. */
    public boolean wantsCheckpoint() {
        return machine.wantsCheckpoint();
    }

    public void stopWantingCheckpoint(Throwable reason) {
        machine.stopWantingCheckpoint(reason);
    }

    /** Purges the log up to the checkpoint before this one, so that a follower that lags a little needs none. */
    public void onCheckpoint(EntryId checkpoint) {
        EntryId previous = machine.checkpoint();
        machine.setCheckpoint(checkpoint);
        division.getRaftLog().purge(previous.index());
    }

    /** Drops the connection to a peer, which may be stuck. */
    public void reconnect(String peer) {
        server.getServerRpc().handleException(RaftPeerId.valueOf(peer), new IOException("it was unreachable"), true);
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private Parameters parameters(Parts parts) {
        var parameters = new Parameters();
        var incarnationHeader = new IncarnationHeader(parts.incarnations(), rollbackGuard);
        parameters.put(
                Transport.GUARD,
                new Transport.Guard(parts, incarnationHeader, elections, votes, () -> hangUps, this::recordMark),
                Transport.Guard.class);

        return parameters;
    }

    private void recordMark() {
        RaftLog log = division.getRaftLog();
        EntryId flushed = EntryId.of(log.getTermIndex(log.getFlushIndex()));
        long term = division.getInfo().getCurrentTerm();
        try {
            folder.syncTerm(term);
        } catch (IOException e) {
            // Ratis interrupts the threads of an election or a leadership that has ended, which fails their writes.
            if (!Thread.currentThread().isInterrupted()) {
                user.onFailure(e);
            }
            throw new UncheckedIOException(e);
        }
        rollbackGuard.willShow(new ProgressMark(term, flushed.max(machine.checkpoint())));
    }

    /** A leader may be heard before {@link #start} returns, and entries may be read before any is heard. */
    private void allowEviction() {
        segmentCache.allowEviction(division.getRaftLog());
    }

    private static RaftPeer peer(Member member) {
        String host = member.host().contains(":") ? "[" + member.host() + "]" : member.host();
        return RaftPeer.newBuilder()
                .setId(member.name())
                .setAddress(host + ":" + member.port())
                .build();
    }
}
