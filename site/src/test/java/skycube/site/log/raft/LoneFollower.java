package skycube.site.log.raft;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import skycube.site.log.LogConfig.Member;
import skycube.site.log.TestKeys;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeMessage;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.port.PeerSocket;
import skycube.testing.Ports;

/** One real Raft server, whose two peers the test plays at its log port. They never answer its own calls. */
final class LoneFollower implements RunningRatisServer.User, Closeable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final long PEERS_INCARNATION = 7;

    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    final RunningRatisServer raft;
    /** Each flush of the log waits for this, and fails if it does. */
    volatile CompletableFuture<?> disk = CompletableFuture.completedFuture(null);

    volatile boolean hasAllRecords = true;

    private final ServerSocket peers = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final SharedMemoryMark memoryMark;
    private final NodeIncarnationTable incarnations;
    private final LogPort port;
    private final PeerDialer dialer;

    /** One connection of the leader of term 1, which is "a". */
    final class Feed {
        private final BlockingQueue<Optional<AppendEntriesReplyProto>> replies = new LinkedBlockingQueue<>();
        private final PeerSocket socket = new PeerSocket();

        Feed() throws IOException {
            dialer.connect(socket, ConnectionPurpose.RAFT, PATIENCE);
            Thread.startVirtualThread(this::readReplies);
        }

        Feed send(long first, long last) throws IOException {
            return send(first, last, -1);
        }

        Feed send(long first, long last, long committed) throws IOException {
            var request = AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(headerFrom("a"))
                    .setLeaderTerm(1)
                    .setLeaderCommit(committed);
            if (first > 0) {
                request.setPreviousLog(ofFirstTerm(first - 1));
            }
            for (long index = first; index <= last; index++) {
                request.addEntries(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(index)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())));
            }
            socket.write(new NodeMessage(RaftService.APPEND, request.build().toByteArray()));
            return this;
        }

        /** The last index that the next reply confirms: -1 if it confirms none, or the call fails. */
        long confirmed() throws InterruptedException {
            var reply = replies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            return reply.map(AppendEntriesReplyProto::getMatchIndex).orElse(-1L);
        }

        void hangUp() {
            socket.close();
        }

        boolean hasConfirmed() {
            return replies.stream().flatMap(Optional::stream).anyMatch(reply -> reply.getMatchIndex() >= 0);
        }

        private void readReplies() {
            try (socket) {
                while (true) {
                    replies.add(Optional.of(
                            AppendEntriesReplyProto.parseFrom(socket.read().result())));
                }
            } catch (IOException _) {
                replies.add(Optional.empty());
            }
        }
    }

    LoneFollower(Path folder, TestKeys keys) throws IOException {
        memoryMark = new SharedMemoryMark(folder.resolve("hints"), folder);
        var rollbackGuard = new RollbackGuard(memoryMark, () -> hasAllRecords);
        rollbackGuard.setFloor(ProgressMark.NONE);
        incarnations = new NodeIncarnationTable("self", memoryMark);
        incarnations.record("a", PEERS_INCARNATION);
        incarnations.record("b", PEERS_INCARNATION);
        incarnations.claimAfter(0, 1);
        incarnations.join();
        var tls = new NodeTls(keys.keys(), keys.trust());
        var self = new Member("self", "127.0.0.1", Ports.take());
        port = new LogPort(tls, self.name());
        port.open(self.host(), self.port());
        var parts = new RunningRatisServer.Parts(
                self,
                List.of(self, peer("a"), peer("b")),
                folder,
                tls,
                rollbackGuard,
                incarnations,
                port,
                _ -> {},
                this);
        raft = new RunningRatisServer(parts, EntryId.NONE, new RaftFolder(folder) {
            @Override
            void syncIfSegmentIsNew() throws IOException {
                if (!disk.handle((_, failure) -> failure == null).join()) {
                    throw new IOException("No space left on device");
                }
                super.syncIfSegmentIsNew();
            }
        });
        raft.start();
        dialer = self.dialer(tls);
    }

    Feed feed() throws IOException {
        return new Feed();
    }

    /** Whether "b" gets the vote of term 2, with a log that ends at that index of term 1. */
    CompletableFuture<Boolean> askForVote(long lastIndex) {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(headerFrom("b"))
                .setCandidateTerm(2)
                .setCandidateLastEntry(ofFirstTerm(lastIndex))
                .build();
        return CompletableFuture.supplyAsync(() -> isGranted(request), Thread::startVirtualThread);
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        for (long deadline = System.nanoTime() + PATIENCE.toNanos(); !condition.call(); Thread.sleep(1)) {
            if (System.nanoTime() > deadline) {
                throw new AssertionError("waited in vain for " + what);
            }
        }
    }

    @Override
    public byte[] apply(EntryId id, byte[] entry) {
        return entry;
    }

    @Override
    public void skip(EntryId id) {}

    @Override
    public void onFailure(Throwable cause) {
        failures.add(cause);
    }

    @Override
    public void close() throws IOException {
        try (memoryMark;
                port;
                raft;
                peers) {
            disk.complete(null);
        }
    }

    private boolean isGranted(RequestVoteRequestProto request) {
        try {
            return RequestVoteReplyProto.parseFrom(new RaftCaller(dialer).call(RaftService.VOTE, request, PATIENCE))
                    .getServerReply()
                    .getSuccess();
        } catch (IOException _) {
            return false;
        }
    }

    private Member peer(String name) {
        return new Member(name, "127.0.0.1", peers.getLocalPort());
    }

    private RaftRpcRequestProto headerFrom(String peer) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(peer))
                .setReplyId(ByteString.copyFromUtf8("self"))
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisSettings.GROUP.toByteString()))
                .addRepliedCallIds(PEERS_INCARNATION)
                .addRepliedCallIds(incarnations.claimed())
                .build();
    }

    private static TermIndexProto ofFirstTerm(long index) {
        return TermIndexProto.newBuilder().setTerm(1).setIndex(index).build();
    }
}
