package skycube.site.log.store;

import java.util.List;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.log.state.Seals;

/** All that is known of the records without reading them: the segments, and the seals. Not safe for several threads. */
public final class Index {
    final TreeMap<Long, Segment> segments = new TreeMap<>();
    final Seals seals;
    long position;

    public Index() {
        this(new Seals());
    }

    private Index(Seals seals) {
        this.seals = seals;
    }

    void write(ByteWriter out) {
        seals.write(out);
        out.varint(position).list(segments.values(), segment -> segment.write(out));
    }

    public static Index read(ByteReader in) {
        var index = new Index(Seals.read(in));
        index.position = in.varint();
        in.list(() -> Segment.read(in))
                .forEach(segment -> index.segments.put(segment.content().name(), segment));
        return index;
    }

    List<Segment.Content> contents() {
        return segments.values().stream().map(Segment::content).toList();
    }
}
