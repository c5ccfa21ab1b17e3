package skycube.lab.sim.world;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.model.HubDependencies;
import skycube.site.log.state.Command;
import skycube.site.log.state.SealPolicy;
import skycube.site.uplink.Uplink;
import skycube.wire.Endpoint;
import skycube.wire.FrameCodec;

/**
 * The places at which a test can come between the product's parts, to plant a bug or to watch. By default each does
 * nothing.
 */
public interface TestHooks extends Network.Tap {
    TestHooks UNTOUCHED = new TestHooks() {};

    default HubDependencies hub(HubDependencies parts) {
        return parts;
    }

    default Uplink.Parts uplink(Uplink.Parts parts) {
        return parts;
    }

    /** That of all sites and hubs. */
    default FrameCodec codec() {
        return FrameCodec.STANDARD;
    }

    /** What a machine runs, given its hub or uplink. */
    default Endpoint endpoint(Endpoint real) {
        return real;
    }

    /** A new leader's policy. */
    default SealPolicy sealing(SealPolicy policy, Now now) {
        return policy;
    }

    /** What the site's leader writes to the log, given what it meant to. */
    default Command command(Command command) {
        return command;
    }

    /** Whether that site gets no records at that wall time. */
    default boolean isIdle(String site, long time) {
        return false;
    }

    /** What a hub is told, given the revision that a client has seen. */
    default @Nullable String after(String revision) {
        return revision;
    }

    @Override
    default void onSend(String from, String to, byte[] message, long now) {}
}
