package skycube.shipper.state;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** For each log, whether its newest lines count, and which of its lines are from long before it was first followed. */
public final class LogAcceptanceStates {
    /** One good line ends a shorter run of bad lines than this. */
    private static final int LONG_RUN_LINES = 8;

    /** A log that has had this many bad lines, or more, stops failing at its ninth good one. */
    private static final int MAX_BAD_LINES = 1_024;

    public static final Duration PAST = Duration.ofHours(1);

    private static final long NO_PAST = Long.MIN_VALUE;

    private static final class Standing {
        /** How many bad lines are held against the log. */
        int badLines;

        long pastBeforeMillis = NO_PAST;
    }

    private final SortedMap<String, Standing> byLog = new TreeMap<>();

    /** The newest time of a kept line in another layout whose window is still open, or else 0. */
    private long awaitedMillis;

    /** Forgets the logs that are no longer followed. */
    public void follow(List<String> logs) {
        byLog.keySet().retainAll(logs);
        logs.forEach(log -> byLog.putIfAbsent(log, new Standing()));
    }

    /** @param hasPast whether the lines that the log holds already are to be read */
    public void begin(String log, long nowMillis, boolean hasPast) {
        of(log).pastBeforeMillis = hasPast ? nowMillis - PAST.toMillis() : NO_PAST;
    }

    /**
     * After a reload, nginx's old workers go on writing a line in the old layout now and then. So a good line only
     * halves what is held against a failing log.
     */
    public void onGoodLine(String log) {
        Standing standing = of(log);
        standing.badLines = standing.badLines >= LONG_RUN_LINES ? standing.badLines / 2 : 0;
    }

    public void onBadLine(String log) {
        Standing standing = of(log);
        standing.badLines = Math.min(MAX_BAD_LINES, standing.badLines + 1);
    }

    /** Notes that a kept line with that time would count under another format. */
    public void await(long millis) {
        awaitedMillis = Math.max(awaitedMillis, millis);
    }

    public void stopAwaitingBefore(long millis) {
        awaitedMillis = awaitedMillis < millis ? 0 : awaitedMillis;
    }

    public boolean awaitsLines() {
        return awaitedMillis > 0;
    }

    public void forgetFailures() {
        failing().forEach(log -> of(log).badLines = 0);
    }

    /** A log has no past once all that it held at its first start has been sent. */
    public void onSentThrough(long millis) {
        for (Standing standing : byLog.values()) {
            if (standing.badLines == 0 && standing.pastBeforeMillis + PAST.toMillis() <= millis) {
                standing.pastBeforeMillis = NO_PAST;
            }
        }
    }

    /** The logs whose newest lines do not count. */
    public List<String> failing() {
        return byLog.keySet().stream().filter(log -> of(log).badLines > 0).toList();
    }

    /** The time before which the log's lines are its past, for as long as it has one. */
    public OptionalLong pastBefore(String log) {
        long millis = of(log).pastBeforeMillis;
        return millis == NO_PAST ? OptionalLong.empty() : OptionalLong.of(millis);
    }

    boolean anyHasPast() {
        return byLog.keySet().stream().anyMatch(log -> pastBefore(log).isPresent());
    }

    void write(ByteWriter out) {
        out.list(
                byLog.entrySet(),
                log -> out.text(log.getKey()).varint(log.getValue().badLines).fixed(log.getValue().pastBeforeMillis));
        out.varint(awaitedMillis);
    }

    void read(ByteReader in, long version) {
        for (int logs = in.count(); logs > 0; logs--) {
            var standing = new Standing();
            byLog.put(in.text(), standing);
            standing.badLines = in.below(MAX_BAD_LINES + 1);
            standing.pastBeforeMillis = in.fixed();
        }
        awaitedMillis = version < 6 ? 0 : in.varint();
    }

    /** The backlog may hold lines of a log that is no longer followed. Nothing is noted of that. */
    private Standing of(String log) {
        return Objects.requireNonNullElseGet(byLog.get(log), Standing::new);
    }
}
