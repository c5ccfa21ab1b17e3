package skycube.wire;

import skycube.cube.Now;

/**
 * Decides how much a sender may put on a link. {@link LinkCongestionController} is the one in use; the lab measures it against
 * others.
 */
public interface LinkControl {
    /**
     * One message on its way.
     *
     * @param waitedMillis the time that it is known to have spent at either end, by which {@code sentAt} has been moved
     */
    record Flight(long bytes, long bytesAhead, long sentAt, long waitedMillis) {
        public Flight(long bytes, long bytesAhead, long sentAt) {
            this(bytes, bytesAhead, sentAt, 0);
        }

        /** An earlier message would have been acknowledged by then, had it not waited. If this one left later, it was not behind it. */
        public Flight given(Flight earlier, long crossedAt) {
            return sentAt < crossedAt
                    ? this
                    : new Flight(bytes, Math.max(0, bytesAhead - earlier.bytes), sentAt, waitedMillis);
        }

        /** As if it had left that much later, because it spent that time waiting at one end. */
        public Flight without(long millis) {
            long waited = Math.max(0, millis);
            return new Flight(bytes, bytesAhead, sentAt + waited, waitedMillis + waited);
        }
    }

    /** What messages should be sized to. */
    long bytesPerSecond();

    /** What the quickest message takes, or 0 if that is not measured. */
    default long roundTripMillis() {
        return 0;
    }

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
