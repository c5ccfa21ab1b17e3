package skycube.lab.traffic;

import static skycube.lab.traffic.QueryMixGenerator.grouped;
import static skycube.lab.traffic.QueryMixGenerator.percentile;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skycube.cube.SiteLocation;

/**
 * A mix that is less kind to a hub than {@link QueryMixGenerator}'s. A fifth of its queries slide, a tenth are
 * percentiles by key, a fifth are rules with groups near their thresholds, and five list tens of thousands of groups.
 * The rest are the usual mix's, as other people would write them. A longer mix begins with every shorter one.
 */
public final class HarshQueryMix {
    private static final String SERVER_ERRORS = "count(*) FILTER (WHERE status >= 500)";

    /** With the headline's, which has every domain. None of them shares a view with another. */
    private static final List<String> LARGE_LISTINGS = List.of(
            grouped("parent_domain", "sum(bytes) AS total, max(latency_us) AS worst", "status < 400"),
            grouped("domain", "count(*) AS requests, sum(bytes) AS total", "section = '/video'"),
            grouped("domain, status", "count(*) AS failures", "status >= 400"),
            grouped("domain", "count(*) AS slow", "latency_us > 100000"));

    /** Each is a window and its slide, in seconds. */
    private static final int[][] SLIDING = {{60, 10}, {120, 20}, {300, 60}};

    private final Profile profile;
    private final Domains domains;
    private final SplittableRandom random;
    private final double recordsPerSecond;
    private final double allWeight;

    private HarshQueryMix(Profile profile, double recordsPerSecond) {
        this.profile = profile;
        this.recordsPerSecond = recordsPerSecond;
        domains = new Domains(profile);
        random = new SplittableRandom(~profile.seed());
        allWeight =
                IntStream.range(0, profile.domains()).mapToDouble(this::weight).sum();
    }

    /** @param recordsPerSecond of all sites together, by which the rules get their thresholds */
    public static List<Query> mix(int count, Profile profile, List<SiteLocation> places, double recordsPerSecond) {
        var harsh = new HarshQueryMix(profile, recordsPerSecond);
        List<Query> usual = QueryMixGenerator.mix(count, profile, places);
        return IntStream.range(0, count)
                .mapToObj(index -> harsh.inPlaceOf(usual.get(index), index - QueryMixGenerator.HEADLINE.size()))
                .toList();
    }

    /** @param index counts from the end of the headline queries */
    private Query inPlaceOf(Query usual, int index) {
        if (index < LARGE_LISTINGS.size()) {
            return index < 0 ? usual : new Query("listing-" + index, LARGE_LISTINGS.get(index), 60);
        }
        int[] shape = random.nextInt(5) == 0
                ? SLIDING[random.nextInt(SLIDING.length)]
                : new int[] {usual.windowSeconds(), usual.windowSeconds()};
        int turn = random.nextInt(10);
        Query query = turn == 0
                ? new Query("percentiles-" + index, percentilesByKey(), shape[0])
                : turn <= 2 ? new Query("rule-" + index, rule(shape[0]), shape[0]) : usual;
        return new Query(
                query.name(),
                SqlRespeller.respell(query.sql(), random),
                shape[0],
                shape[1],
                query.refreshSeconds(),
                "exact");
    }

    private String percentilesByKey() {
        String values = percentile(50) + ", " + percentile(random.nextBoolean() ? 95 : 99);
        return switch (random.nextInt(4)) {
            case 0 -> grouped("status_class", values, "domain = '" + domains.name(customer()) + "'");
            case 1 -> grouped("section", values, "domain = '" + domains.name(customer()) + "'");
            case 2 -> grouped("region", values, "parent_domain = '" + domains.parent(customer()) + "'");
            default -> grouped("domain", values, "parent_domain = '" + domains.parent(customer()) + "'");
        };
    }

    /** Its threshold is what some group is expected to reach in a whole window, so a hub cannot decide it early. */
    private String rule(int windowSeconds) {
        int customer = customer();
        double requests = expectedRequests(customer, windowSeconds);
        String domain = "domain = '" + domains.name(customer) + "'";
        double errorRate = domains.usualErrorRate(customer);
        return switch (random.nextInt(10)) {
            // These two look at every domain, and dozens of those lie within a tenth of the threshold.
            case 0 ->
                "SELECT domain, count(*) AS requests FROM requests GROUP BY domain HAVING count(*) > "
                        + Math.round(expectedRequests(random.nextInt(100, 500), windowSeconds));
            case 1 ->
                grouped("domain", "count(*) AS misses", "status = 404") + " HAVING count(*) > "
                        + Math.round(
                                Traffic.NOT_FOUND_SHARE * expectedRequests(random.nextInt(100, 500), windowSeconds));
            case 2, 3, 4 ->
                grouped("domain", SERVER_ERRORS + " AS failures", domain)
                        + String.format(Locale.ROOT, " HAVING %s / count(*) > %.6f", SERVER_ERRORS, errorRate);
            case 5, 6, 7 ->
                grouped("domain", "count(*) AS requests", "parent_domain = '" + domains.parent(customer) + "'")
                        + " HAVING count(*) > " + Math.round(requests);
            // The path of rank r gets about 1 / (r ln n) of its domain's requests.
            default ->
                grouped("path", "count(*) AS requests", domain) + " HAVING count(*) > "
                        + Math.round(requests / random.nextInt(10, 50) / StrictMath.log(profile.pathsPerDomain() + 1));
        };
    }

    private double expectedRequests(int domain, int seconds) {
        return recordsPerSecond * seconds * weight(domain) / allWeight;
    }

    private double weight(int domain) {
        return StrictMath.pow(domain + 3, -profile.skew());
    }

    private int customer() {
        return QueryMixGenerator.customer(profile, random);
    }
}
