package skycube.wire;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Says which voters witness a site's log: the site itself and the voters that follow it by name, {@value #SIZE} in all. So a
 * voter's share of the work does not grow with the fleet. A region that has enough voters witnesses its own logs, so that an
 * outage elsewhere cannot hold up its finals.
 */
public final class WitnessCommittees {
    public static final int SIZE = 6;

    /** A site that goes back to an old log forgets what it has witnessed, so it is no use as its own only witness. */
    private static final int FEWEST_VOTERS = 2;

    private final List<String> all;
    private final Map<String, List<String>> byRegion;

    public WitnessCommittees(List<FleetSite> voters) {
        List<FleetSite> sorted =
                voters.stream().sorted(Comparator.comparing(FleetSite::name)).toList();
        all = sorted.stream().map(FleetSite::name).toList();
        byRegion = sorted.stream()
                .collect(Collectors.groupingBy(
                        WitnessCommittees::regionOf, Collectors.mapping(FleetSite::name, Collectors.toList())));
    }

    public static WitnessCommittees in(Fleet fleet) {
        Set<String> voting = Set.copyOf(fleet.voters());
        return new WitnessCommittees(fleet.sites().stream()
                .filter(site -> voting.contains(site.name()))
                .toList());
    }

    /** It is empty if the fleet is too small for witnesses. The site need not be a voter any more. */
    public List<String> of(FleetSite site) {
        List<String> region = byRegion.getOrDefault(regionOf(site), List.of());
        List<String> ring = region.size() >= SIZE ? region : all;
        long first =
                ring.stream().filter(name -> name.compareTo(site.name()) < 0).count();
        return IntStream.range(0, ring.size() < FEWEST_VOTERS ? 0 : Math.min(SIZE, ring.size()))
                .mapToObj(i -> ring.get((int) (first + i) % ring.size()))
                .toList();
    }

    /** A site's first region never changes, so a later one moves no witness. */
    private static String regionOf(FleetSite site) {
        return site.firstLocation().region();
    }
}
