package skycube.wire;

import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import skycube.cube.Now;

/**
 * Keeps a peer from stopping the node. If the endpoint fails on a message, that connection is closed and the node goes on.
 * If it fails in a poll, the node goes on only if the endpoint can {@linkplain Endpoint#discardOrders discard} what peers
 * have told it. Real nodes run guarded. The simulator does not, so that it shows such a failure as the bug that it is.
 */
public final class GuardedEndpoint implements Endpoint {
    private final Endpoint guarded;
    private final BiConsumer<String, RuntimeException> onFailure;

    /** @param onFailure is told of each failure that the node survives, and whose message it may be due to */
    public GuardedEndpoint(Endpoint guarded, BiConsumer<String, RuntimeException> onFailure) {
        this.guarded = guarded;
        this.onFailure = onFailure;
    }

    @Override
    public void onMessage(Connection from, byte[] message, Now now) {
        try {
            guarded.onMessage(from, message, now);
        } catch (RuntimeException e) {
            if (isOwnTrouble(e)) {
                throw e;
            }
            onFailure.accept(from.peer(), e);
            from.close();
            guarded.onClose(from, now);
            var _ = guarded.discardOrders(now);
        }
    }

    @Override
    public void onClose(Connection connection, Now now) {
        guarded.onClose(connection, now);
    }

    @Override
    public void poll(Now now) {
        try {
            guarded.poll(now);
        } catch (RuntimeException e) {
            if (isOwnTrouble(e) || !guarded.discardOrders(now)) {
                throw e;
            }
            onFailure.accept("a hub", e);
        }
    }

    @Override
    public boolean hasWork() {
        return guarded.hasWork();
    }

    /** Hanging up mends neither the node's disk nor its topology file. */
    private static boolean isOwnTrouble(RuntimeException e) {
        return e instanceof UncheckedIOException || e instanceof TopologyRefusedException;
    }
}
