package skycube.hub.links;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Connection;
import skycube.wire.Dialing;
import skycube.wire.Message;
import skycube.wire.Session;

/**
 * Finds out whether two processes run as the other hub, as when the machine of a hub that was moved starts again. One could
 * agree to a change of the fleet that the other never hears of.
 *
 * <p>A hub has one session at a time. So when a new connection displaces a session, that session is asked for a reply, and
 * only a second process can give one. The process that came later is then told to stop.
 */
final class DuplicateHubCheck {
    private static final long REQUEST = Long.MAX_VALUE;

    private @Nullable Session displaced;
    private long displacedAt;
    /** It stays open until its process has stopped, since closing would drop the refusal. */
    private @Nullable Connection refused;

    /** Only this very message stops a hub, so that no other does which was garbled on its way. */
    static Message.Refused refusalOf(String hub) {
        return new Message.Refused(
                "another process is running as the hub " + hub + ". Stop and disable the one that you"
                        + " do not want, which is usually on the machine that the hub was moved from");
    }

    void onDisplaced(Session session, Now now) {
        closeDisplaced();
        displaced = session;
        displacedAt = now.elapsed();
        session.requestChanges(REQUEST, now);
    }

    /** Whether the displaced session may yet reply. */
    boolean isUnderWay() {
        return displaced != null;
    }

    void onClose(Connection connection) {
        if (isDisplaced(connection)) {
            displaced = null;
        }
    }

    /** Whether that connection is this check's own, so that nothing else may be taken from it. */
    boolean owns(Connection connection) {
        return connection == refused || isDisplaced(connection);
    }

    boolean showsDuplicate(Connection from, Message message) {
        return isDisplaced(from) && message.equals(new Message.ChangesSent(REQUEST));
    }

    /** The earlier process is hung up on, and dials again. */
    void refuse(Session later, Now now) {
        if (refused != null) {
            refused.close();
        }
        refused = later.connection();
        later.send(refusalOf(refused.peer()), now);
        closeDisplaced();
    }

    void poll(Now now) {
        if (now.since(displacedAt) > Dialing.HUB_SILENCE_MILLIS) {
            closeDisplaced();
        }
    }

    private boolean isDisplaced(Connection connection) {
        return displaced != null && displaced.connection() == connection;
    }

    private void closeDisplaced() {
        if (displaced != null) {
            displaced.connection().close();
            displaced = null;
        }
    }
}
