package skycube.site.log.store;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skycube.cube.ByteWriter;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.RecordsBehindException;
import skycube.site.RetentionHorizon;
import skycube.site.log.state.BatchSlices;
import skycube.site.log.state.RecordWriter;
import skycube.site.log.store.SegmentIndex.Stretch;

/**
 * Stores a site's records in segment files. They keep the encoding that they had in the log until the {@link
 * SegmentSorter} replaces the file. A batch is always written at the offset that the index gives, so a replay after a
 * crash and a repair both just write the same bytes again. A reader that meets damage waits for the {@link
 * SegmentRepairer}, and goes on.
 */
public final class SegmentStore implements RecordWriter {
    /** A segment ends at this size or age. Both are part of the format, because every node must cut alike. */
    static final long SEGMENT_BYTES = 32 << 20;

    static final long SEGMENT_MILLIS = 600_000;

    /** What a checkpoint must sync before it is written, and may delete after. */
    record Chores(List<Long> unsynced, long position, List<Long> expired) {}

    private record Part(SegmentIndex.Content content, Stretch stretch) {}

    private final SegmentFolder folder;
    private final Schema schema;
    private final SegmentAppender appender;
    private SegmentCatalog index = new SegmentCatalog();
    private long syncedPosition;
    /** The segments that the index has dropped, and that the last checkpoint may still name. */
    private final NavigableSet<Long> expired = new TreeSet<>();

    /** By the name of each segment that the sorter has handled, how much smaller its file is than the plain form. */
    private final Map<Long, Long> savedBySorting = new HashMap<>();

    private long savedBytes;

    public SegmentStore(SegmentFolder folder, Schema schema) {
        this.folder = folder;
        this.schema = schema;
        appender = new SegmentAppender(folder);
    }

    /** Goes on from a checkpoint's index. */
    public synchronized void reset(SegmentCatalog newIndex) throws IOException {
        appender.discard();
        index = newIndex;
        expired.clear();
        savedBySorting.clear();
        savedBytes = 0;
        syncedPosition = index.position;
        folder.inspect(index.contents());
    }

    @Override
    public void add(PositionedBatch booked, byte[] encoded) {
        var batchSlices = BatchSlices.of(booked);
        var header = BatchHeader.of(booked, batchSlices, encoded);
        SegmentIndex segment = segmentFor(booked);
        SegmentIndex.Content before = segment.content();
        if (before.name() == booked.position()) {
            appender.write(before.name(), 0, BatchHeader.FILE_HEAD);
        }
        appender.write(before.name(), before.length(), header.head());
        appender.write(before.name(), before.length() + BatchHeader.HEAD_BYTES, encoded);
        synchronized (this) {
            index.add(segment, header, batchSlices);
            index.seals.countLate(header.late());
            index.position = booked.position();
        }
    }

    @Override
    public synchronized void endSegment() {
        Optional.ofNullable(index.segments().lastEntry())
                .ifPresent(newest -> newest.getValue().end());
    }

    @Override
    public void flush() {
        appender.flush();
    }

    @Override
    public synchronized void seal(long position, long sealedBefore, RetentionHorizon horizon) {
        index.seals.add(position, sealedBefore, horizon);
        index.position = position;
        for (long name : index.dropExpired(horizon.recordsFrom())) {
            expired.add(name);
            forgetSorted(name);
        }
    }

    @Override
    public void scan(Span span, long throughPosition, Consumer<PositionedBatch> reader) {
        parts(span, throughPosition).forEach(part -> scan(read(part, span, throughPosition, Optional.empty()), reader));
    }

    @Override
    public List<Piece> pieces(Span span, long throughPosition, Interest interest) {
        return parts(span, throughPosition).stream()
                .<Piece>map(part -> reader -> scan(read(part, span, throughPosition, Optional.of(interest)), reader))
                .toList();
    }

    /** A stripe is about one segment. */
    @Override
    public synchronized long[] stripeStarts(Span span) {
        return index.segmentsIn(span).stream()
                .mapToLong(segment -> segment.within(span).firstKey())
                .sorted()
                .distinct()
                .toArray();
    }

    private static void scan(SegmentRangeReader rangeReader, Consumer<PositionedBatch> reader) {
        rangeReader.forEach(SegmentSection::records, batches -> batches.forEachOrdered(reader));
    }

    @Override
    public long late(Span span, long throughPosition) {
        long late;
        Span kept;
        List<Part> parts;
        synchronized (this) {
            late = index.seals.expiredLate(span);
            kept = index.seals.keptPartOf(span);
            parts = parts(kept, throughPosition);
        }
        for (Part part : parts) {
            late += part.stretch().lastLatePosition() <= throughPosition
                    ? part.stretch().late()
                    : countLate(part, kept, throughPosition);
        }
        return late;
    }

    private long countLate(Part part, Span span, long throughPosition) {
        var late = new LongAdder();
        read(part, span, throughPosition, Optional.empty()).forEach(SegmentSection::late, late::add);
        return late.sum();
    }

    @Override
    public synchronized long sealPosition(long millis) {
        if (!index.seals.hasSealed(millis)) {
            throw new RecordsBehindException("the seal of " + millis);
        }
        return index.seals.position(millis);
    }

