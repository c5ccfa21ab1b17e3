package skycube.wire;

import skycube.cube.Now;

/**
 * A site's or a hub's side of the wide-area protocol: a state machine that is told what arrived and what time it is.
 * One thread makes all calls, under real sockets and in the simulator alike. An exception from any of them is a broken
 * invariant. It stops the node, unless {@link GuardedEndpoint} can confine it.
 */
public interface Endpoint {
    /** The first message of a connection that the peer dialed is all the notice there is of it. */
    void onMessage(Connection from, byte[] message, Now now);

    void onClose(Connection connection, Now now);

    /** Does what is due. Call it after each round of other calls, and at least every 50 ms. */
    void poll(Now now);

    /**
     * Throws away all state that peers' orders have shaped, after a failure that they may have caused. Returns false if
     * there is none, or if it cannot be made again.
     */
    default boolean discardOrders(Now now) {
        return false;
    }

    /** The endpoint's thread is still computing in one long turn. Unlike the other calls, this comes from another thread. */
    default void onStillBusy(Now now) {}

    /** Whether the next poll should come at once. */
    default boolean hasWork() {
        return false;
    }
}
