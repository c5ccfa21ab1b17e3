package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.ledger.BoardId;
import skycube.hub.ledger.IncomingSheet;
import skycube.hub.ledger.Ledger;
import skycube.hub.links.Peer;
import skycube.wire.Message.SheetPart;
import skycube.wire.Message.SheetWanted;
import skycube.wire.Plain;

/**
 * Copies sheets from the other hub, when a reader has seen what that one learned from frames that this one missed. A
 * site cannot tell which of its groups those held, and in a flood takes minutes to send them all.
 */
final class SheetCopier {
    static final int AT_ONCE = 16;

    /** Names that compress well take hardly any of the link's room, but they take the hub's time. */
    private static final int PARTS_IN_TURN = 64;

    /** When the other hub has been silent for this long, the sites are left time enough to stand in for it. */
    private static final long HOPE_MILLIS = 2_500;

    /** A sheet is asked for again only after such a silence. */
    private static final long TIMEOUT_MILLIS = 5_000;

    private record Key(BoardId board, String site) {}

    private static final class Copy {
        final SheetWanted request;
        /** Kept until it is whole, and this hub's own sheet has come as far. */
        @Nullable
        IncomingSheet sheet;

        int nextPart;
        boolean isOver;
        long heardAt;

        Copy(Key key, Now now) {
            request = new SheetWanted(key.board.view(), key.board.window(), key.site, now.wall());
            sheet = new IncomingSheet(key.board.window());
            heardAt = now.elapsed();
        }
    }

    private final Ledger ledger;
    private final Peer peer;
    private final Map<Key, Copy> copies = new LinkedHashMap<>();
    private final SheetSender sender;

    SheetCopier(Ledger ledger, Peer peer, long heapBytes) {
        sender = new SheetSender(ledger, heapBytes);
        this.ledger = ledger;
        this.peer = peer;
    }

    /** Asks for it, unless that was done lately or must wait its turn. Returns whether there is hope of it. */
    boolean fetch(BoardId board, String site, Now now) {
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

    void onWanted(SheetWanted sheet) {
        sender.onWanted(sheet);
    }

    void onPart(SheetPart part, Now now) {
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

    void poll(Consumer<Ledger.News> onNews, Now now) {
        copies.values().removeIf(copy -> now.since(copy.heardAt) > TIMEOUT_MILLIS || !(copy.isOver || peer.isUp()));
        copies.forEach((key, copy) -> {
            if (copy.isOver && copy.sheet != null) {
                ledger.learnFrom(key.board, key.site, copy.sheet).ifPresent(news -> {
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
            SheetPart part = sender.nextPart();
            peer.offer(part, part.bytes().length, now);
        }
    }

    private static BoardId boardOf(SheetWanted sheet) {
        return new BoardId(sheet.view(), sheet.window());
    }
}
