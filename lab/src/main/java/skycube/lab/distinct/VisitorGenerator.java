package skycube.lab.distinct;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Makes up who visits which site. A few clients are far busier than the rest.
 *
 * @param clients how many live near each site
 * @param perNetwork how many of them share a network of 256 addresses
 * @param strayShare the share of visits that go to any site, and not to the near one
 */
record VisitorGenerator(int sites, int clients, int perNetwork, double strayShare, SplittableRandom random) {
    /** For each site, the hits of each address in the next 5 s. About a third of the clients come within a minute. */
    List<Int2IntMap> next() {
        List<Int2IntMap> hits = Stream.<Int2IntMap>generate(Int2IntOpenHashMap::new)
                .limit(sites)
                .toList();
        for (int near = 0; near < sites; near++) {
            for (int visit = 0; visit < clients / 20; visit++) {
                int address = addressOf(near, (int) (clients * Math.pow(random.nextDouble(), 3)));
                int site = random.nextDouble() < strayShare ? random.nextInt(sites) : near;
                hits.get(site).mergeInt(address, 1 + (int) (5 * random.nextExponential()), Integer::sum);
            }
        }
        return hits;
    }

    /** The odd factors scatter networks and hosts, and keep them apart. */
    private int addressOf(int near, int client) {
        int networks = Math.ceilDiv(clients, perNetwork);
        int network = (client % networks * sites + near) * 0x9e3779;
        return network << 8 | ((client / networks * 167 + (network >> 9)) & 255);
    }
}
