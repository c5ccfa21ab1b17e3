package skycube.hub.links;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.PeerMessage;
import skycube.wire.Session;

/**
 * Lets the hubs tell each other since when they have judged their alert rules without a break. A hub that comes back
 * then knows which alerts the other has sent. It costs one message for each session and each change. The greatest long
 * means that a hub does not judge its rules now.
 */
public final class AlertingUptimeExchange {
    private final JudgedWindowsExchange judgedWindows = new JudgedWindowsExchange();
    private boolean peerReadsJudgedWindows;
    private long own = Long.MAX_VALUE;
    private long told = Long.MAX_VALUE;
    private long heardAt = Now.LONG_AGO;
    private volatile long peers = Long.MAX_VALUE;

    public JudgedWindowsExchange judgedWindows() {
        return judgedWindows;
    }

    public void setOwn(long since) {
        own = since;
    }

    /** What the other hub has said in the present session. Any thread may ask. */
    public long peers() {
        return peers;
    }

    /** The elapsed time at which the other hub was last heard. */
    public long heardAt() {
        return heardAt;
    }

    void onMessage(PeerMessage.PresentSince message) {
        peers = message.millis();
    }

    void onFleet(Fleet fleet) {
        peerReadsJudgedWindows = Feature.JUDGED_WINDOWS.isOnIn(fleet);
    }

    void onSessionChanged() {
        judgedWindows.onSessionChanged();
        told = Long.MAX_VALUE;
        peers = Long.MAX_VALUE;
    }

    void poll(@Nullable Session session, Now now) {
        heardAt = session == null ? heardAt : now.elapsed() - session.silentMillis(now);
        if (session != null && told != own) {
            told = own;
            session.send(new PeerMessage.PresentSince(own), now);
        }
        if (session != null && peerReadsJudgedWindows) {
            judgedWindows.poll(session, peers, now);
        }
    }
}
