package skycube.wire.vote;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;

/**
 * The windows, each of one query plan, that may have a final answer. It is immutable, and merging is commutative and
 * idempotent below its bound.
 *
 * <p>It may hold more than was put in, but never less. Plans are told apart by 32 bits, and at the bound the oldest
 * windows are claimed for every plan. A window that is claimed without cause can only be kept from a second final.
 *
 * <pre>
 * hasFloor [floor] count (lastEnd earlierEnds count keyStep*)*      plans with the same range of ends share an entry
 * </pre>
 */
public final class Claims {
    /** A standing query needs one range, and another for each gap. So the oldest to go are one-time questions. */
    public static final int MAX_RANGES = 50_000;

    private static final long NO_FLOOR = Long.MIN_VALUE;
    /** In slices. Any time within it can be turned into milliseconds. */
    private static final long FURTHEST_END = Long.MAX_VALUE / Span.SLICE_MILLIS / 2;

    public static final Claims NONE = new Claims(NO_FLOOR, List.of());

    /** The windows of one plan and length that end from the first slice to the last. */
    private record Range(int key, long first, long last) {
        static final Comparator<Range> BY_KEY =
                Comparator.comparingInt(Range::key).thenComparingLong(Range::first);
        static final Comparator<Range> BY_TIME =
                Comparator.comparingLong(Range::last).thenComparingLong(Range::first);
    }

    /** Every window that ends by this slice is claimed. */
    private final long floor;
    /** They are sorted by key and time. None touches another of its key, or lies wholly below the floor. */
    private final List<Range> ranges;

    private Claims(long floor, List<Range> ranges) {
        this.floor = floor;
        this.ranges = ranges;
    }

    /**
     * @param stepMillis the query's slide. The ends since the window before are claimed too, so that a standing query's
     *     windows merge into one range.
     */
    public static Claims of(long plan, Span window, long stepMillis) {
        long last = sliceOf(window.end());
        long first = last - Math.max(1, stepMillis / Span.SLICE_MILLIS) + 1;
        return new Claims(NO_FLOOR, List.of(new Range(keyOf(plan, window), first, last)));
    }

    public static Claims everythingEndingBy(long millis) {
        return millis == Long.MIN_VALUE ? NONE : new Claims(sliceOf(millis), List.of());
    }

    public static Claims union(Collection<Claims> all) {
        return merged(
                all.stream().mapToLong(claims -> claims.floor).max().orElse(NO_FLOOR),
                all.stream().flatMap(claims -> claims.ranges.stream()));
    }

    /** It takes time in proportion to both, so merge many with {@link #union}. */
    public Claims with(Claims other) {
        return other.isEmpty() ? this : union(List.of(this, other));
    }

    public boolean isEmpty() {
        return floor == NO_FLOOR && ranges.isEmpty();
    }

    public boolean contains(long plan, Span window) {
        long end = sliceOf(window.end());
        var wanted = new Range(keyOf(plan, window), end, end);
        int found = Collections.binarySearch(ranges, wanted, Range.BY_KEY);
        int before = found >= 0 ? found : -found - 2;
        return end <= floor || (before >= 0 && ranges.get(before).key == wanted.key && ranges.get(before).last >= end);
    }

    /** No claimed window ends later. It is the least long if there is none. */
    public long latestEnd() {
        long latest = ranges.stream().mapToLong(Range::last).reduce(floor, Math::max);
        return latest == NO_FLOOR ? Long.MIN_VALUE : latest * Span.SLICE_MILLIS;
    }

    /** Leaves out what says nothing about the windows that end after that time. A floor that does stays whole. */
    public Claims endingAfter(long millis) {
        long first = sliceOf(millis) + 1;
        return merged(
                floor >= first ? floor : NO_FLOOR,
                ranges.stream()
                        .filter(range -> range.last >= first)
                        .map(range -> new Range(range.key, Math.max(range.first, first), range.last)));
    }

    public Claims endingBy(long millis) {
        long last = sliceOf(millis);
        return merged(
                Math.min(floor, last),
                ranges.stream()
                        .filter(range -> range.first <= last)
                        .map(range -> new Range(range.key, range.first, Math.min(range.last, last))));
    }

    public void write(ByteWriter out) {
        out.flag(floor != NO_FLOOR);
        if (floor != NO_FLOOR) {
            out.signed(floor);
        }
        var byTime = new TreeMap<Range, List<Range>>(Range.BY_TIME);
        ranges.forEach(
                range -> byTime.computeIfAbsent(range, _ -> new ArrayList<>()).add(range));
        out.list(byTime.values(), alike -> writeAlike(alike, out));
    }

    public static Claims read(ByteReader in) {
        long floor = in.flag() ? checked(in.signed()) : NO_FLOOR;
        var ranges = new ArrayList<Range>();
        for (int left = in.count(); left > 0; left--) {
            long last = checked(in.signed());
            long first = checked(last - in.varint());
            long key = Integer.MIN_VALUE;
            for (int keys = in.below(MAX_RANGES - ranges.size() + 1); keys > 0; keys--) {
                key += in.varint();
                ranges.add(new Range((int) key, Math.min(first, last), last));
            }
        }
        return merged(floor, ranges.stream());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Claims claims && floor == claims.floor && ranges.equals(claims.ranges);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(floor) + ranges.hashCode();
    }

    @Override
    public String toString() {
        return isEmpty() ? "no claims" : ranges.size() + " ranges of claims up to " + latestEnd();
    }

    private static void writeAlike(List<Range> alike, ByteWriter out) {
        Range times = alike.getFirst();
        out.signed(times.last).varint(times.last - times.first).varint(alike.size());
        long key = Integer.MIN_VALUE;
        for (Range range : alike) {
            out.varint(range.key - key);
            key = range.key;
        }
    }

    private static Claims merged(long floor, Stream<Range> unsorted) {
        var ranges = new ArrayList<Range>();
        unsorted.filter(range -> range.last > floor).sorted(Range.BY_KEY).forEachOrdered(next -> {
            Range last = ranges.isEmpty() ? null : ranges.getLast();
            if (last != null && last.key == next.key && next.first <= last.last + 1) {
                ranges.set(ranges.size() - 1, new Range(last.key, last.first, Math.max(last.last, next.last)));
            } else {
                ranges.add(new Range(next.key, Math.max(next.first, floor + 1), next.last));
            }
        });
        if (ranges.size() <= MAX_RANGES) {
            return new Claims(floor, List.copyOf(ranges));
        }
        long[] ends = ranges.stream().mapToLong(Range::last).sorted().toArray();
        return merged(ends[ends.length - MAX_RANGES - 1], ranges.stream());
    }

    private static int keyOf(long plan, Span window) {
        return Long.hashCode((plan + window.length()) * 0x9e3779b97f4a7c15L);
    }

    private static long sliceOf(long millis) {
        return Math.clamp(Math.floorDiv(millis, Span.SLICE_MILLIS), -FURTHEST_END, FURTHEST_END);
    }

    private static long checked(long slice) {
        if (slice < -FURTHEST_END || slice > FURTHEST_END) {
            throw new CorruptException("a claim names the slice " + slice + ", which is no time");
        }
        return slice;
    }
}
