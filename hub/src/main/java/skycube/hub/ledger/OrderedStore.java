package skycube.hub.ledger;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Store;

/** A store whose writes and syncs come after another write, which may be under way on another thread. Reads do not wait. */
record OrderedStore(Store store, Runnable awaitEarlierWrite) implements Store {
    @Override
    public void write(List<Change> changes) {
        if (!changes.isEmpty()) {
            awaitEarlierWrite.run();
        }
        store.write(changes);
    }

    @Override
    public void sync() {
        awaitEarlierWrite.run();
        store.sync();
    }

    @Override
    public void markCurrent() {
        awaitEarlierWrite.run();
        store.markCurrent();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        store.scan(prefix, visitor);
    }

    @Override
    public byte @Nullable [] firstKeyFrom(byte[] prefix, byte[] from) {
        return store.firstKeyFrom(prefix, from);
    }

    @Override
    public boolean isSlow() {
        return store.isSlow();
    }

    @Override
    public long freeBytes() {
        return store.freeBytes();
    }

    @Override
    public boolean isKnownCurrent() {
        return store.isKnownCurrent();
    }

    @Override
    public boolean isKnownOld() {
        return store.isKnownOld();
    }
}
