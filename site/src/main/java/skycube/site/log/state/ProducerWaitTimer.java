package skycube.site.log.state;

import java.util.ArrayDeque;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;

/**
 * Measures how long the site has waited for each moment's records. Only time in which the site served counts, since no
 * producer can send in any other. The log holds the measure, so a new leader neither restarts the wait nor shortens it.
 *
 * <pre>
 * runOutBefore count (start end)*
 * </pre>
 */
final class ProducerWaitTimer {
    /** The leader notes this often that the site serves. */
    static final long NOTE_MILLIS = 1_000;

    /** If two notes are further apart than this, the site was down between them or its clock jumped. */
    private static final long LONGEST_GAP_MILLIS = 5_000;

    /** The spans in which the site has served since {@link #runOutBefore}, the oldest first. None is empty. */
    private final ArrayDeque<Span> served = new ArrayDeque<>();

    private long runOutBefore;

    /** The site has waited long enough for all that happened before this time. It never falls. */
    long runOutBefore() {
        return runOutBefore;
    }

    void onServing(long clockMillis, long waitMillis) {
        long lastNoted = served.isEmpty() ? runOutBefore : served.getLast().end();
        if (clockMillis <= lastNoted) {
            return;
        }
        boolean continues = !served.isEmpty() && clockMillis - lastNoted <= LONGEST_GAP_MILLIS;
        long start = continues ? served.removeLast().start() : Math.max(lastNoted, clockMillis - NOTE_MILLIS);
        served.add(new Span(start, clockMillis));
        dropOldest(served.stream().mapToLong(Span::length).sum() - waitMillis);
    }

    void write(ByteWriter out) {
        out.varint(runOutBefore).list(served, span -> out.varint(span.start()).varint(span.end()));
    }

    void read(ByteReader in) {
        runOutBefore = in.varint();
        served.addAll(in.list(() -> new Span(in.varint(), in.varint())));
    }

    private void dropOldest(long millis) {
        for (long left = millis; left > 0 && !served.isEmpty(); ) {
            Span oldest = served.removeFirst();
            runOutBefore = Math.min(oldest.end(), oldest.start() + left);
            left -= oldest.length();
            if (runOutBefore < oldest.end()) {
                served.addFirst(new Span(runOutBefore, oldest.end()));
            }
        }
    }
}
