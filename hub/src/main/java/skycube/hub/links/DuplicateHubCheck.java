package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.wire.CatalogMessage;
import skycube.wire.Connection;
import skycube.wire.Dialing;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.Session;
import skycube.wire.SessionMessage;
import skycube.wire.TopologyRefusedException;

/**
 * Finds out whether two processes run as the other hub, as when the machine of a hub that was moved starts again. One could
 * agree to a change of the fleet that the other never hears of.
 *
 * <p>A hub has one session at a time. So when a new connection displaces a session, that session is asked for a reply, and
 * only a second process can give one. The process that came later is then told to stop.
 *
 * <p>The hub that is dialed has no session to displace. But a process without a session calls to ask about its membership, and
 * hangs up once it has one. If the session replies after such a call, the caller is told to stop.
 *
 * <p>Just after a session has begun, the other connection is more likely one that the same process has given up, and whose end has
 * yet to arrive. The refusal then reaches nobody, so it is sent all the same, but is no reason for a warning.
 */
final class DuplicateHubCheck {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateHubCheck.class);
    private static final long REQUEST = Long.MAX_VALUE;

    /** A hub gives up a call or a greeting sooner than this. */
    private static final long LEFTOVER_MILLIS = 10_000;

    private record Call(Connection from, Session rival, long request, long at) {}

    private @Nullable Call call;
    private @Nullable Session displaced;
    private long displacedAt;
    /** It stays open until its process has stopped, since closing would drop the refusal. */
    private @Nullable Connection refused;

    /** Only this very message stops a hub, so that no other does which was garbled on its way. */
    static void stopIfRefused(String self, Message message) {
        if (message instanceof SessionMessage.Refused(String reason) && message.equals(refusalOf(self))) {
            throw new TopologyRefusedException(reason);
        }
    }

    private static SessionMessage.Refused refusalOf(String hub) {
        return new SessionMessage.Refused(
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
        if (call != null && call.from == connection) {
            call = null;
        }
    }

    void onCallDuring(Session session, Connection from, long request, Now now) {
        closeCall();
        call = new Call(from, session, request, now.elapsed());
        session.requestChanges(request, now);
    }

    /** Whether that connection is this check's own, so that nothing else may be taken from it. */
    boolean owns(Connection connection) {
        return connection == refused || isDisplaced(connection);
    }

    boolean showsDuplicate(Connection from, Message message) {
        return isDisplaced(from) && message.equals(new CatalogMessage.ChangesSent(REQUEST));
    }

    /** The earlier process is hung up on, and dials again. */
    void refuse(Session later, Now now) {
        refuse(later.connection(), requireNonNull(displaced), now);
        closeDisplaced();
    }

    void poll(Now now) {
        if (now.since(displacedAt) > Dialing.HUB_SILENCE_MILLIS) {
            closeDisplaced();
        }
        if (call != null && call.rival.answeredRequest() >= call.request) {
            refuse(call.from, call.rival, now);
            call = null;
        } else if (call != null && now.since(call.at) > Dialing.HUB_SILENCE_MILLIS) {
            closeCall();
        }
    }

    private void refuse(Connection second, Session first, Now now) {
        if (first.ageMillis(now) > LEFTOVER_MILLIS) {
            LOG.warn(
                    "Two processes seem to run as the hub {}. The one that connected later is told to stop",
                    second.peer());
        } else {
            LOG.info("Refusing a second connection of the hub {}, which has only just connected", second.peer());
        }
        if (refused != null) {
            refused.close();
        }
        refused = second;
        second.send(MessageCodec.encode(refusalOf(second.peer())));
    }

    private void closeCall() {
        if (call != null) {
            call.from.close();
            call = null;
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
