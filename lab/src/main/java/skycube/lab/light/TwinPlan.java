package skycube.lab.light;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.SiteLocation;
import skycube.lab.client.Fault;

/**
 * Chooses which light sites make their own frames, and which are <em>twins</em> that send another's. A twin has its
 * original's records, so both must have the same region and size. They must also meet the same faults, because the
 * original reports only as its own link allows.
 */
public final class TwinPlan {
    private TwinPlan() {}

    /** @param faults those that hit the site */
    public record Site(SiteLocation place, int size, List<Fault> faults, long roundTripMillis) {
        private List<Object> kind() {
            return List.of(place.region(), size, faults);
        }
    }

    /**
     * Returns groups that each begin with their original, which has the group's longest round trip. There are as many
     * as were wanted, but at least one for each kind of site.
     */
    public static List<List<Site>> groups(List<Site> sites, int wantedOriginals) {
        List<List<Site>> kinds = List.copyOf(sites.stream()
                .sorted(Comparator.comparingLong(Site::roundTripMillis).reversed())
                .collect(Collectors.groupingBy(Site::kind, LinkedHashMap::new, Collectors.toList()))
                .values());
        int[] originals = new int[kinds.size()];
        Arrays.fill(originals, 1);
        for (int chosen = kinds.size(); chosen < Math.min(wantedOriginals, sites.size()); chosen++) {
            int mostCrowded = IntStream.range(0, kinds.size())
                    .boxed()
                    .max(Comparator.comparingDouble(
                            kind -> (double) kinds.get(kind).size() / originals[kind]))
                    .orElseThrow();
            originals[mostCrowded]++;
        }
        return IntStream.range(0, kinds.size())
                .boxed()
                .flatMap(kind -> split(kinds.get(kind), originals[kind]))
                .toList();
    }

    private static Stream<List<Site>> split(List<Site> sites, int parts) {
        return IntStream.range(0, parts)
                .mapToObj(part -> sites.subList(part * sites.size() / parts, (part + 1) * sites.size() / parts));
    }
}
