package skycube.lab.traffic;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.SiteLocation;

/**
 * What a CDN's operators ask. Most watch a few customers, sites or regions closely; a few rank or scan everything. A
 * longer mix begins with every shorter one, so costs can be compared as it grows.
 */
public final class QueryMixGenerator {
    private static final String ERROR_RATE = "count(*) FILTER (WHERE status >= 500) / count(*) AS error_rate";

    public static final Query ERRORS = new Query(
            "errors", "SELECT domain, count(*) AS requests, " + ERROR_RATE + " FROM requests GROUP BY domain", 60);
    public static final Query TOP = new Query(
            "top",
            "SELECT domain, sum(bytes) AS total FROM requests GROUP BY domain ORDER BY total DESC LIMIT 100",
            60);
    public static final Query LATENCY = new Query(
            "latency",
            "SELECT region, %s, %s, %s FROM requests GROUP BY region"
                    .formatted(percentile(50), percentile(95), percentile(99)),
            60);
    public static final List<Query> HEADLINE = List.of(ERRORS, TOP, LATENCY);

    private final Profile profile;
    private final Domains domains;
    private final List<SiteLocation> places;
    private final SplittableRandom random;

    private QueryMixGenerator(Profile profile, List<SiteLocation> places) {
        this.profile = profile;
        this.places = places;
        domains = new Domains(profile);
        random = new SplittableRandom(profile.seed());
    }

    /** The three headline queries, then as many others as make {@code count}. */
    public static List<Query> mix(int count, Profile profile, List<SiteLocation> places) {
        var operators = new QueryMixGenerator(profile, places);
        return IntStream.range(0, count)
                .mapToObj(index -> index < HEADLINE.size() ? HEADLINE.get(index) : operators.next(index))
                .toList();
    }

    /** Up to 400 queries of the usual mix, and then one for each customer, so that hardly any two share a view. */
    public static List<Query> mostlyCustomers(int count, Profile profile, List<SiteLocation> places) {
        List<Query> usual = mix(Math.min(count, 400), profile, places);
        return Stream.concat(usual.stream(), oneForEachCustomer(count - usual.size(), profile).stream())
                .toList();
    }

    /** Queries that each have a filter of their own, on the most popular domains. */
    public static List<Query> oneForEachCustomer(int count, Profile profile) {
        var domains = new Domains(profile);
        return IntStream.range(0, count)
                .mapToObj(rank -> new Query(
                        "own-" + rank,
                        grouped(
                                "status_class",
                                "count(*) AS requests, sum(bytes) AS total",
                                "domain = '" + domains.name(rank) + "'"),
                        60))
                .toList();
    }

    private Query next(int index) {
        // Of twenty queries, ten are about customers, six about the network and four about everything.
        int turn = index % 20;
        Query query = turn % 2 == 0
                ? new Query("customer-" + index, aboutCustomer(), 60)
                : turn < 12
                        ? new Query("network-" + index, aboutNetwork(), 60)
                        : new Query("survey-" + index, aboutEverything(), 60);
        return switch (random.nextInt(10)) {
            case 0, 1 -> turn < 12 ? query.withWindow(10, 10) : query;
            case 2 -> query.withWindow(300, 60);
            case 3 -> query.withWindow(300, 300).withRefresh(10);
            default -> query;
        };
    }

    private String aboutCustomer() {
        String domain = "domain = '" + domains.name(customer()) + "'";
        String parent = "parent_domain = '" + domains.parent(customer()) + "'";
        String several = IntStream.range(0, 2 + random.nextInt(6))
                .mapToObj(_ -> "'" + domains.name(customer()) + "'")
                .collect(Collectors.joining(", ", "domain IN (", ")"));
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> "SELECT count(*) AS requests, " + ERROR_RATE + " FROM requests WHERE " + domain;
            case 3, 4 -> grouped("status", "count(*) AS requests", domain);
            case 5, 6 -> grouped("domain", "count(*) AS requests, " + ERROR_RATE, several);
            case 7, 8 -> grouped("domain", "sum(bytes) AS total", parent);
            case 9 -> grouped("region", "avg(latency_us) AS mean, max(latency_us) AS worst", domain);
            case 10 -> "SELECT " + percentile(99) + " FROM requests WHERE " + domain;
            default -> grouped("path", "count(*) AS requests", domain) + " ORDER BY requests DESC LIMIT 10";
        };
    }

    private String aboutNetwork() {
        SiteLocation place = places.get(random.nextInt(places.size()));
        String site = "site = '" + place.site() + "'";
        String region = "region = '" + place.region() + "'";
        String section = "section = '" + Traffic.SECTIONS.get(random.nextInt(Traffic.SECTIONS.size())) + "'";
        return switch (random.nextInt(6)) {
            case 0 -> grouped("status_class", "count(*) AS requests, sum(bytes) AS total", site);
            case 1 -> grouped("site", "count(*) AS requests, " + ERROR_RATE, region);
            case 2 -> grouped("site", percentile(random.nextBoolean() ? 90 : 99), region);
            case 3 -> grouped("region", "sum(bytes) AS total, avg(latency_us) AS mean", section);
            case 4 -> grouped("section, status_class", "count(*) AS requests", region);
            default -> grouped("site", "count(*) AS slow", "latency_us > " + 250_000 * (1 + random.nextInt(4)));
        };
    }

    private String aboutEverything() {
        String region = "region = '" + places.get(random.nextInt(places.size())).region() + "'";
        String limit = " DESC LIMIT " + 10 * (1 + random.nextInt(5));
        return switch (random.nextInt(5)) {
            case 0 -> grouped("domain", "count(*) AS requests", region) + " ORDER BY requests" + limit;
            case 1 -> grouped("domain", "count(*) AS failures", "status >= 500") + " ORDER BY failures" + limit;
            case 2 -> grouped("parent_domain", "sum(bytes) AS total", region) + " ORDER BY total" + limit;
            case 3 -> grouped("domain", "count(*) AS misses", "status = 404") + " ORDER BY misses" + limit;
            default ->
                grouped("domain", "count(*) AS failures", "status_class = 5") + " HAVING count(*) > "
                        + 100 * (1 + random.nextInt(10));
        };
    }

    private int customer() {
        return customer(profile, random);
    }

    /** Large customers are watched far more than small ones. */
    static int customer(Profile profile, SplittableRandom random) {
        return (int) StrictMath.pow(profile.domains(), random.nextDouble()) - 1;
    }

    static String grouped(String keys, String values, String where) {
        return "SELECT %s, %s FROM requests WHERE %s GROUP BY %s".formatted(keys, values, where, keys);
    }

    static String percentile(int percent) {
        return "percentile_disc(0.%d) WITHIN GROUP (ORDER BY latency_us) AS p%d".formatted(percent, percent);
    }
}
