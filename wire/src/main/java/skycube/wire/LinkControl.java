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
     * @param bytesAhead what was unconfirmed when it was sent
     * @param aheadSince none of that began to cross before this time
     */
    record Flight(long bytes, long bytesAhead, long aheadSince, long sentAt) {
        /** The same for a message that left only at that time, if that is later. */
        public Flight sentNoSoonerThan(long time) {
            return new Flight(bytes, bytesAhead, aheadSince, Math.max(sentAt, time));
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

    /** @param confirmed when the news of its arrival would have come, had neither end kept it waiting */
    void onDelivered(Flight flight, Moment confirmed);

    /** Is told again and again of the oldest message on each live connection. */
    void onWaiting(Flight flight, Now now);

    /** The message no longer takes room, and says nothing of the link's rate. It may have gone down with its connection. */
    void onAbandoned(Flight flight);
}
