package skycube.hub.answers;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.ledger.BoardId;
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
    private static final int AT_ONCE = 16;
    private static final int PART_BYTES = 64_000;

    /** More would not cross a link of 20 Mbit/s in the time that a reader is promised. */
    static final int MOST_BYTES = 32_000_000;

    /** When the other hub has been silent for this long, the sites are left time enough to stand in for it. */
    private static final long HOPE_MILLIS = 2_500;

    /** A sheet is asked for again only after such a silence. */
    private static final long TIMEOUT_MILLIS = 5_000;

    private record Key(BoardId board, String site) {}

    private static final class Copy {
        final SheetWanted request;
        ByteWriter parts = new ByteWriter();
        int nextPart;
        boolean isOver;
        long heardAt;

        /** Kept until this hub's own sheet has come as far. */
        byte @Nullable [] whole;

        Copy(Key key, Now now) {
            request = new SheetWanted(key.board.view(), key.board.window(), key.site, now.wall());
            heardAt = now.elapsed();
        }
    }

    private final Ledger ledger;
    private final Peer peer;
    private final Map<Key, Copy> copies = new LinkedHashMap<>();
    private final Deque<SheetWanted> wanted = new ArrayDeque<>();
    private final Deque<SheetPart> unsent = new ArrayDeque<>();

    SheetCopier(Ledger ledger, Peer peer) {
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
        if (wanted.size() < 4 * AT_ONCE) {
            wanted.add(sheet);
        }
    }

    void onPart(SheetPart part, Now now) {
        Copy copy = copies.get(new Key(boardOf(part.sheet()), part.sheet().site()));
        if (copy == null || !copy.request.equals(part.sheet()) || part.part() != copy.nextPart) {
            return;
        }
        byte[] bytes = Plain.decompress(part.bytes());
        copy.parts.raw(bytes, 0, bytes.length);
        copy.nextPart++;
        // Those that were asked for later are waiting behind it.
        copies.values().stream()
                .dropWhile(one -> one != copy)
                .filter(one -> !one.isOver)
                .forEach(one -> one.heardAt = now.elapsed());
        if (part.isLast()) {
            byte[] whole = copy.parts.toArray();
            // A failure here closes the connection. In a later poll it would stop the hub.
            Ledger.checkCopy(boardOf(part.sheet()), whole);
            copy.whole = whole;
            copy.parts = new ByteWriter();
            copy.isOver = true;
        }
    }

    void poll(Consumer<Ledger.News> onNews, Now now) {
        copies.values().removeIf(copy -> now.since(copy.heardAt) > TIMEOUT_MILLIS);
        copies.forEach((key, copy) -> {
            if (copy.whole != null) {
                ledger.learnFrom(key.board, key.site, copy.whole).ifPresent(news -> {
                    copy.whole = null;
                    onNews.accept(news);
                });
            }
        });
        if (!peer.isUp()) {
            wanted.clear();
            unsent.clear();
        }
        if (unsent.isEmpty() && !wanted.isEmpty()) {
            SheetWanted sheet = wanted.remove();
            ledger.copyOf(boardOf(sheet), sheet.site(), MOST_BYTES).ifPresent(bytes -> split(sheet, bytes));
        }
        while (!unsent.isEmpty() && peer.hasSpareRoom()) {
            SheetPart part = unsent.remove();
            peer.offer(part, part.bytes().length, now);
        }
    }

    private void split(SheetWanted sheet, byte[] bytes) {
        for (int from = 0; from < bytes.length; from += PART_BYTES) {
            int to = Math.min(bytes.length, from + PART_BYTES);
            unsent.add(new SheetPart(
                    sheet, from / PART_BYTES, to == bytes.length, Plain.compress(Arrays.copyOfRange(bytes, from, to))));
        }
    }

    private static BoardId boardOf(SheetWanted sheet) {
        return new BoardId(sheet.view(), sheet.window());
    }
}
