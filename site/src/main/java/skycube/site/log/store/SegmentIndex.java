package skycube.site.log.store;

import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.site.log.state.BatchSlices;

/**
 * The index of one segment file: for each slice, the stretch that holds its records. That is some 100 bytes of heap for
 * each 5 s of records, however many batches there were.
 */
final class SegmentIndex {
    /** What a file must hold, in its plain form. It is named after the position of its first batch. */
    record Content(long name, long length, long digest) {
        static Content empty(long name) {
            return new Content(name, BatchHeader.FILE_HEAD.length, 0);
        }

        Content with(BatchHeader header) {
            return new Content(name, length + header.bytes(), header.extend(digest));
        }
    }

    /** From the first to the end of the last frame with records in some slices, and those slices' late records. */
    record Stretch(long from, long to, long late, long lastLatePosition) {
        Stretch and(Stretch other) {
            return new Stretch(
                    Math.min(from, other.from),
                    Math.max(to, other.to),
                    late + other.late,
                    Math.max(lastLatePosition, other.lastLatePosition));
        }
    }

    private final TreeMap<Long, Stretch> bySlice = new TreeMap<>();
    /** Zero once it has been {@linkplain #end ended}. */
    private long begunAt;

    private Content content;
    /** What {@link #write} last wrote, until the segment changes. Every checkpoint writes every segment. */
    private byte @Nullable [] encoded;

    /** @param begunAt the sealed time of its first batch */
    SegmentIndex(long name, long begunAt) {
        this.begunAt = begunAt;
        this.content = Content.empty(name);
    }

    void add(BatchHeader header, BatchSlices batchSlices) {
        encoded = null;
        long from = content.length();
        content = content.with(header);
        for (long slice : batchSlices.slices()) {
            int late = slice == header.sealedBefore() ? header.late() : 0;
            bySlice.merge(
                    slice, new Stretch(from, content.length(), late, late > 0 ? header.position() : 0), Stretch::and);
        }
    }

    Content content() {
        return content;
    }

    long begunAt() {
        return begunAt;
    }

    /** Makes it too old for any further batch. */
    void end() {
        encoded = null;
        begunAt = 0;
    }

    SortedMap<Long, Stretch> within(Span span) {
        return bySlice.subMap(span.start(), Math.max(span.start(), span.end()));
    }

    Set<Long> slices() {
        return Collections.unmodifiableSet(bySlice.keySet());
    }

    boolean endsBefore(long millis) {
        return bySlice.ceilingKey(millis) == null;
    }

    void write(ByteWriter out) {
        if (encoded == null) {
            encoded = encode();
        }
        out.raw(encoded, 0, encoded.length);
    }

    private byte[] encode() {
        var out = new ByteWriter();
        out.varint(content.name()).varint(begunAt).varint(content.length()).fixed(content.digest());
        out.varint(bySlice.size());
        bySlice.forEach((slice, stretch) -> out.varint(slice)
                .varint(stretch.from())
                .varint(stretch.to())
                .varint(stretch.late())
                .varint(stretch.lastLatePosition()));
        return out.toArray();
    }

    static SegmentIndex read(ByteReader in) {
        var segment = new SegmentIndex(in.varint(), in.varint());
        segment.content = new Content(segment.content.name(), in.varint(), in.fixed());
        for (int left = in.count(); left > 0; left--) {
            segment.bySlice.put(in.varint(), new Stretch(in.varint(), in.varint(), in.varint(), in.varint()));
        }
        return segment;
    }
}
