package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.ledger.IncomingSiteTotals;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.Peer;
import skycube.wire.Message.SiteTotalsPart;
import skycube.wire.Message.SiteTotalsWanted;
import skycube.wire.Plain;

/**
 * Copies sheets from the other hub, when a reader has seen what that one learned from frames that this one missed. A
 * site cannot tell which of its groups those held, and in a flood takes minutes to send them all.
 */
final class SiteTotalsCopier {
    static final int AT_ONCE = 16;

    /** Names that compress well take hardly any of the link's room, but they take the hub's time. */
    private static final int PARTS_IN_TURN = 64;

    /** When the other hub has been silent for this long, the sites are left time enough to stand in for it. */
    private static final long HOPE_MILLIS = 2_500;

    /** A sheet is asked for again only after such a silence. */
    private static final long TIMEOUT_MILLIS = 5_000;

    private record Key(WindowId board, String site) {}

    private static final class Copy {
        final SiteTotalsWanted request;
        /** Kept until it is whole, and this hub's own sheet has come as far. */
        @Nullable
        IncomingSiteTotals sheet;

        int nextPart;
        boolean isOver;
        long heardAt;

        Copy(Key key, Now now) {
            request = new SiteTotalsWanted(key.board.view(), key.board.window(), key.site, now.wall());
            sheet = new IncomingSiteTotals(key.board.window());
            heardAt = now.elapsed();
        }
    }

    private final WindowStore windowStore;
    private final Peer peer;
    private final Map<Key, Copy> copies = new LinkedHashMap<>();
    private final SiteTotalsSender sender;

    SiteTotalsCopier(WindowStore windowStore, Peer peer, long heapBytes) {
        sender = new SiteTotalsSender(windowStore, heapBytes);
        this.windowStore = windowStore;
        this.peer = peer;
    }

    /** Asks for it, unless that was done lately or must wait its turn. Returns whether there is hope of it. */
    boolean fetch(WindowId board, String site, Now now) {
        var key = new Key(board, site);
        if (copies.get(key) instanceof Copy asked) {
            return now.since(asked.heardAt) < HOPE_MILLIS;
        }
        if (peer.isUp() && copies.values().stream().filter(copy -> !copy.isOver).count() < AT_ONCE) {
            var copy = new Copy(key, now);
            copies.put(key, copy);
            peer.send(copy.request, now);
            return true;
        }
        return peer.isUp()
                && copies.values().stream().anyMatch(copy -> !copy.isOver && now.since(copy.heardAt) < HOPE_MILLIS);
    }

    /** A sheet that is on its way may be of a log that no longer counts. */
    void onFleetChanged() {
        copies.clear();
    }

    void onWanted(SiteTotalsWanted sheet) {
        sender.onWanted(sheet);
    }

    void onPart(SiteTotalsPart part, Now now) {
        Copy copy = copies.get(new Key(boardOf(part.sheet()), part.sheet().site()));
        if (copy == null || copy.isOver || !copy.request.equals(part.sheet()) || part.part() != copy.nextPart) {
            return;
        }
        // A failure here closes the connection. In a later poll it would stop the hub.
        requireNonNull(copy.sheet).add(Plain.decompress(part.bytes()), part.isLast());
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
        copies.values().removeIf(copy -> now.since(copy.heardAt) > TIMEOUT_MILLIS || !(copy.isOver || peer.isUp()));
        copies.forEach((key, copy) -> {
            if (copy.isOver && copy.sheet != null) {
                windowStore.learnFrom(key.board, key.site, copy.sheet).ifPresent(news -> {
                    copy.sheet = null;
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

    private static WindowId boardOf(SiteTotalsWanted sheet) {
        return new WindowId(sheet.view(), sheet.window());
    }
}
