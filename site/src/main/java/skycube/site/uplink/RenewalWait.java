package skycube.site.uplink;

import skycube.cube.Now;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;

/** Offers a new chain to a hub that has lost its place in the present one, until that hub accepts. */
final class RenewalWait {
    private static final long REPEAT_MILLIS = 2_000;

    /** A hub that is heard only through the other gets no offers, so after this long it gets a new chain unasked. */
    private static final long UNREACHED_MILLIS = 3_000;

    private final HubConnection hubConnection;
    private final FrameChainId chain;
    private long offeredAt = Now.LONG_AGO;
    private long reachedAt;

    RenewalWait(HubConnection hubConnection, FrameChainId chain, Now now) {
        this.hubConnection = hubConnection;
        this.chain = chain;
        reachedAt = now.elapsed();
    }

    /** Returns whether it is still worth waiting. */
    boolean poll(Now now) {
        reachedAt = hubConnection.isUp() ? now.elapsed() : reachedAt;
        if (hubConnection.isUp() && now.since(offeredAt) >= REPEAT_MILLIS) {
            offeredAt = now.elapsed();
            hubConnection.send(new FrameMessage.RenewalOffer(chain), now);
        }
        return now.since(reachedAt) < UNREACHED_MILLIS;
    }
}
