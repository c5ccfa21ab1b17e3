package skycube.hub.answers.copying;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.ledger.IncomingSiteTotals;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.PeerHub;
import skycube.wire.CopyMessage.SiteTotalsPart;
import skycube.wire.CopyMessage.SiteTotalsWanted;
import skycube.wire.Session;
import skycube.wire.StatelessValueCodec;

/**
 * Copies sites' totals from the other hub, when a reader has seen what that one learned from frames that this one missed. A
 * site cannot tell which of its groups those held, and in a flood takes minutes to send them all.
 */
public final class SiteTotalsCopier {
    static final int AT_ONCE = 16;

    /** Names that compress well take hardly any of the link's room, but they take the hub's time. */
    private static final int PARTS_IN_TURN = 64;

    /** When the other hub has been silent for this long, the sites are left time enough to stand in for it. */
    private static final long HOPE_MILLIS = 2_500;

    /** A copy that has not begun is asked for again only after such a silence. One that has begun lasts as long as its session. */
    private static final long TIMEOUT_MILLIS = 5_000;

    private record Key(WindowId windowId, String site) {}

    private static final class Copy {
        final SiteTotalsWanted request;
        final @Nullable Session session;
        /** Kept until it is whole, and this hub's own totals have come as far. */
        @Nullable
        IncomingSiteTotals siteTotals;

        int nextPart;
        boolean isOver;
        long heardAt;

        Copy(Key key, @Nullable Session session, Now now) {
            this.session = session;
            request = new SiteTotalsWanted(key.windowId.view(), key.windowId.window(), key.site, now.wall());
            siteTotals = new IncomingSiteTotals(key.windowId.window());
            heardAt = now.elapsed();
        }
    }

    private final WindowStore windowStore;
    private final PeerHub peer;
    private final Map<Key, Copy> copies = new LinkedHashMap<>();
    private final SiteTotalsSender sender;

    SiteTotalsCopier(WindowStore windowStore, PeerHub peer, long heapBytes) {
        sender = new SiteTotalsSender(windowStore.synced(), heapBytes);
        this.windowStore = windowStore;
        this.peer = peer;
    }

    /** Asks for it, unless that was done lately or must wait its turn. Returns whether there is hope of it. */
    public boolean fetch(WindowId windowId, String site, Now now) {
        var key = new Key(windowId, site);
        if (copies.get(key) instanceof Copy asked) {
            return now.since(asked.heardAt) < HOPE_MILLIS;
        }
        if (peer.isUp() && copies.values().stream().filter(copy -> !copy.isOver).count() < AT_ONCE) {
            var copy = new Copy(key, peer.session(), now);
            copies.put(key, copy);
            peer.send(copy.request, now);
            return true;
        }
        return peer.isUp()
                && copies.values().stream().anyMatch(copy -> !copy.isOver && now.since(copy.heardAt) < HOPE_MILLIS);
    }

    /** A copy that is on its way may be of a log that no longer counts. */
    void onFleetChanged() {
        copies.clear();
    }

    void onWanted(SiteTotalsWanted siteTotals) {
        sender.onWanted(siteTotals);
    }

    void onPart(SiteTotalsPart part, Now now) {
        Copy copy =
                copies.get(new Key(windowIdOf(part.request()), part.request().site()));
        if (copy == null || copy.isOver || !copy.request.equals(part.request()) || part.part() != copy.nextPart) {
            return;
        }
        // A failure here closes the connection. In a later poll it would stop the hub.
        requireNonNull(copy.siteTotals).add(StatelessValueCodec.decompress(part.bytes()), part.isLast());
        copy.nextPart++;
        // Those that have begun take turns with it, and those that were asked for later may be waiting behind it.
        boolean isLater = false;
        for (Copy other : copies.values()) {
            isLater |= other == copy;
            if (!other.isOver && (isLater || other.nextPart > 0)) {
                other.heardAt = now.elapsed();
            }
        }
        copy.isOver = part.isLast();
    }

    void poll(Consumer<WindowStore.News> onNews, Now now) {
        copies.values().removeIf(copy -> isOutdated(copy, now));
        copies.forEach((key, copy) -> {
            if (copy.isOver && copy.siteTotals != null) {
                windowStore.learnFrom(key.windowId, key.site, copy.siteTotals).ifPresent(news -> {
                    copy.siteTotals = null;
                    onNews.accept(news);
                });
            }
        });
        if (!peer.isUp()) {
            sender.abandonAll();
        }
        sender.beginNext();
        for (int parts = 0; parts < PARTS_IN_TURN && sender.hasParts() && peer.hasSpareRoom(); parts++) {
            SiteTotalsPart part = sender.nextPart();
            peer.offer(part, part.bytes().length, now);
        }
    }

    private boolean isOutdated(Copy copy, Now now) {
        boolean isSilent = now.since(copy.heardAt) > TIMEOUT_MILLIS;
        return copy.isOver ? isSilent : copy.session != peer.session() || (isSilent && copy.nextPart == 0);
    }

    private static WindowId windowIdOf(SiteTotalsWanted siteTotals) {
        return new WindowId(siteTotals.view(), siteTotals.window());
    }
}
