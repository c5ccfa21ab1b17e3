package skycube.site.uplink;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.BulkBytesTracker;
import skycube.wire.LinkControl;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.Session;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.TailSendState;

/** What one hub wants of this site's tails, and the pages that are on their way to it. */
final class TailConnection {
    /** Pages that are stuck for so long give their room back, so that they cannot hold up the frames to the other hub. */
    private static final long STALL_MILLIS = 8_000;

    private final LinkControl budget;

    /** The hub may speak on a session before the site has chosen it. */
    private final Map<Session, TailSendState> requests = new HashMap<>();

    private @Nullable Session session;
    private BulkBytesTracker sent;

    TailConnection(LinkControl budget) {
        this.budget = budget;
        sent = new BulkBytesTracker(budget);
    }

    void onMessage(Session from, TailMessage message) {
        requests.computeIfAbsent(from, _ -> new TailSendState()).onMessage(message);
    }

    void onTaken(Taken taken, Now now) {
        sent.onTaken(taken, now);
    }

    void poll(RouteSelector routes, Now now) {
        requests.keySet().removeIf(known -> routes.sessionOn(known.connection()) == null);
        if (session != routes.session()) {
            session = routes.session();
            sent.abandon();
            sent = new BulkBytesTracker(budget);
        } else if (sent.stalledMillis(now) >= STALL_MILLIS) {
            sent.abandon();
        } else {
            sent.noteWait(now);
        }
    }

    Stream<TailRequest> unsent() {
        return Stream.ofNullable(requests.get(session)).flatMap(TailSendState::unsent);
    }

    /** Sends a page if the link has room, the hub has given credit, and the source has one. */
    Optional<TailPage> sendNext(Function<TailRequest, Optional<TailPiece>> source, Now now) {
        if (session == null
                || !budget.hasRoom()
                || sent.hasAbandoned()
                || !(requests.get(session) instanceof TailSendState wanted)) {
            return Optional.empty();
        }
        Optional<TailPage> page = wanted.next(source);
        if (page.isPresent()) {
            session.send(page.get(), now);
            sent.onSent(page.get().piece().page().size(), now);
        }
        return page;
    }
}
