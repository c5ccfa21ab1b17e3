package skycube.wire;

import java.util.List;
import skycube.cube.Span;
import skycube.wire.pages.SortedPage;

/**
 * The messages by which hubs fetch tails. A <em>tail</em> is all of one site's groups in one sealed window, as a run of sorted
 * pages. It depends only on the site's log, so any leader, or the other hub, can go on from any key. These messages belong to a
 * session and not to a chain. Between hubs they are {@linkplain PeerMessage.Relayed relayed} under the site's name.
 */
public sealed interface TailMessage extends Message {
    /**
     * @param serial the hub gives no two requests of a session the same
     * @param from the least key that is wanted
     */
    record TailRequest(long serial, long view, Span window, byte[] from) {}

    /** Replaces the earlier requests, and names the most urgent first. One that stays in the list goes on where it is. */
    record TailsWanted(List<TailRequest> requests) implements TailMessage {
        public static final int MOST_REQUESTS = 16;
    }

    /** Pages may be sent until the session has carried that many bytes of them. */
    record TailCredit(long upToBytes) implements TailMessage {}

    /** Names the log that a tail is made from: the window was sealed at that position, in the history that has that epoch. */
    record TailSeal(long epoch, long position) {}

    /** A page with what a hub must know of it. Its first groups may lie before the key that was wanted. */
    record TailPiece(TailSeal seal, SortedPage page, boolean isLast) {}

    /** @param number counts the replies to that request, from 0 */
    record TailPage(long serial, long number, TailPiece piece) implements TailMessage {}

    /** From a site: that threshold passes too many of the window's groups for frames, so a hub that needs them fetches the tail. */
    record Declined(long view, Span window, int measure, long floor) implements TailMessage {
        public boolean covers(SendThreshold asked) {
            return asked.measure() == measure && asked.floor() <= floor;
        }
    }
}
