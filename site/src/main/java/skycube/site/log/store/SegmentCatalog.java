package skycube.site.log.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.site.log.state.BatchSlices;
import skycube.site.log.state.SealHistory;

/**
 * Indexes a node's segments and seals, so that a span can be found without reading any records. That costs the same
 * however many other segments there are. Not safe for several threads.
 */
public final class SegmentCatalog {
    final SealHistory seals;
    long position;

    private final NavigableMap<Long, SegmentIndex> byName = new TreeMap<>();
    /** The segments that have records of each slice, the oldest first. */
    private final NavigableMap<Long, List<SegmentIndex>> bySlice = new TreeMap<>();

    private long bytes;

    public SegmentCatalog() {
        this(new SealHistory());
    }

    private SegmentCatalog(SealHistory seals) {
        this.seals = seals;
    }

    /** By name. */
    NavigableMap<Long, SegmentIndex> segments() {
        return Collections.unmodifiableNavigableMap(byName);
    }

    /** The length of all segments together. */
    long bytes() {
        return bytes;
    }

    /** Adds a batch to the newest segment, or to a new one that follows it. */
    void add(SegmentIndex segment, BatchHeader header, BatchSlices batchSlices) {
        boolean isNew = byName.put(segment.content().name(), segment) == null;
        bytes += header.bytes() + (isNew ? segment.content().length() : 0);
        segment.add(header, batchSlices);
        for (long slice : batchSlices.slices()) {
            link(slice, segment);
        }
    }

    /** Drops the oldest segments, as long as they have no records from that time on. Returns their names. */
    List<Long> dropExpired(long keptFrom) {
        var names = new ArrayList<Long>();
        while (!byName.isEmpty() && byName.firstEntry().getValue().endsBefore(keptFrom)) {
            SegmentIndex segment = byName.pollFirstEntry().getValue();
            bytes -= segment.content().length();
            for (long slice : segment.slices()) {
                bySlice.computeIfPresent(slice, (_, all) -> all.remove(segment) && all.isEmpty() ? null : all);
            }
            names.add(segment.content().name());
        }
        return names;
    }

    /** The starts of the slices in the span that hold records, ascending. */
    long[] slices(Span span) {
        return within(span).keySet().stream().mapToLong(Long::longValue).toArray();
    }

    /** The segments that have records in the span, the oldest first. */
    Collection<SegmentIndex> segmentsIn(Span span) {
        var found = new TreeMap<Long, SegmentIndex>();
        within(span)
                .values()
                .forEach(all -> all.forEach(one -> found.put(one.content().name(), one)));
        return found.values();
    }

    void write(ByteWriter out) {
        seals.write(out);
        out.varint(position).list(byName.values(), segment -> segment.write(out));
    }

    /** See {@link SealHistory#read(ByteReader, boolean)}. */
    public static SegmentCatalog read(ByteReader in, boolean hasRetained) {
        var index = new SegmentCatalog(SealHistory.read(in, hasRetained));
        index.position = in.varint();
        for (SegmentIndex segment : in.list(() -> SegmentIndex.read(in))) {
            index.byName.put(segment.content().name(), segment);
            index.bytes += segment.content().length();
            segment.slices().forEach(slice -> index.link(slice, segment));
        }
        return index;
    }

    List<SegmentIndex.Content> contents() {
        return byName.values().stream().map(SegmentIndex::content).toList();
    }

    private void link(long slice, SegmentIndex segment) {
        List<SegmentIndex> all = bySlice.computeIfAbsent(slice, _ -> new ArrayList<>(1));
        if (all.isEmpty() || all.getLast() != segment) {
            all.add(segment);
        }
    }

    private SortedMap<Long, List<SegmentIndex>> within(Span span) {
        return bySlice.subMap(span.start(), Math.max(span.start(), span.end()));
    }
}
