package skycube.lab.sim;

import java.util.function.LongSupplier;
import skycube.cube.Now;
import skycube.site.uplink.Uplink;
import skycube.wire.Endpoint;

/** Makes a simulated hub's turns as far apart as a busy hub's. */
final class LongHubTurns {
    private LongHubTurns() {}

    /** A site's endpoint stays as it is. */
    static Endpoint of(Endpoint real, LongSupplier turnMillis) {
        long[] polledAt = {Now.LONG_AGO};
        return real instanceof Uplink
                ? real
                : Tampering.around(Endpoint.class, neverHurried(real), "poll", (arguments, poll) -> {
                    Now now = (Now) arguments[0];
                    if (now.since(polledAt[0]) < turnMillis.getAsLong()) {
                        return null;
                    }
                    polledAt[0] = now.elapsed();
                    // A turn that only acknowledges frames is quick, so a whole one follows it at once.
                    var _ = poll.get();
                    return poll.get();
                });
    }

    private static Endpoint neverHurried(Endpoint hub) {
        return Tampering.changing(Endpoint.class, hub, "hasWork", _ -> false);
    }
}
