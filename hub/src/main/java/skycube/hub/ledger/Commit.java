package skycube.hub.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;

/**
 * Changes of the totals that have been made in memory. Nobody is shown them before they are synced: {@link SyncedWindows} calls
 * {@link #sync} before it reads. Any thread may use it.
 */
public final class Commit {
    private enum State {
        /** The totals are half changed. A commit whose changing or syncing has failed stays so for good. */
        UNUSABLE,
        APPLIED,
        SYNCED
    }

    private final Store store;
    private final AtomicWrite changes;
    private volatile State state = State.UNUSABLE;
    private List<WindowStore.News> news = List.of();

    private @Nullable RuntimeException failureInBackground;

    Commit(Store store, AtomicWrite changes) {
        this.store = store;
        this.changes = changes;
    }

    /** One that adds nothing, and so needs no sync. */
    static Commit empty(Store store) {
        var commit = new Commit(store, new AtomicWrite(store, 0));
        commit.onNothingChanged();
        return commit;
    }

    AtomicWrite changes() {
        return changes;
    }

    void onNothingChanged() {
        state = State.SYNCED;
    }

    Commit applied(List<WindowStore.News> changed) {
        news = changed;
        state = State.APPLIED;
        return this;
    }

    /** Writes and syncs the changes, or waits for the thread that is doing so. Returns which windows have changed. */
    public List<WindowStore.News> sync() {
        if (state != State.SYNCED) {
            writeOnce();
        }
        return news;
    }

    /** Has another thread sync it, unless somebody needs that sooner. Returns which windows have changed. */
    public List<WindowStore.News> syncInBackground(WorkerPool workerPool) {
        workerPool.execute(this::syncOrKeepFailure);
        return news;
    }

    /** As {@link #sync}, but it does nothing while the totals are being changed. */
    synchronized void syncIfApplied() {
        if (state == State.APPLIED || failureInBackground != null) {
            writeOnce();
        }
    }

    private synchronized void syncOrKeepFailure() {
        try {
            syncIfApplied();
        } catch (RuntimeException failure) {
            failureInBackground = failure;
        }
    }

    /** A failed sync is not tried again, since a disk may report success for pages that it has dropped. */
    private synchronized void writeOnce() {
        if (state == State.UNUSABLE) {
            throw failureInBackground != null
                    ? failureInBackground
                    : new IllegalStateException("the totals in memory have changes that are not on the disk");
        }
        if (state == State.APPLIED) {
            state = State.UNUSABLE;
            changes.commit();
            store.sync();
            state = State.SYNCED;
        }
    }
}
