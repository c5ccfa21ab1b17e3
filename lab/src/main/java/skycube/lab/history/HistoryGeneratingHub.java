package skycube.lab.history;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import skycube.app.NodeSetup;
import skycube.app.hub.RocksStore;
import skycube.app.security.CertificateCatalogSigner;
import skycube.app.security.Identity;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tokens;
import skycube.app.topology.Topology;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Store;
import skycube.lab.traffic.Query;
import skycube.wire.FrameCodec;
import skycube.wire.FreshnessBudget;

/** A hub that runs through the past on the store in its data folder. */
final class HistoryGeneratingHub implements AutoCloseable {
    private static final long MEMORY_BYTES = 1 << 30;

    private final InProcessEndpointDriver endpoint;
    private final RocksStore store;
    private final Hub hub;

    HistoryGeneratingHub(
            Topology topology, String name, Path data, Map<String, InProcessEndpointDriver> hubs, Now start)
            throws IOException {
        NodeSetup.open(topology, Identity.Role.HUB, name, data.resolve(name), null)
                .data()
                .close();
        endpoint = requireNonNull(hubs.get(name));
        store = RocksStore.open(data.resolve(name));
        hub = new Hub(
                new HubDependencies(
                        topology.layout(),
                        name,
                        new UnsyncedStore(store),
                        new CertificateCatalogSigner(new SecretsFolder(topology.secrets()), name),
                        endpoint.dialer(hubs),
                        FrameCodec.STANDARD,
                        Runnable::run,
                        new SplittableRandom(name.hashCode()),
                        MEMORY_BYTES,
                        HubCapacity.USUAL,
                        topology.retention().finalsMillis(false)),
                start);
    }

    /**
     * A hub that found its wall clock far ahead at a turn would think that it had been paused, and would drop its links and the rounds
     * that are under way. So it is shown the time between two turns in short steps.
     */
    void turn(Now last, Now now) {
        for (long wall = last.wall(); wall < now.wall(); wall += FreshnessBudget.HUB_PAUSE_MILLIS) {
            hub.noticePause(new Now(last.elapsed(), wall));
        }
        endpoint.turn(hub, now);
    }

    boolean serves() {
        return hub.waitingFor().isEmpty();
    }

    void register(Query query, Now now) {
        var _ = hub.register(
                new QueryRequest(
                        query.name(),
                        query.sql(),
                        1_000L * query.windowSeconds(),
                        1_000L * query.slideSeconds(),
                        1_000L * query.refreshSeconds(),
                        query.isBounded(),
                        OptionalLong.empty(),
                        Tokens.ADMINISTRATOR),
                now);
    }

    @Override
    public void close() {
        store.sync();
        store.close();
    }

    /** Days of syncs would take far longer than all the rest, and one at the end leaves the same files. */
    private record UnsyncedStore(Store store) implements Store {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return store.get(key);
        }

        @Override
        public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
            store.scan(prefix, visitor);
        }

        @Override
        public void write(List<Change> changes) {
            store.write(changes);
        }

        @Override
        public void sync() {}
    }
}
