package skycube.site.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;

/** The lines that this node rejected last, for an operator to look at. Kept in memory only. Safe for any thread. */
public final class RejectedLines {
    private static final int CAPACITY = 200;
    /** So that one body of garbage does not push out what other sources sent. */
    private static final int MAX_PER_BODY = 10;

    /** The names that {@code skycube ship} gives itself, in every release. */
    private static final Pattern SHIPPER = Pattern.compile("ship-(.*-)?\\p{XDigit}{16}");
    /** A shipper sends such a line, with the reason, in place of one that does not fit its format. */
    private static final String STAND_IN = "{\"skycube_unfit\":";

    /** @param source the producer's name, or else where the request came from */
    public record Sample(long atMillis, String source, ParsedBody.BadLine line) {}

    private final Deque<Sample> newestFirst = new ArrayDeque<>();
    private long count;

    synchronized void add(ParsedBody parsed, String source, long nowMillis) {
        count += parsed.badLineCount();
        parsed.badLines().stream()
                .limit(MAX_PER_BODY)
                .forEach(line -> newestFirst.addFirst(new Sample(nowMillis, source, shown(line, source))));
        while (newestFirst.size() > CAPACITY) {
            newestFirst.removeLast();
        }
    }

    /** Since the node started. A batch that is sent again counts again. */
    public synchronized long count() {
        return count;
    }

    public synchronized List<Sample> newestFirst() {
        return List.copyOf(newestFirst);
    }

    /** A log's line holds more than its record, such as the client's address and the query string. The shipper keeps it. */
    private static ParsedBody.BadLine shown(ParsedBody.BadLine line, String source) {
        boolean isOfLog = SHIPPER.matcher(source).matches() && !line.excerpt().startsWith(STAND_IN);
        return isOfLog ? new ParsedBody.BadLine(line.line(), line.error(), "") : line;
    }
}
