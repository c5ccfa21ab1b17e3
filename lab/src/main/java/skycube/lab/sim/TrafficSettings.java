package skycube.lab.sim;

import java.util.Base64;
import java.util.random.RandomGenerator;
import skycube.cube.SiteLocation;
import skycube.lab.sim.judge.LoggedRequest;

/**
 * The traffic at each site.
 *
 * @param skew 0 for flat data, about 1 for a CDN's
 * @param ties whether sizes and latencies take so few values that totals are often equal
 * @param floodNameBytes random bytes in a flood's names; long ones fill a link with few records
 * @param hugeResponses whether sizes lie far beyond what a site admits, so that one record stands for millions
 */
public record TrafficSettings(
        int recordsPerSecond, int domains, double skew, boolean ties, int floodNameBytes, boolean hugeResponses) {
    /** Whole multiples of this add up exactly in the oracle's doubles. */
    private static final long HUGE_UNIT = 1L << 45;

    private static final String[] SECTIONS = {"/video", "/img", "/api"};
    private static final long[] STATUSES = {200, 200, 200, 200, 200, 200, 206, 304, 404, 500, 503};

    public TrafficSettings(int recordsPerSecond, int domains, double skew, boolean ties, int floodNameBytes) {
        this(recordsPerSecond, domains, skew, ties, floodNameBytes, false);
    }

    /** Only for queries that neither filter by {@code bytes} nor take its percentiles. */
    TrafficSettings withHugeResponses() {
        return new TrafficSettings(recordsPerSecond, domains, skew, ties, floodNameBytes, true);
    }

    LoggedRequest hit(long time, SiteLocation place, RandomGenerator random) {
        int rank = rank(domains, random);
        // A third of the domains are popular at one site only, so that no site's top list is the world's.
        int domain = rank % 3 == 2 ? Math.floorMod(rank + place.site().hashCode() * 7, domains) : rank;
        String parent = "c" + domain / 4 + ".example";
        return hit(time, place, "d" + domain + "." + parent, parent, random);
    }

    /** A request for a name that nobody will ask for again. */
    LoggedRequest floodHit(long time, SiteLocation place, RandomGenerator random) {
        byte[] label = new byte[floodNameBytes];
        random.nextBytes(label);
        return hit(
                time,
                place,
                Base64.getUrlEncoder().encodeToString(label) + ".victim.example",
                "victim.example",
                random);
    }

    private LoggedRequest hit(long time, SiteLocation place, String domain, String parent, RandomGenerator random) {
        String section = SECTIONS[random.nextInt(SECTIONS.length)];
        long bytes = ties ? 1_000 * random.nextInt(2) : (long) Math.exp(9 + random.nextGaussian());
        long latency = ties ? 5_000 + random.nextInt(3) : (long) Math.exp(8 + random.nextGaussian());
        return new LoggedRequest(
                time,
                place,
                domain,
                parent,
                section + "/" + rank(20, random),
                section,
                STATUSES[random.nextInt(STATUSES.length)],
                hugeResponses ? HUGE_UNIT * Math.min(bytes, Long.MAX_VALUE / HUGE_UNIT) : bytes,
                latency);
    }

    /** Inverts the distribution of a power law. With a skew of 1 its integral is a logarithm, and no power. */
    private int rank(int count, RandomGenerator random) {
        double power = 1 - skew;
        double share = random.nextDouble();
        double rank = power == 0
                ? Math.pow(count + 1, share)
                : Math.pow(1 + share * (Math.pow(count + 1, power) - 1), 1 / power);
        return Math.min(count, (int) rank) - 1;
    }
}
