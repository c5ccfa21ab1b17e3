package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import skycube.hub.model.Store;

/** Writes and syncs changes in the order in which they come. All that wait share one sync. Safe for any thread. */
final class GroupCommit {
    private record Entry(List<Store.Change> changes, Runnable then) {}

    private final Store store;
    private final Executor writer;
    private final List<Entry> waiting = new ArrayList<>();
    private boolean isScheduled;

    GroupCommit(Store store, Executor writer) {
        this.store = store;
        this.writer = writer;
    }

    /** @param then runs on the writer's thread, once the changes are on disk or the store has failed */
    synchronized void submit(List<Store.Change> changes, Runnable then) {
        waiting.add(new Entry(changes, then));
        schedule();
    }

    private void schedule() {
        if (!isScheduled && !waiting.isEmpty()) {
            isScheduled = true;
            writer.execute(this::commit);
        }
    }

    private void commit() {
        List<Entry> batch = take();
        try {
            store.write(
                    batch.stream().flatMap(entry -> entry.changes().stream()).toList());
            store.sync();
        } finally {
            batch.forEach(entry -> entry.then().run());
            end();
        }
    }

    private synchronized List<Entry> take() {
        List<Entry> batch = List.copyOf(waiting);
        waiting.clear();
        return batch;
    }

    private synchronized void end() {
        isScheduled = false;
        schedule();
    }
}
