package skycube.hub.ledger;

import java.util.List;
import skycube.hub.model.Store;

/**
 * Changes of the totals that have been made in memory. Nobody sees them before they are synced: their news comes only
 * from {@link #sync}, and {@link SyncedWindows} calls that before it reads. Any thread may use it.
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

    /** A failed sync is not tried again, since a disk may report success for pages that it has dropped. */
    private synchronized void writeOnce() {
        if (state == State.UNUSABLE) {
            throw new IllegalStateException("the totals in memory have changes that are not on the disk");
        }
        if (state == State.APPLIED) {
            state = State.UNUSABLE;
            changes.commit();
            store.sync();
            state = State.SYNCED;
        }
    }
}
