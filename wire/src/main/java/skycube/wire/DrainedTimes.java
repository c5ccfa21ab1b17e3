package skycube.wire;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;

/**
 * The times in which a site has booked no record and never will, because it was drained. Its log has promised that before the fleet
 * says so, and a window that lies within them therefore has the same rows with the site as without it.
 *
 * <pre>
 * spans(start length)*      in slices
 * </pre>
 *
 * @param spans the oldest first. None is empty, and no two touch.
 */
public record DrainedTimes(List<Span> spans) {
    public static final DrainedTimes NONE = new DrainedTimes(List.of());

    /** A producer's name is remembered for 8 days, and a batch that it has kept must still be recognised after the drain. */
    public static final long LONGEST_DRAIN_MILLIS = Duration.ofDays(6).toMillis();

    /** A final answer stores the sites that were drained in it. Any other window can count the site instead, with no records. */
    private static final long KEPT_MILLIS = Duration.ofDays(30).toMillis();

    /** Beyond this the oldest are forgotten. One drain makes at most 61, if records were dated ahead into every other slice. */
    private static final int MAX_SPANS = 128;

    public DrainedTimes {
        spans = List.copyOf(spans);
    }

    /** That span without the slices that begin at those times. */
    public static DrainedTimes of(Span span, List<Long> bookedSlices) {
        var free = new ArrayList<Span>();
        long start = span.start();
        for (long slice : bookedSlices.stream().filter(span::contains).sorted().toList()) {
            free.add(new Span(start, Span.sliceOf(slice)));
            start = Span.sliceOf(slice) + Span.SLICE_MILLIS;
        }
        free.add(new Span(start, span.end()));
        free.removeIf(one -> one.length() <= 0);
        return new DrainedTimes(free);
    }

    public boolean enclose(Span window) {
        return !spans.isEmpty() && spans.stream().anyMatch(span -> span.encloses(window));
    }

    /** When the last drain ends, or 0. */
    public long end() {
        return spans.isEmpty() ? 0 : spans.getLast().end();
    }

    /** The times of both. If the other adds any, those that are long past are forgotten. */
    public DrainedTimes with(DrainedTimes other) {
        if (other.firstTimeNotIn(this) == Long.MAX_VALUE) {
            return this;
        }
        var joined = new ArrayList<Span>();
        Stream.concat(spans.stream(), other.spans.stream())
                .filter(span -> span.end() > other.spans.getFirst().start() - KEPT_MILLIS)
                .sorted(Comparator.comparingLong(Span::start))
                .forEach(span -> {
                    Span last = joined.isEmpty() || joined.getLast().end() < span.start() ? span : joined.removeLast();
                    joined.add(new Span(last.start(), Math.max(last.end(), span.end())));
                });
        return new DrainedTimes(joined.subList(Math.max(0, joined.size() - MAX_SPANS), joined.size()));
    }

    /** Only the slices that end by that time. */
    DrainedTimes before(long time) {
        return new DrainedTimes(spans.stream()
                .map(span -> new Span(span.start(), Math.min(span.end(), Span.sliceOf(time))))
                .filter(span -> span.length() > 0)
                .toList());
    }

    /** The earliest of these times that the other lacks, or the greatest long. */
    long firstTimeNotIn(DrainedTimes other) {
        return spans.stream()
                .filter(span -> !other.enclose(span))
                .mapToLong(span -> other.spans.stream()
                        .filter(known -> known.contains(span.start()))
                        .mapToLong(Span::end)
                        .findAny()
                        .orElse(span.start()))
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    void write(ByteWriter out) {
        out.list(spans, span -> out.varint(span.start() / Span.SLICE_MILLIS).varint(span.length() / Span.SLICE_MILLIS));
    }

    static DrainedTimes read(ByteReader in) {
        return new DrainedTimes(in.list(() -> {
            long start = in.varint() * Span.SLICE_MILLIS;
            return new Span(start, start + in.varint() * Span.SLICE_MILLIS);
        }));
    }
}
