package skycube.site.log.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Ratis's gRPC transport, with the {@link RollbackGuard} applied to this node's own candidacy. Pausing elections will not do for
 * that: a node that times out while they are paused stays a candidate that never asks for a vote.
 */
final class Transport implements GrpcServices {
    static final String GUARD = Guard.class.getName();

    /** @param beforeSend stores the node's term, and records its mark with the gate */
    record Guard(Envelope envelope, ElectionWatch elections, SlowVotes votes, Runnable beforeSend) {}

    /** Ratis makes it by name. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return getClass().getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            Guard guard = parameters.getNonNull(GUARD, Guard.class);
            return new GrpcFactory(parameters) {
                @Override
                public GrpcServices newRaftServerRpc(RaftServer server) {
                    var confirmations =
                            new ConfirmationGuard(server, guard.envelope().gate(), guard.votes(), guard.beforeSend());
                    RaftServer guarded = new GuardedServer(server, confirmations).asRaftServer();
                    return new Transport((GrpcServicesImpl) super.newRaftServerRpc(guarded), guard);
                }

                @Override
                public LogAppender newLogAppender(
                        RaftServer.Division server, LeaderState state, FollowerInfo follower) {
                    return new Feeder(server, state, follower, guard);
                }
            };
        }
    }

    final GrpcServicesImpl grpc;
    private final Guard guard;

    private Transport(GrpcServicesImpl grpc, Guard guard) {
        this.grpc = grpc;
        this.guard = guard;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        guard.elections().onAsking();
        if (!guard.envelope().incarnations().hasJoined()
                || !RaftInterceptor.admits(guard.envelope().gate(), request)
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
        guard.beforeSend().run();
        return grpc.requestVote(request.toBuilder()
                .setServerRequest(guard.envelope().address(request.getServerRequest()))
                .build());
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        return grpc.appendEntries(request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        return grpc.installSnapshot(request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return grpc.startLeaderElection(request);
    }

    @Override
    public void handleException(RaftPeerId peer, Exception exception, boolean reconnect) {
        grpc.handleException(peer, exception, reconnect);
    }

    @Override
    public void notifyNotLeader(RaftGroupId group) {
        grpc.notifyNotLeader(group);
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        grpc.addRaftPeers(peers);
    }

    @Override
    public RpcType getRpcType() {
        return grpc.getRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return grpc.getInetSocketAddress();
    }

    @Override
    public void start() throws IOException {
        grpc.start();
    }

    @Override
    public void close() throws IOException {
        grpc.close();
    }
}
