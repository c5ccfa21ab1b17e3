package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.Shape;
import skycube.hub.Crew;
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
        /** Whether a failure threw them away, while answers still rested on them. */
        boolean hasLostFacts;

        long usedAt;
        final BoardCharge charge = new BoardCharge();
    }

    private final Store store;
    private final Crew crew;
    private final Map<BoardId, Slot> slots = new ConcurrentHashMap<>();
    private final long maxHeapBytes;
    private long now;

    /** @param heapBytes the hub's, of which the boards may take half */
    Shelf(Store store, Crew crew, long heapBytes, Now start) {
        maxHeapBytes = heapBytes / 2;
        this.store = store;
        this.crew = crew;
        now = start.elapsed();
        store.scan(new byte[] {INDEX}, (key, value) -> {
            var in = new ByteReader(value);
            Slot slot = slots.computeIfAbsent(BoardId.ofKey(key), _ -> new Slot());
            slot.wasCleared = in.flag();
            slot.shape = in.flag() ? Plain.readShape(in) : null;
            slot.hasLostFacts = in.remaining() > 0 && in.flag();
            slot.usedAt = now;
        });
        // Every site will be waiting by the time that these are first needed.
        Iterator<BoardId> recent = slots.keySet().stream()
                .filter(id -> id.window().end() > start.wall() - IDLE_MILLIS)
                .iterator();
        for (long loaded = 0; recent.hasNext() && loaded < maxHeapBytes; ) {
            loaded += find(recent.next()) instanceof Board board ? board.heapBytes() : 0;
        }
    }

    @Nullable
    Board find(BoardId id) {
        Slot slot = slots.get(id);
        if (slot == null) {
            return null;
        }
        synchronized (slot) {
            if (slot.shape == null) {
                return null;
            }
            if (slot.board == null) {
                slot.board = load(id, slot.shape);
            }
            slot.usedAt = now;
            return slot.board;
        }
    }

    Board findOrAdd(BoardId id, Shape shape, List<Store.Change> changes) {
        if (find(id) instanceof Board board) {
            return board;
        }
        Slot slot = slots.computeIfAbsent(id, _ -> new Slot());
        slot.shape = shape;
        slot.board = new Board(id, shape);
        slot.usedAt = now;
        changes.add(index(id, slot));
        return slot.board;
    }

    /** Changes every board in turn, and leaves in memory only those that were there. */
    void forEach(Consumer<Board> change) {
        for (BoardId id : slots.keySet().stream().sorted().toList()) {
            boolean wasInMemory = isInMemory(id);
            if (find(id) instanceof Board board) {
                change.accept(board);
                slots.computeIfPresent(id, (_, slot) -> {
                    slot.board = wasInMemory ? board : null;
                    return slot;
                });
            }
        }
    }

    /** The board must be on the shelf. */
    BoardCharge chargeOf(BoardId id) {
        return requireNonNull(slots.get(id)).charge;
    }

    Stream<BoardCharge> charges() {
        return slots.values().stream().map(slot -> slot.charge);
    }

    boolean isInMemory(BoardId id) {
        return slots.get(id) instanceof Slot slot && slot.board != null;
    }

    List<Board> inMemory() {
        return slots.values().stream()
                .map(slot -> slot.board)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean hasHistograms(BoardId id) {
        return slots.get(id) instanceof Slot slot && slot.shape != null && slot.shape.distributions() > 0;
    }

    boolean hasLostFacts(BoardId id) {
        return slots.get(id) instanceof Slot slot && slot.hasLostFacts;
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

    /** @param coveredBy a site whose bookmark still covers the window, so that the loss of its facts must be remembered */
    void discard(BoardId id, Optional<String> coveredBy, List<Store.Change> changes) {
        Slot old = slots.remove(id);
        if (old != null && old.shape != null) {
            deleteFacts(id, changes);
        }
        if (coveredBy.isEmpty()) {
            changes.add(new Store.Delete(id.key(INDEX).toArray()));
            return;
        }
        var cleared = new Slot();
        cleared.wasCleared = true;
        cleared.charge.assignTo(coveredBy.get());
        cleared.usedAt = now;
        slots.put(id, cleared);
        if (old == null || old.shape != null || old.hasLostFacts) {
            changes.add(index(id, cleared));
        }
    }

    /** Throws away a board that answers still rest on, and remembers that. */
    void discardAsLost(BoardId id, List<Store.Change> changes) {
        Slot slot = requireNonNull(slots.get(id));
        slot.shape = null;
        slot.board = null;
        slot.wasCleared = true;
        slot.hasLostFacts = true;
        deleteFacts(id, changes);
        changes.add(index(id, slot));
    }

    /** Lets go of the boards that were used longest ago. All their entries must have been written. */
    void trim(long memoryBytes, Now time) {
        now = time.elapsed();
        trim(memoryBytes);
    }

    /** Lets go of only as many as the heap has no room for. */
    void trimToHeap() {
        trim(Long.MAX_VALUE);
    }

    private void trim(long memoryBytes) {
        long held = 0;
        long heldInHeap = 0;
        for (Slot slot : slots.values().stream()
                .filter(one -> one.board != null)
                .sorted(Comparator.comparingLong(one -> -one.usedAt))
                .toList()) {
            held += requireNonNull(slot.board).memoryBytes();
            heldInHeap += slot.board.heapBytes();
            // A board that is still being reported to would only be read straight back, and large ones spill anyway.
            if (now - slot.usedAt > (held > memoryBytes ? 10_000 : IDLE_MILLIS) || heldInHeap > maxHeapBytes) {
                slot.board = null;
            }
        }
    }

    /**
     * Null if the entries cannot be replayed, although the store found them sound. That is a bug, which the other hub
     * would meet too, and at each start. So it costs this board and not the store.
     */
    private @Nullable Board load(BoardId id, Shape shape) {
        var board = new Board(id, shape);
        try {
            board.load(store);
            return board;
        } catch (UncheckedIOException | CorruptException ofDiskOrStore) {
            throw ofDiskOrStore;
        } catch (RuntimeException failure) {
            crew.report(id.window(), failure);
            var changes = new ArrayList<Store.Change>();
            discardAsLost(id, changes);
            store.write(changes);
            return null;
        }
    }

    private static void deleteFacts(BoardId id, List<Store.Change> changes) {
        changes.add(new Store.Delete(id.key(Entries.TABLE).toArray()));
        changes.add(new Store.Delete(id.key(Run.TABLE).toArray()));
    }

    private static Store.Put index(BoardId id, Slot slot) {
        var out = new ByteWriter().flag(slot.wasCleared).flag(slot.shape != null);
        if (slot.shape != null) {
            Plain.write(slot.shape, out);
        }
        return new Store.Put(
                id.key(INDEX).toArray(), out.flag(slot.hasLostFacts).toArray());
    }
}
