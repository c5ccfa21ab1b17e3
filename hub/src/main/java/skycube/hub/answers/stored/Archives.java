package skycube.hub.answers.stored;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skycube.cube.Span;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.KeyFilter;
import skycube.hub.model.Store;

/** Reads the {@link Archive}s on the disk. It is safe for any thread. */
final class Archives {
    private static final int PARSED_LISTS = 64;

    @SuppressWarnings("ArrayRecordComponent")
    private record ParsedList(Archive.Series series, byte[] bytes, List<Archive> archives) {}

    private record Id(Archive.Series series, long id) {}

    private final Store store;
    private final long cacheBytes;

    /** An entry counts only while the store has those very bytes, so no writer has to know of it. */
    private final AtomicReferenceArray<ParsedList> parsed = new AtomicReferenceArray<>(PARSED_LISTS);

    /** A stream or a copy asks for one window after another. The least recently used comes first. */
    private final SequencedMap<Id, ArchivedRows> decoded = new LinkedHashMap<>();

    private long decodedBytes;

    Archives(Store store, long cacheBytes) {
        this.store = store;
        this.cacheBytes = cacheBytes;
    }

    List<Archive> of(Archive.Series series) {
        byte[] bytes = store.get(series.keyOfList());
        if (bytes == null) {
            return List.of();
        }
        int slot = Math.floorMod(series.hashCode(), PARSED_LISTS);
        ParsedList known = parsed.get(slot);
        if (known == null || !known.series.equals(series) || !Arrays.equals(known.bytes, bytes)) {
            known = new ParsedList(series, bytes, Archive.listOf(series, bytes));
            parsed.set(slot, known);
        }
        return known.archives;
    }

    Optional<Archive> with(Archive.Series series, Span window) {
        return of(series).stream().filter(archive -> archive.has(window)).findFirst();
    }

    Optional<Archive> with(long plan, Span window) {
        return with(Archive.Series.own(FinalKeys.hourOf(window), plan), window);
    }

    /** @throws ExpiredFinalException if it has just been deleted, as do the next methods */
    byte[] bytesOf(Archive archive, int block) {
        return ExpiredFinalException.unlessNull(store.get(archive.keyOf(block)));
    }

    ColumnBlock block(Archive archive, int block) {
        return ColumnBlock.read(bytesOf(archive, block));
    }

    ArchivedRows rows(Archive archive, IntStream blocks, KeyFilter filter) {
        return new ArchivedRows(blocks.mapToObj(block -> block(archive, block)).iterator(), filter);
    }

    ArchivedRows allRows(Archive archive) {
        var id = new Id(archive.series(), archive.id());
        synchronized (decoded) {
            if (decoded.get(id) instanceof ArchivedRows known) {
                decoded.putLast(id, known);
                return known;
            }
        }
        ArchivedRows rows = rows(archive, IntStream.range(0, archive.blocks()), KeyFilter.ALL);
        synchronized (decoded) {
            decodedBytes += decoded.putIfAbsent(id, rows) == null ? rows.memoryBytes() : 0;
            while (decoded.size() > 1
                    && (decodedBytes > cacheBytes
                            || !isStored(decoded.firstEntry().getKey()))) {
                decodedBytes -= decoded.pollFirstEntry().getValue().memoryBytes();
            }
        }
        return rows;
    }

    private boolean isStored(Id id) {
        return of(id.series).stream().anyMatch(archive -> archive.id() == id.id);
    }

    /** The changes that store that archive, with its blocks and then their ranges. */
    List<Store.Change> adding(Archive archive, List<byte[]> blocks, byte[] ranges) {
        var changes = new ArrayList<Store.Change>();
        blocks.forEach(block -> changes.add(new Store.Put(archive.keyOf(changes.size()), block)));
        changes.add(new Store.Put(archive.keyOf(FinalKeys.RANGES), ranges));
        var all = new ArrayList<>(of(archive.series()));
        all.add(archive);
        changes.add(new Store.Put(archive.series().keyOfList(), Archive.toBytes(all)));
        return changes;
    }

    /** The changes that take those windows out of the plan's archives of that hour. Their blocks expire with the hour. */
    List<Store.Change> deleting(long hour, long plan, Predicate<Span> isToGo) {
        var series = Archive.Series.own(hour, plan);
        List<Archive> before = of(series);
        List<Archive> left = before.stream()
                .map(archive -> archive.without(isToGo))
                .filter(archive -> !archive.headings().isEmpty())
                .toList();
        return left.equals(before) ? List.of() : List.of(new Store.Put(series.keyOfList(), Archive.toBytes(left)));
    }
}
