package skycube.site.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;

/**
 * Stands between the other nodes and Ratis, and enforces the rule on which every receipt rests.
 *
 * <ol>
 *   <li><b>One step.</b> From the check of a request's term until its entries are synced, the node grants no vote and
 *       takes no other entries. Ratis alone would append up to seconds after the check, and would confirm at once an
 *       entry that it is still writing or has failed to write, if that entry came again.
 *   <li><b>Kept.</b> All that the next start needs in order to keep those entries is stored before the reply.
 *   <li><b>Usable.</b> A node that lacks records can neither vote nor lead, so no commit may rest on its copy. It takes
 *       only entries that the other two have committed already.
 * </ol>
 *
 * <p>Each call blocks until its reply is safe to send. Safe for any thread.
 */
final class AppendAcknowledgementGuard {
    /** A request waits no longer for its turn, so a disk that hangs does not collect waiting threads. */
    private static final long STEP_WAIT_SECONDS = 5;

    /** A server that closes leaves its writes unfinished for ever, so a wait for one looks up this often. */
    private static final long CLOSE_CHECK_MILLIS = 100;

    private interface Step<R> {
        R take() throws IOException, InterruptedException;
    }

    private final RaftServer server;
    private final RollbackGuard rollbackGuard;
    private final SlowVoteTimeoutPolicy votes;
    private final Runnable storeMark;
    private final Lock step = new ReentrantLock(true);

    /** @param storeMark stores the node's term, and records its mark with the gate */
    AppendAcknowledgementGuard(
            RaftServer server, RollbackGuard rollbackGuard, SlowVoteTimeoutPolicy votes, Runnable storeMark) {
        this.votes = votes;
        this.server = server;
        this.rollbackGuard = rollbackGuard;
        this.storeMark = storeMark;
    }

    AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        boolean isHeartbeat = request.getEntriesCount() == 0;
        // A heartbeat that brings no new term changes neither the term nor the log.
        boolean changesNothing = isHeartbeat && request.getLeaderTerm() <= currentTerm();
        return answer(changesNothing, () -> appendAndSync(usablePart(request)));
    }

    /** A pre-vote promises nothing. */
    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        SlowVoteTimeoutPolicy.Call vote = () -> answer(request.getPreVote(), () -> server.requestVote(request));
        return request.getPreVote() ? vote.make() : votes.answer(vote);
    }

    InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return answer(false, () -> server.installSnapshot(request));
    }

    private <R> R answer(boolean changesNothing, Step<R> work) throws IOException {
        try {
            R reply = changesNothing ? work.take() : alone(work);
            storeMark.run();
            return reply;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private <R> R alone(Step<R> work) throws IOException, InterruptedException {
        if (!step.tryLock(STEP_WAIT_SECONDS, SECONDS)) {
            throw new IOException("this node is still writing an earlier request");
        }
        try {
            return work.take();
        } finally {
            step.unlock();
        }
    }

    /** The leader sends the rest again. */
    private AppendEntriesRequestProto usablePart(AppendEntriesRequestProto request) {
        if (rollbackGuard.hasAllRecords()) {
            return request;
        }
        var committed = request.getEntriesList().stream()
                .takeWhile(entry -> entry.getIndex() <= request.getLeaderCommit())
                .toList();
        return request.toBuilder().clearEntries().addAllEntries(committed).build();
    }

    private AppendEntriesReplyProto appendAndSync(AppendEntriesRequestProto request)
            throws IOException, InterruptedException {
        AppendEntriesReplyProto reply = await(server.appendEntriesAsync(request));
        // Only a reply that confirms entries has a match index.
        while (reply.getMatchIndex() > openDivision().getRaftLog().getFlushIndex()) {
            Thread.sleep(1);
        }
        if (reply.getMatchIndex() >= 0 && currentTerm() != request.getLeaderTerm()) {
            throw new IOException("this node has begun a later term meanwhile");
        }
        return reply;
    }

    private <R> R await(CompletableFuture<R> pending) throws IOException, InterruptedException {
        while (true) {
            try {
                return pending.get(CLOSE_CHECK_MILLIS, MILLISECONDS);
            } catch (TimeoutException _) {
                openDivision();
            } catch (ExecutionException e) {
                throw new IOException("the request could not be written", e.getCause());
            }
        }
    }

    private long currentTerm() throws IOException {
        return openDivision().getInfo().getCurrentTerm();
    }

    private RaftServer.Division openDivision() throws IOException {
        RaftServer.Division division = server.getDivision(RatisSettings.GROUP);
        if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
            throw new IOException("the log has closed");
        }
        return division;
    }
}
