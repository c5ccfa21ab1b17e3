package skycube.hub.model;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.Fleet;
import skycube.wire.FrameCodec;

/**
 * What a hub is built from.
 *
 * @param layout what the topology file says, which may not be what the cluster goes by
 * @param workers for evaluating answers; may run tasks in place
 * @param memoryBytes how much of the window store stays in memory
 * @param finalsMillis how long the file wants final answers kept
 * @param decoders for the sites' frames, which must not wait behind evaluations. It may run a task in place, and
 *     otherwise has the hub polled once that is done.
 */
public record HubDependencies(
        ClusterLayout layout,
        String name,
        Store store,
        CatalogSigner signer,
        Connection.Dialer dialer,
        FrameCodec codec,
        Executor workers,
        RandomGenerator random,
        long memoryBytes,
        HubCapacity capacity,
        long finalsMillis,
        Executor decoders,
        Refounding refounding) {
    /** For a hub whose own thread decodes the frames, in a cluster that was never refounded. */
    public HubDependencies(
            ClusterLayout layout,
            String name,
            Store store,
            CatalogSigner signer,
            Connection.Dialer dialer,
            FrameCodec codec,
            Executor workers,
            RandomGenerator random,
            long memoryBytes,
            HubCapacity capacity,
            long finalsMillis) {
        this(
                layout,
                name,
                store,
                signer,
                dialer,
                codec,
                workers,
                random,
                memoryBytes,
                capacity,
                finalsMillis,
                Runnable::run,
                Refounding.NONE);
    }

    public HubDependencies with(Refounding next) {
        return with(store, next);
    }

    public HubDependencies with(Store other) {
        return with(other, refounding);
    }

    private HubDependencies with(Store other, Refounding next) {
        return new HubDependencies(
                layout,
                name,
                other,
                signer,
                dialer,
                codec,
                workers,
                random,
                memoryBytes,
                capacity,
                finalsMillis,
                decoders,
                next);
    }

    public Fleet draft() {
        return Fleet.draft(layout, finalsMillis);
    }
}
