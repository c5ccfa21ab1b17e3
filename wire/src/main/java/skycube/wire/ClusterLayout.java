package skycube.wire;

import java.util.List;
import java.util.Optional;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;

/**
 * Who is in the cluster by one node's topology file, without addresses. What the cluster goes by is the {@link Fleet}.
 *
 * @param hubs one or two
 */
public record ClusterLayout(Schema schema, List<String> hubs, List<Site> sites) {
    /**
     * A site is outside the windows that end by {@code since}, and those that start at {@code until} or later.
     *
     * @param latenessMillis how long after its time a record may be sent without being late
     */
    public record Site(SiteLocation place, String home, long since, long until, long latenessMillis) {
        public static final long DEFAULT_LATENESS_MILLIS = 2_000;
        public static final int MAX_LATENESS_MILLIS = 3_600_000;

        public Site(SiteLocation place, String home, long since, long until) {
            this(place, home, since, until, DEFAULT_LATENESS_MILLIS);
        }

        public Site(SiteLocation place, String home) {
            this(place, home, Long.MIN_VALUE, Long.MAX_VALUE);
        }

        public String name() {
            return place.site();
        }

        public boolean existsIn(Span window) {
            return window.end() > since && window.start() < until;
        }
    }

    public ClusterLayout withSchema(Schema other) {
        return new ClusterLayout(other, hubs, sites);
    }

    public Optional<Site> site(String name) {
        return sites.stream().filter(site -> site.name().equals(name)).findFirst();
    }

    public Optional<String> otherHub(String hub) {
        return hubs.stream().filter(other -> !other.equals(hub)).findFirst();
    }
}
