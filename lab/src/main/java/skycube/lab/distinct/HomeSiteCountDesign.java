package skycube.lab.distinct;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Each network of 256 addresses has one home site at most, which only counts the addresses that it sees of it. Any other site
 * sends them, as <em>strays</em>. At the seal the hub asks each home how many of the strays it has seen too. A network that had no
 * home goes to the site that sent most of it, from the next window on.
 */
final class HomeSiteCountDesign implements DistinctCountDesign {
    private static final int ADDRESSES = 0;
    private static final int NETWORKS = 1;
    /** About what a report of one number takes. */
    private static final int COUNT_BYTES = 8;

    private static final class Site {
        final LinkByteCounter up = new LinkByteCounter();
        final LinkByteCounter down = new LinkByteCounter();
        final IntSet seenAtHome = new IntOpenHashSet();
        final IntSet sent = new IntOpenHashSet();
        /** The hub keeps these: the addresses of this site's networks that other sites have sent. */
        final IntSet seenElsewhere = new IntOpenHashSet();
    }

    private final List<Site> sites;
    private final Int2IntMap homeOfNetwork = new Int2IntOpenHashMap();
    private final IntSet homeless = new IntOpenHashSet();
    private long countsSent;

    HomeSiteCountDesign(int sites) {
        this.sites = Stream.generate(Site::new).limit(sites).toList();
    }

    @Override
    public Bounds refresh(List<Int2IntMap> hitsBySite) {
        for (int number = 0; number < sites.size(); number++) {
            report(number, hitsBySite.get(number).keySet());
        }
        long low = homeless.size();
        long high = low;
        for (Site site : sites) {
            low += Math.max(site.seenAtHome.size(), site.seenElsewhere.size());
            high += site.seenAtHome.size() + site.seenElsewhere.size();
        }
        return new Bounds(low, high);
    }

    @Override
    public long seal() {
        long count = homeless.size();
        for (Site site : sites) {
            site.down.send(ADDRESSES, site.seenElsewhere, _ -> 1);
            site.seenAtHome.addAll(site.seenElsewhere);
            count += site.seenAtHome.size();
            countsSent++;
        }
        assignHomes();
        homeless.clear();
        sites.forEach(
                site -> List.of(site.seenAtHome, site.sent, site.seenElsewhere).forEach(IntSet::clear));
        return count;
    }

    @Override
    public long bytes() {
        return countsSent * COUNT_BYTES
                + sites.stream()
                        .mapToLong(site -> site.up.bytes() + site.down.bytes())
                        .sum();
    }

    private void report(int number, IntSet addresses) {
        Site site = sites.get(number);
        var strays = new IntOpenHashSet();
        for (int address : addresses) {
            int home = homeOfNetwork.getOrDefault(networkOf(address), -1);
            if (home == number) {
                site.seenAtHome.add(address);
            } else if (site.sent.add(address)) {
                strays.add(address);
                (home < 0 ? homeless : sites.get(home).seenElsewhere).add(address);
            }
        }
        site.up.send(ADDRESSES, strays, _ -> 1);
        countsSent++;
    }

    private void assignHomes() {
        var most = new Int2IntOpenHashMap();
        var chosen = new Int2IntOpenHashMap();
        for (int number = 0; number < sites.size(); number++) {
            var counts = new Int2IntOpenHashMap();
            for (int address : sites.get(number).sent) {
                int network = networkOf(address);
                if (homeless.contains(address) && counts.addTo(network, 1) >= most.get(network)) {
                    most.put(network, counts.get(network));
                    chosen.put(network, number);
                }
            }
        }
        List<IntOpenHashSet> news =
                sites.stream().map(_ -> new IntOpenHashSet()).toList();
        chosen.forEach((network, number) -> news.get(number).add((int) network));
        for (int number = 0; number < sites.size(); number++) {
            sites.get(number).down.send(NETWORKS, news.get(number), _ -> 1);
        }
        homeOfNetwork.putAll(chosen);
    }

    private static int networkOf(int address) {
        return address & ~255;
    }
}
