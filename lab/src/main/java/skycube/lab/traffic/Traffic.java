package skycube.lab.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One site's made-up traffic. Popularity follows the records' times, so a virtual clock drifts it as a real one does.
 */
public final class Traffic implements RequestSource {
    /** The parent of every domain in a flood. */
    public static final String VICTIM = "victim.example";

    /** The first level of every path. */
    public static final List<String> SECTIONS =
            List.of("/img", "/static", "/api", "/video", "/assets", "/js", "/download", "/live");

    /** About this share of requests has the status 404. */
    static final double NOT_FOUND_SHARE = 0.03;

    private static final String[] SUFFIXES = {".jpg", ".css", "", ".ts", ".woff2", ".js", ".zip", ".m3u8"};
    private static final int[] SERVER_ERRORS = {500, 502, 502, 503, 503, 503, 504, 504};
    private static final long DRIFT_STEP_MILLIS = 5_000;

    private final Profile profile;
    private final String site;
    private final Domains domains;
    private final SplittableRandom random;
    private final Traits[] traits;
    private final double slowness;
    private final double logPaths;
    private @Nullable AliasTable popularity;
    private long popularityUntilMillis;
    private double[] weights = {};
    private double allWeight;
    private int previous;
    private boolean floodsUsualDomains;
    private volatile double floodShare;

    private record Traits(byte[] name, double bytes, double latencyMicros) {}

    public Traffic(Profile profile, String site) {
        this(profile, site, 0);
    }

    /** Streams of one site have the same proportions and independent records, as its edge servers do. */
    public Traffic(Profile profile, String site, int stream) {
        this.profile = profile;
        this.site = site;
        long roll = HashedRandom.roll(profile.seed(), site.hashCode());
        domains = new Domains(profile);
        random = new SplittableRandom(HashedRandom.roll(roll, stream));
        traits = new Traits[profile.domains()];
        slowness = 0.7 + HashedRandom.unit(roll);
        logPaths = StrictMath.log(profile.pathsPerDomain() + 1);
    }

    /** One second in which each request has a new domain and a new path. */
    public static Traffic floodOfDomains(Profile profile, String site, long second) {
        var traffic = new Traffic(profile.withDomains(1), site, (int) second);
        traffic.flood(1);
        return traffic;
    }

    /** One second in which each request has a new path, at one of the usual domains. */
    public static Traffic floodOfPaths(Profile profile, String site, long second) {
        var traffic = new Traffic(profile, site, (int) second);
        traffic.floodsUsualDomains = true;
        traffic.flood(1);
        return traffic;
    }

    /** From now on, that share of requests names a domain and a path never seen before. Any thread may call it. */
    public void flood(double share) {
        floodShare = share;
    }

    @Override
    public Request next(long timeMillis) {
        if (random.nextDouble() < floodShare) {
            return floodRequest(timeMillis);
        }
        AliasTable table = popularityAt(timeMillis);
        if (random.nextDouble() >= profile.clumping()) {
            previous = table.draw(random.nextLong());
        }
        Traits domain = traitsOf(previous);
        long object = HashedRandom.roll(previous, (long) StrictMath.exp(logPaths * random.nextDouble()));
        int status = status(timeMillis);
        return new Request(
                domain.name(), path(previous, object), status, bytes(domain, object, status), latency(domain, status));
    }

    /** The rank of the last request's domain. After a flood's new domain, it is that of the last usual one. */
    int lastDomain() {
        return previous;
    }

    double shareOfLastDomain() {
        return weights.length == 0 ? 1 : weights[previous] / allWeight;
    }

    private AliasTable popularityAt(long timeMillis) {
        if (popularity == null || timeMillis >= popularityUntilMillis) {
            long start = timeMillis - timeMillis % DRIFT_STEP_MILLIS;
            weights = IntStream.range(0, traits.length)
                    .mapToDouble(domain -> domains.weight(domain, site, start))
                    .toArray();
            allWeight = Arrays.stream(weights).sum();
            popularity = new AliasTable(weights.clone());
            popularityUntilMillis = profile.drift() == 0 ? Long.MAX_VALUE : start + DRIFT_STEP_MILLIS;
        }
        return popularity;
    }

    private Traits traitsOf(int domain) {
        if (traits[domain] == null) {
            traits[domain] = new Traits(
                    domains.name(domain).getBytes(UTF_8),
                    domains.typicalBytes(domain),
                    domains.typicalLatencyMicros(domain) * slowness);
        }
        return traits[domain];
    }

    /** A domain keeps its objects in three neighbouring sections. */
    private static byte[] path(int domain, long object) {
        int section = (domain + Math.floorMod(object, 3)) % SECTIONS.size();
        return (SECTIONS.get(section) + "/" + Long.toString(object >>> 28, 32) + SUFFIXES[section]).getBytes(UTF_8);
    }

    private int status(long timeMillis) {
        double chance = random.nextDouble();
        if (chance < domains.errorRate(previous, timeMillis)) {
            return SERVER_ERRORS[random.nextInt(SERVER_ERRORS.length)];
        }
        return chance < 0.82 ? 200 : chance < 0.87 ? 206 : chance < 0.96 ? 304 : chance < 0.99 ? 404 : 403;
    }

    private long bytes(Traits domain, long object, int status) {
        double whole = domain.bytes() * StrictMath.exp(1.1 * HashedRandom.normal(object << 36));
        int headers = 280 + random.nextInt(120);
        return headers + (long) (status == 200 ? whole : status == 206 ? whole * random.nextDouble() : 0);
    }

    /** One request in twelve misses the cache, and it and every error wait for the origin. */
    private long latency(Traits domain, int status) {
        int origin = status >= 500 || random.nextInt(12) == 0 ? 14 : 1;
        return (long) (domain.latencyMicros() * origin * StrictMath.exp(0.6 * HashedRandom.normal(random.nextLong())));
    }

    private Request floodRequest(long timeMillis) {
        if (floodsUsualDomains) {
            previous = popularityAt(timeMillis).draw(random.nextLong());
        }
        return new Request(
                floodsUsualDomains
                        ? traitsOf(previous).name()
                        : (Long.toString(random.nextLong() >>> 4, 32) + "." + VICTIM).getBytes(UTF_8),
                ("/search/" + Long.toString(random.nextLong() >>> 14, 32)).getBytes(UTF_8),
                random.nextInt(5) == 0 ? 503 : 404,
                300 + random.nextInt(300),
                500 + random.nextInt(4_000));
    }
}
