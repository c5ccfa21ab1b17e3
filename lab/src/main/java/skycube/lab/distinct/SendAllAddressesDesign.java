package skycube.lab.distinct;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.Stream;

/** What Skycube does: each address crosses as a key with its hits, at each refresh, or with {@code "live": "bounded"} at the seal. */
final class SendAllAddressesDesign implements DistinctCountDesign {
    private record Site(Int2IntOpenHashMap unsent, LinkByteCounter link) {}

    private final boolean isLiveExact;
    private final List<Site> sites;
    private final IntSet atHub = new IntOpenHashSet();

    SendAllAddressesDesign(int sites, boolean isLiveExact) {
        this.isLiveExact = isLiveExact;
        this.sites = Stream.generate(() -> new Site(new Int2IntOpenHashMap(), new LinkByteCounter()))
                .limit(sites)
                .toList();
    }

    @Override
    public Bounds refresh(List<Int2IntMap> hitsBySite) {
        for (int site = 0; site < sites.size(); site++) {
            hitsBySite.get(site).forEach(sites.get(site).unsent::addTo);
        }
        if (!isLiveExact) {
            return new Bounds(0, Long.MAX_VALUE);
        }
        sites.forEach(this::send);
        return new Bounds(atHub.size(), atHub.size());
    }

    @Override
    public long seal() {
        sites.forEach(this::send);
        long count = atHub.size();
        atHub.clear();
        return count;
    }

    @Override
    public long bytes() {
        return sites.stream().mapToLong(site -> site.link.bytes()).sum();
    }

    private void send(Site site) {
        site.link.send(0, site.unsent.keySet(), site.unsent::get);
        atHub.addAll(site.unsent.keySet());
        site.unsent.clear();
    }
}
