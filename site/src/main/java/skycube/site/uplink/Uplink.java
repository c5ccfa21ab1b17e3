package skycube.site.uplink;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import skycube.cube.Demand;
import skycube.cube.Now;
import skycube.site.CatalogKeeper;
import skycube.site.Cube;
import skycube.wire.Connection;
import skycube.wire.Definition;
import skycube.wire.Endpoint;
import skycube.wire.FrameCodec;
import skycube.wire.Layout;

/** A site's side of the wide-area protocol. It runs on every node, and speaks only while that node leads. */
public final class Uplink implements Endpoint {
    /**
     * @param demands what a definition asks of this site, if anything
     * @param leadingTerm see {@link SiteLog#leadingTerm}
     * @param memoryBytes how much the uplink may hold for sealed windows that it could load again
     */
    public record Parts(
            Layout layout,
            Layout.Site site,
            Cube cube,
            CatalogKeeper catalog,
            Function<Definition, Optional<Demand>> demands,
            Supplier<OptionalLong> leadingTerm,
            Connection.Dialer dialer,
            FrameCodec codec,
            RandomGenerator random,
            long memoryBytes) {}

    /** For metrics. Rates are in bytes a second. */
    public record Stats(long bytesSent, long framesSent, long chainsBegun, long linkRate, long backlogBytes) {}

    public Uplink(Parts parts) {}

    @Override
    public void onMessage(Connection from, byte[] message, Now now) {}

    @Override
    public void onClose(Connection connection, Now now) {}

    @Override
    public void poll(Now now) {}

    public Stats stats() {
        return new Stats(0, 0, 0, 0, 0);
    }
}
