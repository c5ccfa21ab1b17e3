package skycube.site.uplink;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Demand;
import skycube.cube.Name;
import skycube.wire.Message.Steer;
import skycube.wire.Sieve;

/** What is wanted of one view's windows of one length: first by the queries' demands, then as the hub steers. */
final class Wish {
    private static final int MAX_WATCHED = 20_000;

    private final Map<Integer, Name> watched = new LinkedHashMap<>();
    private List<Sieve> sieves = List.of();
    private boolean whole;
    private boolean listsAll;
    private int depth;

    void demand(List<Demand> demands) {
        whole = demands.stream().anyMatch(Demand::whole);
        listsAll = demands.stream().anyMatch(Demand::listsAll);
        depth = demands.stream().mapToInt(Demand::depth).max().orElse(0);
    }

    void steer(Steer steer) {
        sieves = steer.sieves();
        if (steer.anew() || watched.size() > MAX_WATCHED) {
            watched.clear();
        }
        steer.unwatch().forEach(watched::remove);
        steer.watch().forEach(group -> watched.put(Steer.tagOf(group), group));
    }

    /** Empty if nobody has said. */
    List<Sieve> sieves(boolean sealed) {
        return whole || (sealed && listsAll) ? List.of(Sieve.OPEN) : sieves;
    }

    Collection<Name> watched() {
        return watched.values();
    }

    /** How many of the largest groups to send when there is no sieve. */
    int guess() {
        return (int) Math.min(Integer.MAX_VALUE, (long) depth + Math.clamp(depth, 16, 200));
    }
}
