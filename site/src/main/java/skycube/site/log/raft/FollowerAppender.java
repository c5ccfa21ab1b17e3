package skycube.site.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * The leader's sender to one follower. It sends one request at a time, and its thread waits for the reply: a follower syncs
 * each request on its own, so more of them would only add syncs. Only a reply that confirms entries counts towards a commit.
 */
final class FollowerAppender extends LogAppenderBase {
    /** While entries come at least this often, the next one tells the follower of a commit. That halves the requests. */
    private static final long BUSY_MILLIS = 130;

    private static final int QUICK_RETRIES = 10;
    private static final long QUICK_RETRY_MILLIS = 5;
    private static final long RETRY_MILLIS = 250;

    private final Transport transport;
    /** Ratis's own signal is lost if it comes just before the wait. */
    private final Semaphore news = new Semaphore(0);

    private Timestamp entriesSentAt = Timestamp.currentTime().addTimeMs(-BUSY_MILLIS);
    private boolean isBusy;
    private long toldCommit = RaftLog.INVALID_LOG_INDEX;
    private int setbacks;

    FollowerAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower, Transport transport) {
        super(server, leader, follower);
        this.transport = transport;
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    @Override
    public void notifyLogAppender() {
        news.release();
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        CompletableFuture<LifeCycle.State> stopped = super.stopAsync();
        transport.disconnect(getFollowerId()); // An interrupt does not end a wait for the socket.
        return stopped;
    }

    /** After a failure Ratis would start another sender, but go on counting this one's acknowledgements. A new term starts clean. */
    @Override
    public void run() throws IOException, InterruptedException {
        try {
            while (isRunning()) {
                news.drainPermits();
                if (millisUntilDue() > 0) {
                    var _ = news.tryAcquire(millisUntilDue(), MILLISECONDS);
                } else if (sendNext()) {
                    setbacks = 0;
                } else {
                    Thread.sleep(++setbacks <= QUICK_RETRIES ? QUICK_RETRY_MILLIS : RETRY_MILLIS);
                }
            }
        } catch (IOException | RuntimeException e) {
            if (isRunning()) {
                onFollowerTerm(getServer().getInfo().getCurrentTerm() + 1);
            }
            throw e;
        }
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

    private long millisUntilDue() {
        if (hasAppendEntries()) {
            return 0;
        }
        long untilCommitIsTold = isBusy ? BUSY_MILLIS - entriesSentAt.elapsedTimeMs() : 0;
        boolean hasCommitToTell = getRaftLog().getLastCommittedIndex() > toldCommit;
        return Math.min(getHeartbeatWaitTimeMs(), hasCommitToTell ? untilCommitIsTold : Long.MAX_VALUE);
    }

    /** Returns whether the follower took the request. */
    private boolean sendNext() throws RaftLogIOException {
        TermIndex firstInLog = shouldNotifyToInstallSnapshot();
        try {
            if (firstInLog != null) {
                announceLogStart(firstInLog);
            }
            var request = newAppendEntriesRequest(CallId.getAndIncrement(), firstInLog != null || !hasAppendEntries());
            return request != null && send(request) && firstInLog == null;
        } catch (RaftLogIOException e) {
            throw e;
        } catch (IOException e) {
            LOG.debug("{} has no reply: {}", this, e.toString());
            return false;
        }
    }

    private boolean send(AppendEntriesRequestProto request) throws IOException {
        boolean isHeartbeat = request.getEntriesCount() == 0;
        var sentAt = Timestamp.currentTime();
        if (!isHeartbeat) {
            isBusy = entriesSentAt.elapsedTimeMs() < BUSY_MILLIS;
            entriesSentAt = sentAt;
        }
        resetHeartbeatTrigger();
        getFollower().updateLastRpcSendTime(isHeartbeat);
        AppendEntriesReplyProto reply = transport.appendEntries(request);
        getFollower().updateLastRespondedAppendEntriesSendTime(sentAt);
        getFollower().updateLastRpcResponseTime();
        switch (reply.getResult()) {
            case SUCCESS -> onTaken(request, reply);
            case NOT_LEADER -> onFollowerTerm(reply.getTerm());
            case INCONSISTENCY ->
                goBack(
                        isHeartbeat
                                ? RaftLog.INVALID_LOG_INDEX
                                : request.getEntries(0).getIndex(),
                        reply.getNextIndex());
            case UNRECOGNIZED -> throw new ProtocolException("the reply has an unknown result");
        }
        getLeaderState().onAppendEntriesReply(this, reply);
        return reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && (isHeartbeat || reply.getMatchIndex() >= 0);
    }

    /** A follower that lacks records takes only the entries that are committed already. It is offered the rest again. */
    private void onTaken(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        toldCommit = request.getLeaderCommit();
        getFollower().updateCommitIndex(reply.getFollowerCommit());
        if (reply.getMatchIndex() >= 0) {
            getFollower().updateMatchIndex(reply.getMatchIndex());
            getFollower().updateNextIndex(reply.getMatchIndex() + 1);
            if (reply.getMatchIndex() > getRaftLog().getLastCommittedIndex()) {
                getLeaderState().onFollowerSuccessAppendEntries(getFollower());
            }
        }
    }

    /** Ratis by itself never goes back beyond what a follower once acknowledged. To count on less is always safe. */
    private void goBack(long firstSent, long followersNext) {
        if (followersNext <= getFollower().getMatchIndex()) {
            getFollower().setSnapshotIndex(followersNext - 1); // The only call that can lower the match index.
        }
        getFollower().setNextIndex(getNextIndexForInconsistency(firstSent, followersNext));
    }

    /** A follower that needs a checkpoint fetches it, and starts Ratis anew on it. See {@link StateMachineAdapter}. */
    private void announceLogStart(TermIndex firstInLog) throws IOException {
        getFollower().updateLastRpcSendTime(false);
        InstallSnapshotReplyProto reply = transport.installSnapshot(newInstallSnapshotNotificationRequest(firstInLog));
        getFollower().updateLastRpcResponseTime();
        if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
            onFollowerTerm(reply.getTerm());
        } else if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
            getFollower().setSnapshotIndex(reply.getSnapshotIndex());
        }
    }
}