    @Override
    public synchronized long[] slices(Span span) {
        return index.slices(span);
    }

    @Override
    public synchronized long[] sealedSlices(Span span, long position) {
        requireReached(position);
        return index.slices(span);
    }

    @Override
    public synchronized RetentionHorizon horizon() {
        return index.seals.horizon();
    }

    /** The size of all files. */
    public synchronized long bytes() {
        return index.bytes() - savedBytes;
    }

    /**
     * The oldest segment that the sorter has not handled, if a later one had begun by that sealed time. The last
     * checkpoint names that later one, so no replay will write to the returned one.
     */
    synchronized Optional<SegmentIndex.Content> dueForSorting(long endedBy, Set<Long> excepted) {
        SegmentIndex before = null;
        for (SegmentIndex segment :
                index.segments().headMap(syncedPosition, true).values()) {
            if (before != null
                    && !savedBySorting.containsKey(before.content().name())
                    && !excepted.contains(before.content().name())) {
                return Optional.of(before.content()).filter(_ -> segment.begunAt() <= endedBy);
            }
            before = segment;
        }
        return Optional.empty();
    }

    /** Notes that the sorter has handled a segment, whose file now has that size. */
    synchronized void noteSorted(SegmentIndex.Content content, long fileBytes) {
        if (index.segments().containsKey(content.name())
                && savedBySorting.putIfAbsent(content.name(), content.length() - fileBytes) == null) {
            savedBytes += content.length() - fileBytes;
        }
    }

    /** The segment's file has been replaced or dropped. */
    synchronized void forgetSorted(long name) {
        savedBytes -= Objects.requireNonNullElse(savedBySorting.remove(name), 0L);
    }

    /**
     * Deletes the files of records that have expired at the other nodes, for a node that cannot follow the log until it
     * has room. The index drops them when it catches up. The newest file stays, since the log will append to it. Those that
     * the index has dropped go too, since such a node writes no checkpoint.
     */
    public void deleteExpired(long keptFrom) throws IOException {
        for (long name :
                Stream.concat(dropped().stream(), expired(keptFrom).stream()).toList()) {
            Files.deleteIfExists(folder.file(name));
        }
    }

    /** The segments that the index has dropped, but for the newest of the last checkpoint, which a replay may append to. */
    private synchronized List<Long> dropped() {
        Long newest = index.segments().floorKey(syncedPosition) == null ? expired.floor(syncedPosition) : null;
        return expired.stream().filter(name -> !name.equals(newest)).toList();
    }

    /** The segments that end before that time, but for the newest, which later entries may yet extend. */
    synchronized List<Long> expired(long keptFrom) {
        return index.segments().values().stream()
                .limit(Math.max(0, index.segments().size() - 1))
                .takeWhile(segment -> segment.endsBefore(keptFrom))
                .map(segment -> segment.content().name())
                .toList();
    }

    synchronized List<SegmentIndex.Content> contents() {
        return index.contents();
    }

    synchronized Optional<SegmentIndex.Content> content(long name) {
        return Optional.ofNullable(index.segments().get(name)).map(SegmentIndex::content);
    }

    synchronized Chores writeIndex(ByteWriter out) {
        index.write(out);
        Long firstUnsynced = index.segments().floorKey(syncedPosition);
        var unsynced = index.segments()
                .tailMap(firstUnsynced == null ? 0 : firstUnsynced)
                .keySet();
        return new Chores(List.copyOf(unsynced), index.position, List.copyOf(expired));
    }

    synchronized void markDone(Chores chores) {
        syncedPosition = chores.position;
        chores.expired.forEach(expired::remove);
    }

    synchronized Set<Long> names() {
        return Set.copyOf(index.segments().keySet());
    }

    private SegmentRangeReader read(Part part, Span span, long throughPosition, Optional<Interest> interest) {
        flush();
        var scan = new SegmentScanRequest(
                schema, span, throughPosition, interest, 0, part.content().length());
        return new SegmentRangeReader(folder, part.content().name(), part.stretch(), scan);
    }

    private synchronized SegmentIndex segmentFor(PositionedBatch booked) {
        SegmentIndex last =
                index.segments().isEmpty() ? null : index.segments().lastEntry().getValue();
        return last != null
                        && last.content().length() < SEGMENT_BYTES
                        && booked.sealedBefore() - last.begunAt() < SEGMENT_MILLIS
                ? last
                : new SegmentIndex(booked.position(), booked.sealedBefore());
    }

    private synchronized void requireReached(long position) {
        if (position > index.position) {
            throw new RecordsBehindException("position " + position);
        }
    }

    private synchronized List<Part> parts(Span span, long throughPosition) {
        requireReached(throughPosition);
        var parts = new ArrayList<Part>();
        for (SegmentIndex segment : index.segmentsIn(span)) {
            if (segment.content().name() <= throughPosition) {
                Stretch stretch = segment.within(span).values().stream()
                        .reduce(Stretch::and)
                        .orElseThrow();
                parts.add(new Part(segment.content(), stretch));
            }
        }
        return parts;
    }
}
