package skycube.site.log.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import skycube.site.log.LogConfig;
import skycube.site.log.port.ConnectionPurpose;

/**
 * Carries Ratis's requests over the log port, for one run of Ratis. It also applies the {@link RollbackGuard} to this node's own candidacy. Pausing elections will not do for
 * that: a node that times out while they are paused stays a candidate that never asks for a vote.
 */
final class Transport implements RaftServerRpc {
    static final String GUARD = Guard.class.getName();

    private static final Duration VOTE_PATIENCE = Duration.ofSeconds(3);
    /** A slow disk takes several syncs for a request. A connection to a node that was away is dropped sooner, by {@link RunningRatisServer#reconnect}. */
    private static final Duration LEADERS_PATIENCE = Duration.ofSeconds(30);

    /** @param beforeSend stores the node's term, and records its mark with the gate */
    record Guard(
            RunningRatisServer.Parts parts,
            IncarnationHeader incarnationHeader,
            ElectionWatch elections,
            SlowVoteTimeoutPolicy votes,
            Supplier<LeaderHangUpWatch> hangUps,
            Runnable beforeSend) {}

    /** Ratis makes it by name. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return getClass().getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return new Factory(this, parameters.getNonNull(GUARD, Guard.class));
        }
    }

    private record Factory(RpcType getRpcType, Guard guard) implements ServerFactory {
        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
            return new Transport(server, guard);
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
            return new FollowerAppender(
                    server, state, follower, (Transport) server.getRaftServer().getServerRpc());
        }
    }

    private final Guard guard;
    private final AppendAcknowledgementGuard acknowledgementGuard;
    private final Map<String, RaftCaller> callers;
    private final AtomicBoolean isOffered = new AtomicBoolean();

    private Transport(RaftServer server, Guard guard) {
        this.guard = guard;
        acknowledgementGuard = new AppendAcknowledgementGuard(
                server, guard.incarnationHeader().rollbackGuard(), guard.votes(), guard.beforeSend());
        callers = guard.parts().members().stream()
                .collect(Collectors.toMap(
                        LogConfig.Member::name,
                        member -> new RaftCaller(member.dialer(guard.parts().tls()))));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        guard.elections().onAsking();
        if (!guard.incarnationHeader().incarnations().hasJoined()
                || !RaftService.admits(guard.incarnationHeader().rollbackGuard(), request)
                || request.getPreVote() && !guard.votes().mayStand()) {
            return RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder()
                            .setReplyId(request.getServerRequest().getReplyId()))
                    .build();
        }
        RequestVoteReplyProto reply = guard.votes().ask(request, () -> send(request));
        if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
            guard.elections().onVoteGranted(request.getCandidateTerm());
        }
        // Ratis would discard the vote of a node with an empty log. That node's gate has already decided that it may
        // vote.
        return reply.toBuilder().clearLastEntry().build();
    }

    private RequestVoteReplyProto send(RequestVoteRequestProto request) throws IOException {
        guard.elections().onAsking();
        return RequestVoteReplyProto.parseFrom(call(
                RaftService.VOTE, request.getServerRequest(), request.toBuilder()::setServerRequest, VOTE_PATIENCE));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(call(
                RaftService.APPEND,
                request.getServerRequest(),
                request.toBuilder()::setServerRequest,
                LEADERS_PATIENCE));
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(call(
                RaftService.INSTALL,
                request.getServerRequest(),
                request.toBuilder()::setServerRequest,
                LEADERS_PATIENCE));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("a leader never hands its lead to a chosen node");
    }

    @Override
    public void handleException(RaftPeerId peer, Exception exception, boolean reconnect) {
        if (reconnect) {
            disconnect(peer);
        }
    }

    void disconnect(RaftPeerId peer) {
        Optional.ofNullable(callers.get(peer.toString())).ifPresent(RaftCaller::disconnect);
    }

    /** The members never change, and their addresses are the topology's to say. */
    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(
                guard.parts().self().host(), guard.parts().self().port());
    }

    /** To its peers, a node whose log does not run is unreachable, but for tunnels. */
    @Override
    public void start() {
        isOffered.set(true);
        var service = new RaftService(
                guard.incarnationHeader(), acknowledgementGuard, guard.hangUps().get());
        guard.parts().port().offer(ConnectionPurpose.RAFT, service);
        guard.parts().port().offer(ConnectionPurpose.CALLS, guard.parts().calls());
    }

    @Override
    public void close() {
        if (isOffered.getAndSet(false)) {
            guard.parts().port().withdraw(ConnectionPurpose.RAFT);
            guard.parts().port().withdraw(ConnectionPurpose.CALLS);
        }
        callers.values().forEach(RaftCaller::close);
    }

    /** The mark is stored first, since a request's term and commit index rest on this node's own disk. */
    private byte[] call(
            int kind,
            RaftRpcRequestProto header,
            Function<RaftRpcRequestProto, MessageLite.Builder> withHeader,
            Duration patience)
            throws IOException {
        guard.beforeSend().run();
        String peer = header.getReplyId().toStringUtf8();
        RaftCaller caller = callers.get(peer);
        if (caller == null) {
            throw new IOException("the topology has no node " + peer);
        }
        return caller.call(
                kind,
                withHeader.apply(guard.incarnationHeader().address(header)).build(),
                patience);
    }
}
