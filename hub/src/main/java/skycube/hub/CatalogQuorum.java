package skycube.hub;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skycube.cube.Now;
import skycube.hub.links.Links;
import skycube.wire.Definition;
import skycube.wire.Session;

/**
 * Keeps a hub from answering a PUT or a DELETE by a catalog that lacks a change which the other hub has acknowledged.
 *
 * <p>A deletion is acknowledged once the other hub or one site in service has stored it. So a hub learns of every such
 * deletion by asking the other hub, or else all sites in service. No clock takes part.
 */
final class CatalogQuorum {
    /** The sites are asked too if the other hub, which seems to be connected, has not replied within this time. */
    private static final long PEER_REPLY_MILLIS = 1_000;

    private final Links links;
    private final Supplier<Now> polledAt;
    private long requests;

    CatalogQuorum(Links links, Supplier<Now> polledAt) {
        this.links = links;
        this.polledAt = polledAt;
    }

    /** Whether that deletion is stored where the other hub's {@link #inquire} would find it. */
    boolean isConfirmed(Definition tombstone) {
        if (isOnlyHub()) {
            return links.isStoredElsewhere(tombstone);
        }
        return peer().filter(session -> session.peerHasStored(tombstone)).isPresent()
                || links.sitesThatStored(tombstone).anyMatch(sitesInService()::contains);
    }

    /**
     * Returns a condition that holds once every change has arrived that was acknowledged before this call. Testing it
     * sends the request over each connection that has not had it, so it must be tested in every turn.
     */
    BooleanSupplier inquire(Now began) {
        long request = ++requests;
        return () -> {
            boolean waitsForPeer = peer().isPresent() && polledAt.get().since(began.elapsed()) < PEER_REPLY_MILLIS;
            return isOnlyHub() || hasReplied(peer(), request) || (!waitsForPeer && haveAllSitesReplied(request));
        };
    }

    private boolean haveAllSitesReplied(long request) {
        boolean haveAll = true;
        for (String site : sitesInService()) {
            haveAll &= hasReplied(links.sessionOf(site), request);
        }
        return haveAll;
    }

    private boolean hasReplied(Optional<Session> session, long request) {
        session.ifPresent(open -> open.requestChanges(request, polledAt.get()));
        return session.filter(open ->
                        open.answeredRequest() >= request && open.unstored().isEmpty())
                .isPresent();
    }

    private boolean isOnlyHub() {
        return links.peer().name().isEmpty();
    }

    private Optional<Session> peer() {
        return Optional.ofNullable(links.peer().session());
    }

    private List<String> sitesInService() {
        return links.linesInService(polledAt.get()).stream()
                .map(line -> line.site().name())
                .toList();
    }
}
