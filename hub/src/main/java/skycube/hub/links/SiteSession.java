package skycube.hub.links;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.BulkBytesAcknowledger;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FrameChainId;
import skycube.wire.FreshnessBudget;
import skycube.wire.Session;

/** One connection from a site's leader, with what this hub has told it and when it last brought a frame. */
final class SiteSession {
    private static final long SILENCE_MILLIS = 15_000;

    /**
     * A site that still hears this hub cannot tell a dead way up from a slow one. The hub can, and hangs up soon after
     * a pulse is overdue, so that the site turns to the other hub within the promised 15 s.
     */
    private static final long SENDER_SILENCE_MILLIS = FreshnessBudget.SENDER_SILENCE_MILLIS;

    /** A site pulses more often. One that is silent for longer will not confirm anything soon. */
    private static final long REACH_MILLIS = 7_000;

    /** The session of the newest leader ranks highest, and among that leader's the one that brought the last frame. */
    static final Comparator<SiteSession> RANK =
            Comparator.<SiteSession>comparingLong(one -> one.session.peerTerm()).thenComparingLong(one -> one.frameAt);

    private final Session session;
    private final BulkBytesAcknowledger pages = new BulkBytesAcknowledger();
    private @Nullable FlowControl told;
    private FrameChainId lastChain = FrameChainId.NONE;
    private long frameAt = Now.LONG_AGO;

    SiteSession(Session session) {
        this.session = session;
    }

    Session session() {
        return session;
    }

    BulkBytesAcknowledger pages() {
        return pages;
    }

    /** The name comes from the site's certificate. */
    String site() {
        return session.connection().peer();
    }

    void onFrame(FrameChainId chain, Now now) {
        lastChain = chain;
        frameAt = now.elapsed();
    }

    /** That of the last frame that came on it. */
    FrameChainId lastChain() {
        return lastChain;
    }

    boolean isInReach(Now now) {
        return session.isGreeted() && session.silentMillis(now) < REACH_MILLIS;
    }

    boolean isLost(Now now) {
        boolean isSender = now.since(frameAt) < SILENCE_MILLIS;
        return session.silentMillis(now) > (isSender ? SENDER_SILENCE_MILLIS : SILENCE_MILLIS);
    }

    boolean wasToldThatItKnowsAllQueries() {
        return told != null && told.knowsAllQueries();
    }

    /** Sends the message unless it repeats the last one. */
    void tell(FlowControl flowControl, Now now) {
        if (!flowControl.equals(told)) {
            session.send(flowControl, now);
            told = flowControl;
        }
    }
}
