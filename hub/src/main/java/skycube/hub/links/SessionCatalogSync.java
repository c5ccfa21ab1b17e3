package skycube.hub.links;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Session;

/** A {@link CatalogSync} with a node to which this hub is connected. It starts over whenever that node's session is replaced. */
final class SessionCatalogSync implements CatalogSync {
    /** The request of a sync that asks for none of the node's entries. */
    static final long NO_REQUEST = 0;

    private final Supplier<Optional<Session>> currentSession;
    private final Function<Session, List<? extends Catalog.Entry>> entriesToStore;
    private final long request;
    private final List<Catalog.Entry> unconfirmed = new ArrayList<>();
    private @Nullable Session session;

    /** @param request a new number for {@link Session#requestChanges}, or {@link #NO_REQUEST} */
    SessionCatalogSync(
            Supplier<Optional<Session>> currentSession,
            Function<Session, List<? extends Catalog.Entry>> entriesToStore,
            long request) {
        this.currentSession = currentSession;
        this.entriesToStore = entriesToStore;
        this.request = request;
    }

    @Override
    public boolean hasSiteStored(Now now) {
        if (!(currentSession.get().orElse(null) instanceof Session current)) {
            return false;
        }
        if (current != session) {
            session = current;
            unconfirmed.clear();
            unconfirmed.addAll(entriesToStore.apply(current));
            current.requestChanges(request, now);
        }
        while (!unconfirmed.isEmpty() && current.peerHasStored(unconfirmed.getLast())) {
            unconfirmed.removeLast();
        }
        return unconfirmed.isEmpty();
    }

    @Override
    public boolean isDone(Now now) {
        return hasSiteStored(now) && (request == NO_REQUEST || (session != null && session.hasStoredReplyTo(request)));
    }
}
