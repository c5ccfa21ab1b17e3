package skycube.hub.links;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import skycube.cube.Now;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;

/**
 * Lets a few sites at a time begin the new chains that this hub needs after an absence. The other hub must decode those too,
 * and with all sites' names at once it would fall behind on its answers.
 */
public final class RenewalQueue {
    /** A site's first frames take each hub about half a second of one core. */
    private static final int AT_ONCE = 16;

    /** A site sends most of its open windows within this time. It keeps its place for longer while its frames wait here. */
    private static final long LEAST_TURN_MILLIS = 2_000;

    /** A site repeats its offer more often. No turn lasts longer either. */
    private static final long LAPSE_MILLIS = 6_000;

    private record Offer(FrameChainId chain, long at) {}

    private final Connections connections;
    private final LinkedHashMap<SiteReceiver, Offer> waiting = new LinkedHashMap<>();
    private final Map<SiteReceiver, Long> admittedAt = new HashMap<>();

    RenewalQueue(Connections connections) {
        this.connections = connections;
    }

    /** Whether that site waits for its turn, or has it now. */
    public boolean contains(SiteReceiver site) {
        return waiting.containsKey(site) || admittedAt.containsKey(site);
    }

    void onOffer(SiteReceiver site, FrameChainId chain, Now now) {
        if (!admittedAt.containsKey(site)) {
            waiting.put(site, new Offer(chain, now.elapsed()));
        }
    }

    void poll(Now now) {
        waiting.values().removeIf(offer -> now.since(offer.at) > LAPSE_MILLIS);
        admittedAt
                .entrySet()
                .removeIf(turn ->
                        now.since(turn.getValue()) > (turn.getKey().hasFrames() ? LAPSE_MILLIS : LEAST_TURN_MILLIS));
        while (admittedAt.size() < AT_ONCE && !waiting.isEmpty()) {
            Map.Entry<SiteReceiver, Offer> next = waiting.pollFirstEntry();
            admittedAt.put(next.getKey(), now.elapsed());
            connections.sendTo(next.getKey().site().name(), new FrameMessage.Lost(next.getValue().chain), now);
        }
    }
}
