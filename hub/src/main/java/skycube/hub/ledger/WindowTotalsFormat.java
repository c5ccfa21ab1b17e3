package skycube.hub.ledger;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.NumberedKeySet;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * A {@link WindowTotals} on disk.
 *
 * <pre>
 * key    'b', the window's id, a serial number
 * value  one or more entries
 * entry  site, the window's keys that no earlier entry has, a body
 * </pre>
 *
 * Keys that would make a value too long go before it, in entries that have an empty site and no body.
 */
final class WindowTotalsFormat {
    static final StoreTable TABLE = StoreTable.WINDOW_ENTRIES;

    record Entry(String site, ByteWriter body) {}

    private static final int MAX_KEY_BYTES = 1 << 20;
    private static final Entry ONLY_KEYS = new Entry("", new ByteWriter(0));

    private final WindowId id;
    private final NumberedKeySet keys;
    private int writtenKeys;
    private long values;
    private long bytes;

    WindowTotalsFormat(WindowId id, NumberedKeySet keys) {
        this.id = id;
        this.keys = keys;
    }

    long bytes() {
        return bytes;
    }

    /**
     * Fills the keys. The visitor gets each entry's site, and must read its whole body.
     *
     * @throws CorruptException only if the store is damaged
     */
    void load(Store store, BiConsumer<String, ByteReader> visitor) {
        store.scan(id.key(TABLE).toArray(), (_, value) -> {
            try {
                read(new ByteReader(value), visitor);
            } catch (CorruptException unreadable) {
                throw new IllegalStateException("the stored totals of " + id + " cannot be replayed", unreadable);
            }
            values++;
            bytes += value.length;
        });
        writtenKeys = keys.size();
    }

    void add(List<Entry> entries, Consumer<Store.Change> changes) {
        for (int end = endOfNextKeys(); end < keys.size(); end = endOfNextKeys()) {
            changes.accept(put(List.of(ONLY_KEYS), end));
        }
        changes.accept(put(entries, keys.size()));
    }

    Store.Delete clear() {
        writtenKeys = 0;
        values = 0;
        bytes = 0;
        return new Store.Delete(id.key(TABLE).toArray());
    }

    long values() {
        return values;
    }

    /** Takes a window's entries off the disk key by key, which spares the store reading them. */
    static void remove(WindowId id, long values, Consumer<Store.Change> changes) {
        for (long value = 0; value < values; value++) {
            changes.accept(new Store.Remove(keyOf(id, value)));
        }
    }

    private static byte[] keyOf(WindowId id, long value) {
        return id.key(TABLE).fixed(value).toArray();
    }

    private int endOfNextKeys() {
        int end = writtenKeys;
        for (long keyBytes = 0; end < keys.size() && keyBytes < MAX_KEY_BYTES; end++) {
            keyBytes += 1 + keys.length(end);
        }
        return end;
    }

    private Store.Put put(List<Entry> entries, int endOfKeys) {
        // A buffer that is just full is not copied again.
        int expectedBytes = ByteWriter.sizeOfVarint(endOfKeys - writtenKeys) - 1;
        for (int key = writtenKeys; key < endOfKeys; key++) {
            expectedBytes += ByteWriter.sizeOfVarint(keys.length(key)) + keys.length(key);
        }
        for (Entry entry : entries) {
            expectedBytes += entry.site.length() + entry.body.size() + 2;
        }
        var out = new ByteWriter(expectedBytes);
        for (Entry entry : entries) {
            out.text(entry.site).varint(endOfKeys - writtenKeys);
            for (; writtenKeys < endOfKeys; writtenKeys++) {
                out.bytes(keys.get(writtenKeys));
            }
            out.raw(entry.body.buffer(), 0, entry.body.size());
        }
        bytes += out.size();
        return new Store.Put(keyOf(id, values++), out.toArray());
    }

    private void read(ByteReader in, BiConsumer<String, ByteReader> visitor) {
        while (in.remaining() > 0) {
            String site = in.text();
            for (int left = in.count(); left > 0; left--) {
                keys.add(in.bytes());
            }
            if (!site.isEmpty()) {
                visitor.accept(site, in);
            }
        }
    }
}
