package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.BulkBytesAcknowledger;
import skycube.wire.BulkBytesTracker;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.CopyMessage;
import skycube.wire.Dialing;
import skycube.wire.Fleet;
import skycube.wire.LinkCongestionController;
import skycube.wire.Message;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.Session;
import skycube.wire.TopologyRefusedException;

/**
 * The other hub. The hub with the lesser name dials. The relay is budgeted like any thin link: what does not
 * fit is dropped rather than queued, and the sites are told to send to both hubs for as long as that lasts.
 */
public final class PeerHub {
    /** What may wait on the link, in time at its present rate. All sites' frames come within the same moment. */
    private static final long QUEUE_MILLIS = 1_500;

    /** Frames also wait for a busy hub, and one that is dropped for that crosses its site's thin link twice. */
    private static final long LEAST_ROOM_BYTES = 750_000;

    private static final long ROOM_BYTES_PER_SITE = 12_500;

    private static final long REST_MILLIS = 5_000;

    /** A trickle of frames never fills a queue that was sized for a faster link, however far it falls behind. */
    private static final long OVERDUE_MILLIS = 5_000;

    private final ClusterLayout file;
    private final String self;
    private final Connection.Dialer dialer;
    private final LinkCongestionController congestion = new LinkCongestionController();
    private final DuplicateHubCheck duplicates = new DuplicateHubCheck();
    private final AlertingUptimeExchange uptimeExchange = new AlertingUptimeExchange();
    private final WatchedViewsExchange watchedViews = new WatchedViewsExchange();
    private Optional<String> name = Optional.empty();
    private @Nullable Dialing dialing;
    private long leastRoom = LEAST_ROOM_BYTES;
    private @Nullable Session session;
    private BulkBytesTracker sent = new BulkBytesTracker(congestion);
    private BulkBytesAcknowledger acknowledger = new BulkBytesAcknowledger();
    private long overflowedAt = Now.LONG_AGO;

    /** How many bytes this session had sent with its last piece of a copy. */
    private long copiesEndAt;

    PeerHub(ClusterLayout file, String self, Connection.Dialer dialer) {
        this.file = file;
        this.self = self;
        this.dialer = dialer;
    }

    /** A hub that the fleet does not list yet has only its file to say whom to ask. */
    void onFleet(Fleet fleet, Now now) {
        uptimeExchange.onFleet(fleet);
        watchedViews.onFleet(fleet);
        leastRoom =
                Math.max(LEAST_ROOM_BYTES, ROOM_BYTES_PER_SITE * fleet.sites().size());
        Optional<String> other = fleet.hub(self).isPresent() ? fleet.otherHub(self) : file.otherHub(self);
        if (!other.equals(name)) {
            hangUp(now);
            name = other;
            dialing = other.filter(hub -> self.compareTo(hub) < 0 && file.hubs().contains(hub))
                    .map(hub -> Dialing.byOtherHub(dialer, self, hub))
                    .orElse(null);
        }
    }

    /** Empty in a cluster with one hub. */
    public Optional<String> name() {
        return name;
    }

    public AlertingUptimeExchange uptimeExchange() {
        return uptimeExchange;
    }

    public WatchedViewsExchange watchedViews() {
        return watchedViews;
    }

    public boolean isUp() {
        return session != null;
    }

    private boolean hasRoom() {
        return session != null && sent.unconfirmedBytes() < roomBytes();
    }

    private long roomBytes() {
        return Math.max(leastRoom, congestion.bytesPerSecond() * QUEUE_MILLIS / 1_000);
    }

    /** Whether there is room for what can wait, without crowding out the sites' frames. Frames that only wait for the other hub's turn leave room for one piece of a copy. */
    public boolean hasSpareRoom() {
        boolean isCopyDue =
                sent.sentBytes() - sent.unconfirmedBytes() >= copiesEndAt && sent.unconfirmedBytes() < roomBytes() / 2;
        return hasRoom() && (congestion.hasRoom() || isCopyDue);
    }

    /**
     * Whether there is room for a small message that an answer at the other hub waits for. While that hub is behind, the relayed frames
     * leave little {@linkplain #hasSpareRoom spare room}, however idle the link is.
     */
    public boolean hasRoomBesideFrames() {
        return hasSpareRoom()
                || (session != null && sent.unconfirmedBytes() < congestion.bytesPerSecond() * QUEUE_MILLIS / 2_000);
    }

