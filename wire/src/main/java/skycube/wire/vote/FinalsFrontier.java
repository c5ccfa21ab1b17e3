package skycube.wire.vote;

import static java.util.Comparator.comparingLong;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;

/**
 * How far one hub's final answers may reach: for each site, the end of the newest window in which a final may count it. It
 * names no query, and only the sites that are behind the others, so its size grows with neither.
 *
 * <pre>
 * end behind(site slicesBehind)*      in slices; a site that was never counted is 0 slices behind
 * </pre>
 *
 * @param end holds for every site that is not in {@code behind}, and for windows without any site
 */
public record FinalsFrontier(long end, SortedMap<String, Long> behind) {
    public static final long NEVER = Long.MIN_VALUE;
    public static final FinalsFrontier NONE = everythingBy(NEVER);
    /** Beyond this, the sites that have been behind for longest are claimed as far as the others. */
    private static final int MAX_BEHIND = 64;

    private static final long FURTHEST_SLICE = Long.MAX_VALUE / Span.SLICE_MILLIS / 4;

    public FinalsFrontier {
        long last = toWindowEnd(end);
        var kept = new TreeMap<String, Long>();
        behind.entrySet().stream()
                .filter(site -> toWindowEnd(site.getValue()) < last)
                .sorted(comparingLong(Map.Entry<String, Long>::getValue).reversed())
                .limit(MAX_BEHIND)
                .forEach(site -> kept.put(site.getKey(), toWindowEnd(site.getValue())));
        end = last;
        behind = Collections.unmodifiableSortedMap(kept);
    }

    public static FinalsFrontier everythingBy(long time) {
        return new FinalsFrontier(time, new TreeMap<>());
    }

    public long of(String site) {
        return behind.getOrDefault(site, end);
    }

    /** Whether a window with that end may be final with just those sites. */
    public boolean covers(Collection<String> sites, long windowEnd) {
        return windowEnd <= end && (behind.isEmpty() || sites.stream().allMatch(site -> windowEnd <= of(site)));
    }

    /** It covers all that either does. */
    public FinalsFrontier with(FinalsFrontier other) {
        var joined = new TreeMap<String, Long>();
        Stream.concat(behind.keySet().stream(), other.behind.keySet().stream())
                .forEach(site -> joined.put(site, Math.max(of(site), other.of(site))));
        return new FinalsFrontier(Math.max(end, other.end), joined);
    }

    /** Leaves out the windows that end after that time, and those of each named site that end after its own. */
    public FinalsFrontier limitedTo(long time, Map<String, Long> bySite) {
        var limited = new TreeMap<>(behind);
        bySite.forEach((site, limit) -> limited.put(site, Math.min(of(site), limit)));
        return new FinalsFrontier(Math.min(end, time), limited);
    }

    /** It also covers each named site up to its time, as far as it covers any site. */
    public FinalsFrontier raisedTo(Map<String, Long> bySite) {
        var raised = new TreeMap<>(behind);
        raised.replaceAll((site, time) -> Math.max(time, bySite.getOrDefault(site, NEVER)));
        return new FinalsFrontier(end, raised);
    }

    void write(ByteWriter out) {
        out.signed(end / Span.SLICE_MILLIS);
        out.list(
                behind.entrySet(),
                site -> out.text(site.getKey())
                        .varint(site.getValue() == NEVER ? 0 : (end - site.getValue()) / Span.SLICE_MILLIS));
    }

    static FinalsFrontier read(ByteReader in) {
        long last = in.signed();
        var behind = new TreeMap<String, Long>();
        for (int left = in.below(MAX_BEHIND + 1); left > 0; left--) {
            String site = in.text();
            long slices = in.varint();
            behind.put(site, slices == 0 ? NEVER : millisOf(last - slices));
        }
        return new FinalsFrontier(millisOf(last), behind);
    }

    private static long millisOf(long slice) {
        if (slice < -FURTHEST_SLICE || slice > FURTHEST_SLICE) {
            throw new CorruptException("a claim names the slice " + slice + ", which is no time");
        }
        return slice * Span.SLICE_MILLIS;
    }

    /** Windows end at whole slices, so rounding down leaves none out. */
    private static long toWindowEnd(long time) {
        return time == NEVER
                ? NEVER
                : Math.clamp(Math.floorDiv(time, Span.SLICE_MILLIS), -FURTHEST_SLICE, FURTHEST_SLICE)
                        * Span.SLICE_MILLIS;
    }
}
