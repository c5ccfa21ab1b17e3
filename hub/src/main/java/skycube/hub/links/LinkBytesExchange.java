package skycube.hub.links;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.model.ViewMeters;
import skycube.wire.Feature;
import skycube.wire.PeerMessage.LinkBytes;
import skycube.wire.Session;

/** Both hubs see a site's frames, but only one sees an order or a page of a tail cross its link. Each tells the other what those have cost. */
final class LinkBytesExchange {
    private final SiteReceiverRegistry sites;
    private long toldAt = Now.LONG_AGO;

    LinkBytesExchange(SiteReceiverRegistry sites) {
        this.sites = sites;
    }

    /** What the other hub misses while it is away is not told later. */
    void poll(@Nullable Session peer, Now now) {
        if (now.since(toldAt) < ViewMeters.STEP_MILLIS) {
            return;
        }
        toldAt = now.elapsed();
        for (SiteReceiver site : sites.active()) {
            SortedMap<Long, Long> untold = site.traffic().takeUntold();
            if (!untold.isEmpty() && peer != null && peer.isGreeted() && Feature.LINK_BYTES.isOnIn(sites.fleet())) {
                peer.send(new LinkBytes(site.site().name(), untold), now);
            }
        }
    }
}
