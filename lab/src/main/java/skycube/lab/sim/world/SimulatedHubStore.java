package skycube.lab.sim.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Store;

/** A hub's store that loses as much in a crash as {@link Store} allows. Any thread may use it. */
public final class SimulatedHubStore implements Store {
    private final TreeMap<byte[], byte[]> synced = new TreeMap<>(Arrays::compareUnsigned);
    private final TreeMap<byte[], byte[]> current = new TreeMap<>(Arrays::compareUnsigned);
    private final List<List<Change>> unsynced = new ArrayList<>();
    private boolean isKnownCurrent;
    private boolean isKnownOld;
    private long writtenBytes;

    @Override
    public synchronized byte @Nullable [] get(byte[] key) {
        return current.get(key);
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        copyUnder(prefix).forEach(visitor);
    }

    private synchronized SortedMap<byte[], byte[]> copyUnder(byte[] prefix) {
        return new TreeMap<>(under(prefix, current));
    }

    @Override
    public synchronized void write(List<Change> changes) {
        unsynced.add(List.copyOf(changes));
        apply(changes, current);
        for (Change change : changes) {
            writtenBytes += change instanceof Put(byte[] key, byte[] value) ? key.length + value.length : 0;
        }
    }

    /** The keys and values of all puts since the hub started on this disk. */
    public synchronized long writtenBytes() {
        return writtenBytes;
    }

    @Override
    public synchronized void sync() {
        unsynced.forEach(changes -> apply(changes, synced));
        unsynced.clear();
    }

    @Override
    public boolean isKnownCurrent() {
        return isKnownCurrent;
    }

    @Override
    public boolean isKnownOld() {
        return isKnownOld;
    }

    /** The hub will find a hint of a later write, as when a backup is restored without a reboot. */
    public SimulatedHubStore besideNewerHint() {
        isKnownOld = true;
        return this;
    }

    @Override
    public void markCurrent() {
        isKnownCurrent = true;
    }

    /** What would be found after a crash now: all that was synced, and the first few writes since. */
    public synchronized SimulatedHubStore afterCrash(RandomGenerator random) {
        return withUnsyncedWrites(random.nextBoolean() ? 0 : random.nextInt(unsynced.size() + 1));
    }

    /** What would be found after a crash that loses all that it may. */
    public SimulatedHubStore afterWorstCrash() {
        return withUnsyncedWrites(0);
    }

    private synchronized SimulatedHubStore withUnsyncedWrites(int kept) {
        var found = new SimulatedHubStore();
        found.synced.putAll(synced);
        unsynced.subList(0, kept).forEach(changes -> apply(changes, found.synced));
        found.current.putAll(found.synced);
        return found;
    }

    private static void apply(List<Change> changes, TreeMap<byte[], byte[]> entries) {
        for (Change change : changes) {
            switch (change) {
                case Put(byte[] key, byte[] value) -> entries.put(key, value);
                case Remove(byte[] key) -> entries.remove(key);
                case Delete(byte[] prefix) -> under(prefix, entries).clear();
            }
        }
    }

    private static SortedMap<byte[], byte[]> under(byte[] prefix, TreeMap<byte[], byte[]> entries) {
        for (int length = prefix.length; length > 0; length--) {
            byte[] end = Arrays.copyOf(prefix, length);
            if (++end[length - 1] != 0) {
                return entries.subMap(prefix, end);
            }
        }
        return entries.tailMap(prefix);
    }
}
