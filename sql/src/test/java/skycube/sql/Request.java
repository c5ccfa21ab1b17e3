package skycube.sql;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.SiteLocation;

/** A record of the default schema, with its columns and filters worked out in the plainest way. */
record Request(
        String domain,
        String path,
        long status,
        long bytes,
        long latency,
        SiteLocation place,
        long booked,
        long happened) {
    /** A Sunday's last minute but one, so that every unit of time has a boundary among the records. */
    static final long START = 1_799_020_680_000L;

    Request(String domain, String path, long status, long bytes, long latency, SiteLocation place) {
        this(domain, path, status, bytes, latency, place, START, START);
    }

    /** Some sort differently by UTF-8 bytes than by UTF-16 units. */
    private static final List<String> DOMAINS =
            List.of("a.com", "a.b.com", "www.b.com", "b.com", "\uff21.de", "\ud83d\ude00.de", "it's.x.org", "");

    private static final List<String> PATHS = List.of("/", "/a", "/a/b", "/video/1", "/video/\u00e9");
    private static final List<SiteLocation> PLACES = List.of(
            new SiteLocation("fra", "europe"), new SiteLocation("ams", "europe"), new SiteLocation("gru", "america"));

    static Request random(SplittableRandom random) {
        long booked = START + random.nextInt(40) * 5_000L + random.nextInt(-1, 2);
        return new Request(
                DOMAINS.get(random.nextInt(1 + random.nextInt(DOMAINS.size()))),
                PATHS.get(random.nextInt(PATHS.size())),
                new long[] {200, 200, 200, 204, 404, 500, 503}[random.nextInt(7)],
                random.nextInt(4) == 0 ? 0 : random.nextLong(1L << random.nextInt(41)),
                random.nextInt(600),
                PLACES.get(random.nextInt(PLACES.size())),
                booked,
                booked - (random.nextInt(4) == 0 ? random.nextInt(200_000_000) : 0));
    }

    /** Some values of the measures stand for null. */
    Object get(String column) {
        return switch (column) {
            case "ts" -> booked;
            case "event_ts" -> happened;
            case "domain" -> domain;
            case "path" -> path;
            case "status" -> status;
            case "bytes" -> bytes % 8 == 3 ? null : bytes;
            case "latency_us" -> latency % 8 == 3 ? null : latency;
            case "site" -> place.site();
            case "region" -> place.region();
            case "parent_domain" -> domain.replaceFirst("^[^.]*\\.(?=.*\\.)", "");
            case "section" -> path.replaceFirst("^([^/]*/[^/]*)/.*", "$1");
            case "status_class" -> status / 100;
            default -> throw new IllegalArgumentException(column);
        };
    }

    long integer(Column column) {
        if (column instanceof Column.Time(boolean isBooked, long step, long offset)) {
            return ((isBooked ? booked : happened) - offset) / step * step + offset;
        }
        return get(column.name()) instanceof Long value ? value : Column.NULL;
    }

    String text(Column column) {
        return (String) get(column.name());
    }

    boolean passes(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) -> terms.stream().allMatch(this::passes);
            case Filter.Or(var terms) -> terms.stream().anyMatch(this::passes);
            case Filter.Not(var term) -> !passes(term);
            case Filter.Between(var column, long low, long high) -> low <= integer(column) && integer(column) <= high;
            case Filter.In(var column, var values) -> values.contains(text(column));
            case Filter.Like(var column, var pattern) ->
                text(column)
                        .matches(Pattern.quote(pattern).replace("%", "\\E.*\\Q").replace("_", "\\E.\\Q"));
            case Filter.Before(var column, var limit, boolean orEqual) ->
                Arrays.compare(
                                text(column).codePoints().toArray(),
                                limit.codePoints().toArray())
                        < (orEqual ? 1 : 0);
        };
    }
}
