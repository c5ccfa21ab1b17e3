package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Changes of any size that reach the store all or none, in bounded memory. Those that outgrow it are staged on the disk, and take
 * effect piece by piece once all are there. If a crash interrupts that, the next start finishes it. Safe for any thread, but
 * only one may be under way on a store.
 *
 * <pre>
 * 'x', a serial number   a staged piece: for each change its kind, its key, and a put's value
 * 'X'                    the number of pieces, from when all are staged until all have taken effect
 * </pre>
 */
final class AtomicWrite implements Consumer<Store.Change> {
    private static final StoreTable PIECES = StoreTable.STAGED_PIECES;
    private static final byte[] COUNT_KEY = StoreTable.STAGED_COUNT.prefix();
    private static final int PIECE_BYTES = 1 << 20;

    private static final int DELETE = 0;
    private static final int PUT = 1;
    private static final int REMOVE = 2;

    /** For a change's objects, and its place in the store's own batch. */
    private static final int CHANGE_BYTES = 100;

    private final Store store;
    private final long maxBytes;
    private final List<Store.Change> unstaged = new ArrayList<>();
    private long unstagedBytes;
    private long pieces;

    /** @param maxBytes how much of the changes may wait in memory */
    AtomicWrite(Store store, long maxBytes) {
        this.store = store;
        this.maxBytes = maxBytes;
    }

    /** Finishes a write that was staged in full before a crash, and drops one that was not. */
    static void recover(Store store) {
        if (store.get(COUNT_KEY) instanceof byte[] count) {
            applyStaged(store, new ByteReader(count).varint());
        } else if (store.get(keyOf(0)) != null) {
            store.write(List.of(new Store.Delete(PIECES.prefix())));
        }
    }

    @Override
    public synchronized void accept(Store.Change change) {
        unstaged.add(change);
        unstagedBytes += CHANGE_BYTES + (change instanceof Store.Put put ? put.value().length : 0);
        if (unstagedBytes > maxBytes) {
            stage();
        }
    }

    /** The changes take effect. Like any write, they may be lost until the store is synced. */
    synchronized void commit() {
        if (pieces > 0) {
            stage();
            store.write(List.of(
                    new Store.Put(COUNT_KEY, new ByteWriter().varint(pieces).toArray())));
            applyStaged(store, pieces);
        } else if (!unstaged.isEmpty()) {
            store.write(List.copyOf(unstaged));
            unstaged.clear();
        }
    }

    private void stage() {
        for (var left = unstaged.iterator(); left.hasNext(); pieces++) {
            var piece = new ByteWriter();
            while (left.hasNext() && piece.size() < PIECE_BYTES) {
                switch (left.next()) {
                    case Store.Put(byte[] key, byte[] value) ->
                        piece.oneByte(PUT).bytes(key).bytes(value);
                    case Store.Delete(byte[] prefix) -> piece.oneByte(DELETE).bytes(prefix);
                    case Store.Remove(byte[] key) -> piece.oneByte(REMOVE).bytes(key);
                }
            }
            store.write(List.of(new Store.Put(keyOf(pieces), piece.toArray())));
        }
        unstaged.clear();
        unstagedBytes = 0;
    }

    /** A piece is deleted in the step in which it takes effect, so none does so twice. */
    private static void applyStaged(Store store, long pieces) {
        for (long serial = 0; serial < pieces; serial++) {
            if (store.get(keyOf(serial)) instanceof byte[] piece) {
                var changes = new ArrayList<Store.Change>();
                for (var in = new ByteReader(piece); in.remaining() > 0; ) {
                    changes.add(
                            switch (in.below(REMOVE + 1)) {
                                case PUT -> new Store.Put(in.bytes(), in.bytes());
                                case REMOVE -> new Store.Remove(in.bytes());
                                default -> new Store.Delete(in.bytes());
                            });
                }
                changes.add(new Store.Delete(keyOf(serial)));
                store.write(changes);
            }
        }
        store.write(List.of(new Store.Delete(COUNT_KEY)));
    }

    private static byte[] keyOf(long serial) {
        return PIECES.key().fixed(serial).toArray();
    }
}
