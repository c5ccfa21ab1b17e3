package skycube.site.ingest;

import java.util.List;
import skycube.cube.Batch;
import skycube.site.SiteLog.LineRange;
import skycube.site.SiteLog.Rejection;

/**
 * A body's good lines, and what became of the others.
 *
 * @param badLines the first {@value #MAX_LISTED} of the {@code badLineCount}
 * @param badRanges where all of them are
 */
public record ParsedBody(Batch batch, List<BadLine> badLines, int badLineCount, List<LineRange> badRanges) {
    public static final int MAX_LISTED = Rejection.MAX_LISTED;

    /** @param excerpt how the line begins */
    public record BadLine(int line, String error, String excerpt) {}

    public List<Rejection> rejections() {
        return badLines.stream()
                .map(bad -> new Rejection(bad.line(), bad.error()))
                .toList();
    }
}
