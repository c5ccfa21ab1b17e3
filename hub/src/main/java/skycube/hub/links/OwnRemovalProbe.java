package skycube.hub.links;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.MessageCodec;

/**
 * Lets a hub learn that it was removed, although no site dials it any more. While it has no session with the other hub, it
 * asks that hub on a connection of its own. The other sends a removed hub the fleet, and nothing else.
 */
final class OwnRemovalProbe {
    private static final Logger LOG = LoggerFactory.getLogger(OwnRemovalProbe.class);
    /** A session usually begins sooner, and then nothing needs asking. */
    private static final long FIRST_ASK_MILLIS = 2_000;

    private static final long ASK_MILLIS = 5_000;

    private final ClusterLayout file;
    private final Connection.Dialer dialer;
    /** The asker hangs up, since closing would drop the reply. Each removed hub can hold only one connection open. */
    private final Map<String, Connection> answered = new HashMap<>();

    private @Nullable Connection asking;
    private long askAt;
    private long askedByMemberAt = Now.LONG_AGO;

    OwnRemovalProbe(ClusterLayout file, Connection.Dialer dialer, Now start) {
        this.file = file;
        this.dialer = dialer;
        askAt = start.elapsed() + FIRST_ASK_MILLIS;
    }

    void poll(PeerHub peer, Now now) {
        if (peer.isUp()) {
            stopAsking();
            askAt = now.elapsed() + FIRST_ASK_MILLIS;
        } else if (now.elapsed() >= askAt) {
            stopAsking();
            askAt = now.elapsed() + ASK_MILLIS;
            peer.name().filter(file.hubs()::contains).ifPresent(this::ask);
        }
    }

    boolean isAskingOn(Connection connection) {
        return connection == asking;
    }

    /** A hub that runs asks this often, also if this one cannot dial it because its topology leaves it out. */
    boolean wasLatelyAskedByMember(Now now) {
        return now.since(askedByMemberAt) < 2 * ASK_MILLIS;
    }

    void onAskedByMember(Now now) {
        askedByMemberAt = now.elapsed();
    }

    void onAskedByOther(Connection from, Fleet fleet) {
        if (!fleet.hasRemoved(from.peer())) {
            from.close();
            return;
        }
        from.send(MessageCodec.encode(new FleetMessage.Removed(fleet)));
        if (answered.put(from.peer(), from) instanceof Connection earlier) {
            earlier.close();
        } else {
            LOG.warn("The hub {} is running, although it was removed. It is told so. Stop it", from.peer());
        }
    }

    private void ask(String hub) {
        asking = dialer.dial(hub);
        asking.send(MessageCodec.encode(new FleetMessage.MembershipWanted()));
    }

    private void stopAsking() {
        if (asking != null) {
            asking.close();
            asking = null;
        }
    }
}
