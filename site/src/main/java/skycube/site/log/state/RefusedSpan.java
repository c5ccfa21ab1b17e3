package skycube.site.log.state;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;

/**
 * The time of which a hub has found the site's log to lack records.
 *
 * @param to when every hub followed the log again, or the greatest long until then
 */
public record RefusedSpan(long from, long to) {
    public static RefusedSpan openFrom(long from) {
        return new RefusedSpan(from, Long.MAX_VALUE);
    }

    /** While it is open, an operator may yet go back to folders that have the records. */
    public boolean isOpen() {
        return to == Long.MAX_VALUE;
    }

    boolean overlaps(Span span) {
        return span.end() > from && span.start() < to;
    }

    void write(ByteWriter out) {
        out.signed(from).signed(to);
    }

    static RefusedSpan read(ByteReader in) {
        return new RefusedSpan(in.signed(), in.signed());
    }
}
