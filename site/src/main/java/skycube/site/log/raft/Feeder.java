package skycube.site.log.raft;

import java.io.IOException;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/** The leader's sender to one follower, cured of three ways in which Ratis's own gets stuck. */
final class Feeder extends GrpcLogAppender {
    private final Transport.Guard guard;

    Feeder(RaftServer.Division server, LeaderState leader, FollowerInfo follower, Transport.Guard guard) {
        super(server, leader, follower);
        this.guard = guard;
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return ((Transport) getServer().getRaftServer().getServerRpc()).grpc;
    }

    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
        guard.beforeSend().run(); // Its commit index may count this node's own copy.
        return request == null
                ? null
                : request.toBuilder()
                        .setServerRequest(guard.envelope().address(request.getServerRequest()))
                        .build();
    }

    @Override
    public InstallSnapshotRequestProto newInstallSnapshotNotificationRequest(TermIndex firstInLog) {
        InstallSnapshotRequestProto request = super.newInstallSnapshotNotificationRequest(firstInLog);
        return request.toBuilder()
                .setServerRequest(guard.envelope().address(request.getServerRequest()))
                .build();
    }

    /** Ratis never goes back beyond what a follower once acknowledged. To count on less is always safe. */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            getFollower().setSnapshotIndex(replyNextIndex - 1); // The only call that can lower the match index.
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    /**
     * A follower whose checkpoint ends just before this log begins cannot be fed, as the term there is gone, yet it
     * would reply for ever that it needs no newer one. So it is told that the log begins one entry later.
     */
    @Override
    public @Nullable TermIndex shouldNotifyToInstallSnapshot() {
        TermIndex first = super.shouldNotifyToInstallSnapshot();
        return first == null || getPrevious(first.getIndex()) != null
                ? first
                : TermIndex.valueOf(first.getTerm(), first.getIndex() + 1);
    }

    /** Ratis would start another sender, but go on counting this one's acknowledgements. A new term starts clean. */
    @Override
    public void run() throws IOException {
        try {
            super.run();
        } catch (IOException | RuntimeException e) {
            if (isRunning()) {
                onFollowerTerm(getServer().getInfo().getCurrentTerm() + 1);
            }
            throw e;
        }
    }
}
