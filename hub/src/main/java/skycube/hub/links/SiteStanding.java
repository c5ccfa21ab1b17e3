package skycube.hub.links;

import java.util.Optional;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.SiteContribution;
import skycube.wire.FleetSite;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;

/**
 * What the hub knew of one site at one moment. It is immutable, so workers may read it while frames go on coming. Times
 * that end in "At" are the hub's elapsed time.
 *
 * @param progress as of the site's last frame that was applied
 * @param dispute present while the hubs may differ on the history of the site's log
 */
public record SiteStanding(
        FleetSite site,
        FrameMessage.Progress progress,
        Chain chain,
        Contact contact,
        CutTimes cuts,
        Optional<Dispute> dispute) {
    /**
     * The chain of frames that the hub follows.
     *
     * @param isSpeaking whether frames are coming, so that orders can be expected to arrive
     * @param leads whether this hub is the one that steers the site
     * @param reroutedAt when the site last began a chain, or turned to another hub for its orders
     * @param firstGroupsAt when the chain first carried a group. At a site that was idle, that is long after it began.
     */
    public record Chain(
            FrameChainId id,
            boolean isSpeaking,
            boolean leads,
            long beganAt,
            long reroutedAt,
            long firstGroupsAt,
            long leaderChangedAt) {}

    /**
     * @param hasFreshNews whether a frame has come that the site built after the hub started or last woke
     * @param returnedAt when the site was last heard again after being out of reach
     * @param backlogBefore the site had sealed this far when it came back from an outage
     */
    public record Contact(long silentMillis, boolean hasFreshNews, long returnedAt, long backlogBefore) {}

    /**
     * Of the times from before the hub's start, {@link LastHeardStore} has only that of the newest cut.
     *
     * @param storedPosition the position of that cut, or the greatest long once a frame has come
     * @param distrustedUpTo the hub has lost count of the time since then
     */
    public record CutTimes(long storedPosition, long storedAt, long distrustedUpTo) {
        /** A time until which that part of an answer surely has all the site's batches. */
        public long of(SiteContribution part) {
            long time = part.through() >= storedPosition ? storedAt : part.cutAt();
            return time <= distrustedUpTo ? Now.LONG_AGO : time;
        }
    }

    /**
     * @param finalsHeldAfter see {@link Membership#finalsHeldAfter}
     * @param restoredBy when the site last started on folders that may be old, or the least long
     * @param isLogRefused whether the log has gone back, so that it may have forgotten a drain and booked records in it
     */
    public record Dispute(long finalsHeldAfter, long restoredBy, boolean isLogRefused) {

        public boolean holdsFinalOf(Span window) {
            return window.end() > finalsHeldAfter;
        }

        /** Whether the other hub may have the window's final answer from records that the site's folders now lack. */
        public boolean mayBeFinalFromLostRecords(Span window) {
            return holdsFinalOf(window) && window.end() <= restoredBy;
        }
    }

    public String name() {
        return site.name();
    }

    public boolean isReachable() {
        return contact.silentMillis < SiteRecency.UNREACHABLE_MILLIS;
    }

    public boolean isSpeaking() {
        return chain.isSpeaking;
    }

    public boolean leads() {
        return chain.leads;
    }

    /** Whether the site had sealed that window when it came back from an outage. */
    public boolean isBacklog(Span window) {
        return window.end() <= contact.backlogBefore;
    }
}
