package skycube.hub;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import skycube.hub.model.Store;

/** A store that can lose all that was not synced. */
public final class MemoryStore implements Store {
    private SortedMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    private SortedMap<byte[], byte[]> synced = new TreeMap<>(entries);
    private long freeBytes = Long.MAX_VALUE;
    private boolean failsNextSync;

    public void setFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    public int size() {
        return entries.size();
    }

    public void failNextSync() {
        failsNextSync = true;
    }

    public void losePower() {
        entries = new TreeMap<>(synced);
    }

    @Override
    public byte[] get(byte[] key) {
        return entries.get(key);
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        keysUnder(prefix).forEach(key -> visitor.accept(key, entries.get(key)));
    }

    @Override
    public void write(List<Change> changes) {
        for (Change change : changes) {
            switch (change) {
                case Put(byte[] key, byte[] value) -> entries.put(key, value);
                case Remove(byte[] key) -> entries.remove(key);
                case Delete(byte[] prefix) -> keysUnder(prefix).forEach(entries::remove);
            }
        }
    }

    @Override
    public void sync() {
        if (failsNextSync) {
            failsNextSync = false;
            throw new UncheckedIOException(new IOException("input/output error"));
        }
        synced = new TreeMap<>(entries);
    }

    private List<byte[]> keysUnder(byte[] prefix) {
        return entries.tailMap(prefix).keySet().stream()
                .takeWhile(beginsWith(prefix))
                .toList();
    }

    private static Predicate<byte[]> beginsWith(byte[] prefix) {
        return key -> key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
