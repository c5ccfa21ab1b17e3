package skycube.site.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The lines that this node rejected last, for an operator to look at. Kept in memory only. Safe for any thread. */
public final class RejectedLines {
    private static final int CAPACITY = 200;
    /** So that one body of garbage does not push out what other sources sent. */
    private static final int MAX_PER_BODY = 10;

    /** @param source the producer's name, or else where the request came from */
    public record Sample(long atMillis, String source, Parsed.BadLine line) {}

    private final Deque<Sample> newestFirst = new ArrayDeque<>();
    private long count;

    synchronized void add(Parsed parsed, String source, long nowMillis) {
        count += parsed.badLineCount();
        parsed.badLines().stream()
                .limit(MAX_PER_BODY)
                .forEach(line -> newestFirst.addFirst(new Sample(nowMillis, source, line)));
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
}
