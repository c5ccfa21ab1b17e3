package skycube.lab.traffic;

import java.util.List;

/**
 * What a CDN's traffic is like. All sites with one profile serve the same domains, each in its own proportions.
 *
 * @param skew Zipf's exponent over domains: 0 is flat, and the web is near 1
 * @param pathsPerDomain how many objects each domain has; their popularity falls as 1/rank
 * @param clumping the chance that a request goes to the same domain as the one before, as in a page load
 * @param drift how far popularity swings over minutes, as a natural logarithm; 0 holds it still
 * @param names of the domains, by rank; with none, they are made up
 */
public record Profile(
        long seed, int domains, double skew, int pathsPerDomain, double clumping, double drift, List<String> names) {
    public static final Profile DEFAULT = new Profile(1, 50_000, 1.0, 2_000, 0.3, 0.3, List.of());

    public Profile {
        if (domains < 1 || pathsPerDomain < 1 || skew < 0 || drift < 0 || clumping < 0 || clumping >= 1) {
            throw new IllegalArgumentException(
                    "domains and paths must be positive, skew and drift not negative, and clumping from 0 to below 1");
        }
    }

    public Profile withSeed(long other) {
        return new Profile(other, domains, skew, pathsPerDomain, clumping, drift, names);
    }

    public Profile withDomains(int other) {
        return new Profile(seed, other, skew, pathsPerDomain, clumping, drift, names);
    }

    /** It has as many domains as there are names. */
    public Profile withNames(List<String> others) {
        return new Profile(seed, others.size(), skew, pathsPerDomain, clumping, drift, others);
    }

    public Profile withSkew(double other) {
        return new Profile(seed, domains, other, pathsPerDomain, clumping, drift, names);
    }
}
