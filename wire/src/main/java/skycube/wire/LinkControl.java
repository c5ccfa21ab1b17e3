package skycube.wire;

import skycube.cube.Now;

/**
 * Decides how much a sender may put on a link. {@link LinkCongestionController} is the one in use; the lab measures it against
 * others.
 */
public interface LinkControl {
    /** One message on its way. */
    record Flight(long bytes, long bytesAhead, long sentAt) {
        /** An earlier message would have been acknowledged by then, had it not waited. If this one left later, it was not behind it. */
        public Flight given(Flight earlier, long crossedAt) {
            return sentAt < crossedAt ? this : new Flight(bytes, Math.max(0, bytesAhead - earlier.bytes), sentAt);
        }

        /** As if it had left that much later, because it spent that time waiting at one end. */
        public Flight without(long waitedMillis) {
            return new Flight(bytes, bytesAhead, sentAt + Math.max(0, waitedMillis));
        }
    }

    /** What messages should be sized to. */
    long bytesPerSecond();

    /** Whether another message may go now. */
    boolean hasRoom();

    /** The largest message that should be risked now. */
    default long boldestBytes() {
        return Long.MAX_VALUE;
    }

    Flight onSent(long bytes, Now now);

    void onDelivered(Flight flight, Now now);

    /** As {@link #onDelivered}, but the news may have lain unread, so the link is at least as fast as it seems. */
    default void onDeliveredLate(Flight flight, Now now) {
        onDelivered(flight, now);
    }

    /** Is told again and again of the oldest message on each live connection. */
    void onWaiting(Flight flight, Now now);

    /** The message went down with its connection, which says nothing of the link's rate. */
    void onAbandoned(Flight flight);
}
