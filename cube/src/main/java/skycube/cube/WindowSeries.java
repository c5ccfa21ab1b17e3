package skycube.cube;

import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The windows of one length that start at {@code first} and then every {@code slide}. */
public record WindowSeries(long length, long slide, long first) {
    /** The slide of a series that stands for one window. Its next window would start in 170 years. */
    private static final long ONCE_MILLIS = Span.SLICE_MILLIS << 30;

    /** A slide divides its window at most this many times. */
    private static final int MAX_SLIDES = 60;

    public static WindowSeries once(Span window) {
        return new WindowSeries(window.length(), ONCE_MILLIS, window.start());
    }

    /** Whether it stands for one window, as a one-time question's does. */
    public boolean isOnce() {
        return slide == ONCE_MILLIS;
    }

    public Span window(long start) {
        return new Span(start, start + length);
    }

    public boolean overlaps() {
        return slide < length;
    }

    /** Whether the two differ at most in where they begin. */
    public boolean hasSameRhythm(WindowSeries other) {
        return length == other.length && slide == other.slide && (first - other.first) % slide == 0;
    }

    public boolean has(Span window) {
        return window.length() == length && window.start() >= first && (window.start() - first) % slide == 0;
    }

    /** The rest of the series, from the first window that ends after that time. */
    public WindowSeries endingAfter(long millis) {
        long skipped = Math.max(0, Math.floorDiv(millis - length - first, slide) + 1);
        return new WindowSeries(length, slide, first + skipped * slide);
    }

    /** The rest of the series, from the first window that starts at that time or later. */
    public WindowSeries startingFrom(long millis) {
        return millis <= first ? this : endingAfter(millis + length - 1);
    }

    /** The windows that start at or before that time, oldest first. */
    public Stream<Span> begunBy(long millis) {
        return LongStream.iterate(first, start -> start <= millis, start -> start + slide)
                .mapToObj(this::window);
    }

    /** Whether both have a window. The second and later windows of {@link #once} do not count. */
    public boolean sharesWindowWith(WindowSeries other) {
        if (other.slide > slide) {
            return other.sharesWindowWith(this);
        }
        return length == other.length
                && startingFrom(other.first)
                        .begunBy(ONCE_MILLIS - 1)
                        .limit(MAX_SLIDES)
                        .anyMatch(other::has);
    }

    public Stream<Span> containing(long millis) {
        return endingAfter(millis).begunBy(millis);
    }
}
