package skycube.hub.answers.policy;

import java.util.BitSet;
import skycube.cube.Span;
import skycube.hub.links.SiteStanding;
import skycube.hub.links.SiteStandings;
import skycube.hub.model.SiteNumbers;

/**
 * Says which sites can supply a window at one moment. Sites are given by their {@link SiteNumbers}. For no window are both
 * {@link #areAllUnable} and {@link #suppliedBefore} true, so a window is never woken only to be parked again unchanged.
 */
public final class SiteReach {
    private final BitSet reachable = new BitSet();
    private final BitSet speaking = new BitSet();
    private final BitSet withSilentProducers = new BitSet();
    private final long[] sealedBefore;

    public SiteReach(SiteStandings sites, SiteNumbers numbers) {
        sealedBefore = new long
                [numbers.setOf(sites.all().stream().map(SiteStanding::name)).length()];
        for (SiteStanding site : sites.all()) {
            int number = numbers.of(site.name());
            reachable.set(number, site.isReachable());
            speaking.set(number, site.isReachable() && site.isSpeaking());
            withSilentProducers.set(number, site.progress().silentProducers() > 0);
            sealedBefore[number] = site.progress().sealedBefore();
        }
    }

    /** Whether each of those sites is out of reach, or has yet to seal the window. */
    public boolean areAllUnable(BitSet sites, Span window) {
        return furthestSeal(sites, reachable) < window.end();
    }

    /** One of those sites can be asked now for any window that ends by this time. It is the least long if none speaks. */
    public long suppliedBefore(BitSet sites) {
        return furthestSeal(sites, speaking);
    }

    /** The seal of that site, as it was last heard. */
    public long sealOf(int site) {
        return site < sealedBefore.length ? sealedBefore[site] : Long.MIN_VALUE;
    }

    public BitSet reachableAmong(BitSet sites) {
        return SiteNumbers.both(sites, reachable);
    }

    public boolean hasSilentProducers(int site) {
        return withSilentProducers.get(site);
    }

    private long furthestSeal(BitSet sites, BitSet among) {
        return sites.intersects(among)
                ? sites.stream().filter(among::get).mapToLong(this::sealOf).reduce(Long.MIN_VALUE, Math::max)
                : Long.MIN_VALUE;
    }
}
