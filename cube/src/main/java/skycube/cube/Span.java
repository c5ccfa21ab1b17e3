package skycube.cube;

/** A half-open stretch of event time, in milliseconds since the epoch. Both ends are multiples of a slice. */
public record Span(long start, long end) implements Comparable<Span> {
    /** The finest grain of time. Seals and windows fall on its multiples. */
    public static final long SLICE_MILLIS = 5_000;

    /** The start of the slice that holds a time. */
    public static long sliceOf(long millis) {
        return Math.floorDiv(millis, SLICE_MILLIS) * SLICE_MILLIS;
    }

    public long length() {
        return end - start;
    }

    public boolean encloses(Span part) {
        return start <= part.start && part.end <= end;
    }

    public boolean contains(long millis) {
        return start <= millis && millis < end;
    }

    @Override
    public int compareTo(Span other) {
        return end != other.end ? Long.compare(end, other.end) : Long.compare(start, other.start);
    }
}
