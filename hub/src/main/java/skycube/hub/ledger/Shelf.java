package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.Shape;
import skycube.hub.Store;
import skycube.wire.Plain;

/** The boards: all on disk, and the ones in use in memory too. Several threads may find boards, and add those of different views. */
final class Shelf {
    private static final char INDEX = 'i';
    private static final long IDLE_MILLIS = 120_000;

    private static final class Slot {
        /** Null while no fact has come. */
        @Nullable
        Shape shape;

        @Nullable
        Board board;
        /** Whether facts were thrown away, so that having no sheet no longer means having no records. */
        boolean wasCleared;

        long usedAt;
    }

    private final Store store;
    private final Map<BoardId, Slot> slots = new ConcurrentHashMap<>();
    private long now;

    Shelf(Store store, Now start) {
        this.store = store;
        now = start.elapsed();
        store.scan(new byte[] {INDEX}, (key, value) -> {
            var in = new ByteReader(value);
            Slot slot = slots.computeIfAbsent(BoardId.ofKey(key), _ -> new Slot());
            slot.wasCleared = in.flag();
            slot.shape = in.flag() ? Plain.readShape(in) : null;
            slot.usedAt = now;
        });
        // Every site will be waiting by the time that these are first needed.
        slots.keySet().stream()
                .filter(id -> id.window().end() > start.wall() - IDLE_MILLIS)
                .forEach(this::find);
    }

    @Nullable
    Board find(BoardId id) {
        Slot slot = slots.get(id);
        if (slot == null || slot.shape == null) {
            return null;
        }
        synchronized (slot) {
            if (slot.board == null) {
                slot.board = load(id, slot.shape);
            }
            slot.usedAt = now;
            return slot.board;
        }
    }

    Board findOrAdd(BoardId id, Shape shape, List<Store.Change> changes) {
        Slot slot = slots.computeIfAbsent(id, _ -> new Slot());
        if (slot.shape == null) {
            slot.shape = shape;
            slot.board = new Board(id, shape);
            changes.add(index(id, slot));
        }
        return requireNonNull(find(id));
    }

    /** Changes every board in turn, and leaves in memory only those that were there. */
    void forEach(Consumer<Board> change) {
        for (BoardId id : slots.keySet().stream().sorted().toList()) {
            boolean wasInMemory = isInMemory(id);
            if (find(id) instanceof Board board) {
                change.accept(board);
                requireNonNull(slots.get(id)).board = wasInMemory ? board : null;
            }
        }
    }

    boolean isInMemory(BoardId id) {
        return slots.get(id) instanceof Slot slot && slot.board != null;
    }

    boolean wasCleared(BoardId id) {
        Slot slot = slots.get(id);
        return slot != null && slot.wasCleared;
    }

    List<BoardId> unusedFor(long millis) {
        return slots.entrySet().stream()
                .filter(entry -> now - entry.getValue().usedAt >= millis)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    /** @param remember whether some bookmark still covers the window */
    void discard(BoardId id, boolean remember, List<Store.Change> changes) {
        Slot old = slots.remove(id);
        if (old != null && old.shape != null) {
            changes.add(new Store.Delete(id.key(Entries.TABLE).toArray()));
            changes.add(new Store.Delete(id.key(Run.TABLE).toArray()));
        }
        if (!remember) {
            changes.add(new Store.Delete(id.key(INDEX).toArray()));
            return;
        }
        var cleared = new Slot();
        cleared.wasCleared = true;
        cleared.usedAt = now;
        slots.put(id, cleared);
        if (old == null || old.shape != null) {
            changes.add(index(id, cleared));
        }
    }

    /** Lets go of the boards that were used longest ago. All their entries must have been written. */
    void trim(long memoryBytes, Now time) {
        now = time.elapsed();
        long held = 0;
        for (Slot slot : slots.values().stream()
                .filter(one -> one.board != null)
                .sorted(Comparator.comparingLong(one -> -one.usedAt))
                .toList()) {
            held += requireNonNull(slot.board).memoryBytes();
            // A board that is still being reported to would only be read straight back, and large ones spill anyway.
            if (now - slot.usedAt > (held > memoryBytes ? 10_000 : IDLE_MILLIS)) {
                slot.board = null;
            }
        }
    }

    /** Entries that cannot be replayed would fail again after each start, so they count as damage. */
    private Board load(BoardId id, Shape shape) {
        var board = new Board(id, shape);
        try {
            board.load(store);
        } catch (UncheckedIOException | CorruptException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new CorruptException("the stored totals of " + id + " cannot be replayed: " + e, e);
        }
        return board;
    }

    private static Store.Put index(BoardId id, Slot slot) {
        var out = new ByteWriter().flag(slot.wasCleared).flag(slot.shape != null);
        if (slot.shape != null) {
            Plain.write(slot.shape, out);
        }
        return new Store.Put(id.key(INDEX).toArray(), out.toArray());
    }
}
