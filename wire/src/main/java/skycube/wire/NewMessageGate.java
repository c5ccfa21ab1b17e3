package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Holds back a session's newer kinds of message until the peer has stored a fleet with the format of this end's. A peer of an older release
 * hangs up on a message that it cannot read. It would then never store the fleet, which alone tells it that it must stop.
 */
final class NewMessageGate {
    /** The tags of format 9. They include all that a peer needs to get the fleet, and no tag is ever added. */
    private static final Set<Integer> READ_BY_ALL = Set.of(
            0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 25, 26, 27, 33, 34, 35, 36, 40,
            41, 42, 43, 44, 61, 70, 72, 80, 81, 82, 83, 95, 96, 97, 110, 120, 121, 122, 123, 124, 170, 230);

    /** A peer stores the fleet within a round trip, unless it never will. */
    private static final int MAX_HELD = 1_024;

    private final List<byte[]> held = new ArrayList<>();
    private int ownFormat;
    private int peersFormat;

    boolean isOpen() {
        return peersFormat >= ownFormat;
    }

    /** Keeps the message if it must wait, and returns whether it must. */
    boolean holds(byte[] message) {
        if (isOpen() || READ_BY_ALL.contains(Byte.toUnsignedInt(message[0]))) {
            return false;
        }
        held.add(message);
        return true;
    }

    boolean isOverfull() {
        return held.size() > MAX_HELD;
    }

    /** Takes note of this end's fleet, and returns the messages that may go now. */
    List<byte[]> onFleet(Fleet fleet, CatalogSender sender) {
        ownFormat = fleet.format();
        if (!isOpen() && sender.peerHasStored(fleet)) {
            peersFormat = ownFormat;
        }
        if (held.isEmpty() || !isOpen()) {
            return List.of();
        }
        List<byte[]> released = List.copyOf(held);
        held.clear();
        return released;
    }
}
