package skycube.site.uplink;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.LinkControl;
import skycube.wire.Session;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.TailSendState;

/** What one hub wants of this site's tails, and the pages that are on their way to it. */
final class TailConnection {
    private final LinkControl budget;

    /** The hub may speak on a session before the site has chosen it. */
    private final Map<Session, TailSendState> requests = new HashMap<>();

    private @Nullable Session session;

    TailConnection(LinkControl budget) {
        this.budget = budget;
    }

    void onMessage(Session from, TailMessage message) {
        requests.computeIfAbsent(from, _ -> new TailSendState()).onMessage(message);
    }

    void poll(RouteSelector routes) {
        requests.keySet().removeIf(known -> routes.sessionOn(known.connection()) == null);
        session = routes.session();
    }

    Stream<TailRequest> unsent() {
        return Stream.ofNullable(requests.get(session)).flatMap(TailSendState::unsent);
    }

    /** Sends a page if the link has room, the hub has given credit, and the source has one. */
    Optional<TailPage> sendNext(Function<TailRequest, Optional<TailPiece>> source, MessagesInFlight sent, Now now) {
        if (session == null
                || !budget.hasRoom()
                || sent.hasStuckPages()
                || !(requests.get(session) instanceof TailSendState wanted)) {
            return Optional.empty();
        }
        Optional<TailPage> page = wanted.next(source);
        if (page.isPresent()) {
            session.send(page.get(), now);
            sent.onPageSent(page.get().piece().page().size(), now);
        }
        return page;
    }
}