    /** Sends a message that has bulk, if there is room for it. */
    public void offer(Message message, int bytes, Now now) {
        if (session == null) {
            return;
        }
        if (!hasRoom()) {
            overflowedAt = now.elapsed();
            return;
        }
        session.send(message, now);
        sent.onSent(bytes, now);
        copiesEndAt = message instanceof CopyMessage ? sent.sentBytes() : copiesEndAt;
    }

    /** Sends a small message, whatever else is waiting. */
    public void send(Message message, Now now) {
        if (session != null) {
            session.send(message, now);
        }
    }

    boolean relays(Now now) {
        return isUp() && now.since(overflowedAt) > REST_MILLIS;
    }

    public @Nullable Session session() {
        return session;
    }

    /** The session, unless it may yet turn out to be a second process's. Nothing is agreed with such a one. */
    public @Nullable Session checkedSession() {
        return duplicates.isUnderWay() ? null : session;
    }

    /** The session on that connection, which is opened if the other hub dialed it. */
    @Nullable
    Session sessionOn(Connection connection, Catalog catalog, Now now) {
        if (dialing != null) {
            return dialing.sessionOn(connection);
        }
        if (session == null || session.connection() != connection) {
            if (session != null) {
                duplicates.onDisplaced(session, now);
            }
            use(new Session(connection, self, 0, catalog, false, now));
        }
        return session;
    }

    /**
     * Takes the messages that bear on whether two processes run as one hub, and returns whether this was one.
     *
     * @throws TopologyRefusedException if the other hub says that this process is the second
     */
    boolean checkForDuplicate(Connection from, Message message, Now now) {
        DuplicateHubCheck.stopIfRefused(self, message);
        boolean isTaken = duplicates.owns(from);
        if (duplicates.showsDuplicate(from, message) && session != null) {
            duplicates.refuse(session, now);
            use(null);
        }
        return isTaken;
    }

    /**
     * A process that has no session has called under the other hub's name. This takes over its connection.
     *
     * @param request a new number for {@link Session#requestChanges}
     */
    void onCallWithoutSession(Connection from, long request, Now now) {
        if (dialing != null && session != null && session.connection() != from) {
            duplicates.onCallDuring(session, from, request, now);
        } else {
            from.close();
        }
    }

    void onBulk(int bytes, long arrivedAt) {
        acknowledger.onArrived(bytes, arrivedAt);
    }

    boolean hasUnconfirmed() {
        return acknowledger.hasUnconfirmed();
    }

    void confirm(Now now) {
        if (session != null) {
            acknowledger.confirm(session, now);
        }
    }

    void onTaken(Taken taken) {
        sent.onTaken(taken, requireNonNull(session).connection().messageArrival());
    }

    void onClose(Connection connection, Now now) {
        duplicates.onClose(connection);
        if (dialing != null
                ? dialing.sessionOn(connection) != null
                : session != null && session.connection() == connection) {
            hangUp(now);
        }
    }

    void poll(Catalog catalog, Now now) {
        duplicates.poll(now);
        if (dialing != null) {
            dialing.poll(0, catalog, false, now);
            use(dialing.session());
        } else if (session != null && session.silentMillis(now) > Dialing.HUB_SILENCE_MILLIS) {
            hangUp(now);
        }
        uptimeExchange.poll(session, now);
        if (sent.oldestMillis(now) > OVERDUE_MILLIS) {
            overflowedAt = now.elapsed();
        }
    }

    /** Notices a session that has just been greeted, before its next message is counted. */
    void refresh() {
        if (dialing != null) {
            use(dialing.session());
        }
    }

    void hangUp(Now now) {
        if (dialing != null) {
            dialing.hangUp(now);
        } else if (session != null) {
            session.connection().close();
        }
        use(null);
    }

    private void use(@Nullable Session next) {
        if (next != session) {
            session = next;
            uptimeExchange.onSessionChanged();
            watchedViews.onPeerSessionChanged();
            sent.abandon();
            copiesEndAt = 0;
            sent = new BulkBytesTracker(congestion);
            acknowledger = new BulkBytesAcknowledger();
        }
    }
}
