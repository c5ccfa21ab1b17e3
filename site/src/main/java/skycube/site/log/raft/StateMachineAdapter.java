package skycube.site.log.raft;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Hands Ratis's calls on to a {@link RunningRatisServer.User}. Ratis takes no snapshots: it is only told of checkpoints. */
final class StateMachineAdapter extends BaseStateMachine {
    private record Snapshot(TermIndex getTermIndex, List<FileInfo> getFiles) implements SnapshotInfo {}

    private final RunningRatisServer.User user;
    private final RaftFolder folder;
    private final Runnable beforeApply;
    private final Runnable beforeLeading;
    private final Runnable onNewLeader;
    private volatile EntryId checkpoint;
    private volatile @Nullable CompletableFuture<TermIndex> wantedCheckpoint;

    StateMachineAdapter(
            RunningRatisServer.User user,
            RaftFolder folder,
            EntryId checkpoint,
            Runnable beforeApply,
            Runnable beforeLeading,
            Runnable onNewLeader) {
        this.user = user;
        this.folder = folder;
        this.checkpoint = checkpoint;
        this.beforeApply = beforeApply;
        this.beforeLeading = beforeLeading;
        this.onNewLeader = onNewLeader;
        setLastAppliedTermIndex(TermIndex.valueOf(checkpoint.term(), checkpoint.index()));
    }

    EntryId checkpoint() {
        return checkpoint;
    }

    void setCheckpoint(EntryId newCheckpoint) {
        checkpoint = newCheckpoint;
    }

    boolean wantsCheckpoint() {
        CompletableFuture<TermIndex> wanted = wantedCheckpoint;
        return wanted != null && !wanted.isDone();
    }

    void stopWantingCheckpoint(Throwable reason) {
        CompletableFuture<TermIndex> wanted = wantedCheckpoint;
        if (wanted != null) {
            wanted.completeExceptionally(reason);
        }
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        EntryId last = checkpoint;
        return last.index() < 0 ? null : new Snapshot(TermIndex.valueOf(last.term(), last.index()), List.of());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        beforeApply.run();
        try {
            byte[] data = entry.getStateMachineLogEntry().getLogData().toByteArray();
            byte[] reply = user.apply(new EntryId(entry.getTerm(), entry.getIndex()), data);
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(Message.valueOf(UnsafeByteOperations.unsafeWrap(reply)));
        } catch (RuntimeException | Error e) {
            user.onFailure(e);
            throw e;
        }
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        user.skip(new EntryId(term, index));
        super.notifyTermIndexUpdated(term, index);
    }

    /** A new leader calls it before it writes or sends anything, and a follower before it appends that leader's entries. */
    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
        onNewLeader.run();
        try {
            if (self.getPeerId().equals(leader)) {
                beforeLeading.run();
            }
        } catch (IllegalStateException e) {
            user.onFailure(e);
            throw e;
        }
    }

    /** Ratis calls it before each flush of its log, and acknowledges nothing until it is done. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            folder.syncIfSegmentIsNew();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        user.onFailure(cause);
    }

    /**
     * Success is never reported: the node starts Ratis anew on the checkpoint instead. Ratis's own way purges the log
     * before the state is durable, and stays "in progress" for ever if the leader changes meanwhile.
     */
    @Override
    public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(RoleInfoProto role, TermIndex firstInLog) {
        var wanted = new CompletableFuture<TermIndex>();
        wantedCheckpoint = wanted;
        return wanted;
    }
}
