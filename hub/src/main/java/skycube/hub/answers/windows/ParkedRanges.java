package skycube.hub.answers.windows;

import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.policy.SiteReach;

/**
 * The parked windows of one {@link Rhythm}, as ranges of neighbours that wait for the same sites. A range may claim too much: a
 * window that is not parked, or a site that a window does not wait for. That costs a needless waking and nothing else.
 */
public final class ParkedRanges {
    /** With more ranges than this, neighbours that differ are joined too. */
    static final int MOST_RANGES = 32;

    /** The windows of one length and slide whose starts are {@code phase} past a multiple of the slide. */
    public record Rhythm(long length, long slide, long phase) {
        static Rhythm of(WindowSeries windows) {
            return new Rhythm(windows.length(), windows.slide(), Math.floorMod(windows.first(), windows.slide()));
        }

        boolean has(Span window) {
            return window.length() == length && Math.floorMod(window.start(), slide) == phase;
        }

        public Span window(long start) {
            return new Span(start, start + length);
        }

        /** The first start at that time or later. */
        long startFrom(long time) {
            return time + Math.floorMod(phase - time, slide);
        }
    }

    /**
     * The windows that start at {@code from} or later, and before {@code to}.
     *
     * @param sites those that the windows wait for. Nobody changes the set.
     * @param isWanted whether they are to be woken although those sites cannot supply them
     */
    public record Range(long from, long to, BitSet sites, boolean isWanted) {
        private Range between(long start, long end) {
            return new Range(start, end, sites, isWanted);
        }
    }

    private final Rhythm rhythm;
    private final NavigableMap<Long, Range> byStart = new TreeMap<>();

    ParkedRanges(Rhythm rhythm) {
        this.rhythm = rhythm;
    }

    public Rhythm rhythm() {
        return rhythm;
    }

    /** The oldest first. */
    public Stream<Range> all() {
        return byStart.values().stream();
    }

    public long windows() {
        return all().mapToLong(this::windowsIn).sum();
    }

    public long windowsIn(Range range) {
        return (range.to - range.from) / rhythm.slide;
    }

    public boolean has(Span window) {
        return rhythm.has(window) && rangeAt(window.start()) != null;
    }

    /** The oldest of the windows that start at that time or later. */
    public Optional<Span> oldestFrom(long time) {
        if (byStart.isEmpty() || time >= byStart.lastEntry().getValue().to) {
            return Optional.empty();
        }
        long start = rhythm.startFrom(Math.max(time, byStart.firstKey()));
        return Optional.ofNullable(rangeAt(start) != null ? Long.valueOf(start) : byStart.ceilingKey(start))
                .map(rhythm::window);
    }

    /** Where the range begins that has the window with that start. It is that start itself if the window is not parked. */
    long beginningOfRangeAt(long start) {
        return rangeAt(start) instanceof Range range ? range.from : start;
    }

    /** The newest window that is wanted, or that one of its sites can supply now. */
    Optional<Span> newestToWake(SiteReach reach) {
        for (Range range : byStart.descendingMap().values()) {
            long end = endOfWakeable(range, reach);
            if (end > range.from) {
                return Optional.of(rhythm.window(end - rhythm.slide));
            }
        }
        return Optional.empty();
    }

    void add(Span window, BitSet sites, SiteReach reach) {
        put(new Range(window.start(), window.start() + rhythm.slide, sites, false));
        for (boolean hasJoined = true; hasJoined && byStart.size() > MOST_RANGES; ) {
            hasJoined = joinShortestPair(reach);
        }
    }

    void put(Range range) {
        remove(range.from, range.to);
        byStart.put(range.from, range);
        joinIfAlike(range.to);
        joinIfAlike(range.from);
    }

    /** Takes out the windows that start from the first time on, and before the second. */
    void remove(long from, long to) {
        cutOut(from, to).clear();
    }

    /** Has the windows woken that start from the first time on, and before the second. */
    public void want(long from, long to) {
        List.copyOf(cutOut(from, to).values())
                .forEach(range -> put(new Range(range.from, range.to, range.sites, true)));
    }

    /** The ranges within those times, once any that reaches beyond them has been split. */
    private NavigableMap<Long, Range> cutOut(long from, long to) {
        if (byStart.isEmpty()) {
            return byStart;
        }
        long first = byStart.firstKey();
        long last = byStart.lastEntry().getValue().to;
        long start = rhythm.startFrom(Math.clamp(from, first, last));
        long end = rhythm.startFrom(Math.clamp(to, start, last));
        if (start < end) {
            splitAt(start);
            splitAt(end);
        }
        return byStart.subMap(start, true, end, false);
    }

    private void splitAt(long start) {
        if (rangeAt(start) instanceof Range range && range.from < start) {
            byStart.put(range.from, range.between(range.from, start));
            byStart.put(start, range.between(start, range.to));
        }
    }

    private void joinIfAlike(long boundary) {
        if (rangeAt(boundary - 1) instanceof Range before
                && byStart.get(boundary) instanceof Range after
                && before.isWanted == after.isWanted
                && before.sites.equals(after.sites)) {
            byStart.remove(boundary);
            byStart.put(before.from, before.between(before.from, after.to));
        }
    }

    /** A joined range must not wake at once, or its windows would be parked and woken for ever. Returns whether there was such a pair. */
    private boolean joinShortestPair(SiteReach reach) {
        Range shortest = null;
        Range before = null;
        for (Range after : byStart.values()) {
            if (before != null && (shortest == null || after.to - before.from < shortest.to - shortest.from)) {
                var sites = (BitSet) before.sites.clone();
                sites.or(after.sites);
                var joined = new Range(before.from, after.to, sites, before.isWanted || after.isWanted);
                shortest = endOfWakeable(joined, reach) > joined.from ? shortest : joined;
            }
            before = after;
        }
        if (shortest != null) {
            put(shortest);
        }
        return shortest != null;
    }

    /** The range's windows that start before this can be woken. */
    private long endOfWakeable(Range range, SiteReach reach) {
        long sealed = range.isWanted ? Long.MAX_VALUE : reach.suppliedBefore(range.sites);
        return sealed < range.from + rhythm.length
                ? range.from
                : rhythm.startFrom(Math.min(range.to, sealed - rhythm.length + 1));
    }

    private @Nullable Range rangeAt(long time) {
        var floor = byStart.floorEntry(time);
        return floor != null && time < floor.getValue().to ? floor.getValue() : null;
    }
}
