package skycube.lab.sim.judge;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;
import skycube.wire.Fleet;

/**
 * Knows until when a hub's word could not be taken: it had lost its disk, had rebooted and so may have, or was out of the fleet.
 * Only such a hub can have had a final without now being able to say so. It goes by the machines and the network alone.
 */
final class HubDataLossTracker {
    /** Hubs that have exchanged messages for this long have compared their finals. */
    private static final long COMPARING_MILLIS = 5_000;

    private final World world;
    private final Map<SimulatedHub, Long> inDoubtAt = new HashMap<>();
    private long apartAt;
    private long comparedAt;

    HubDataLossTracker(World world) {
        this.world = world;
    }

    void look(Optional<Fleet> newest) {
        long now = world.timeline().now();
        for (SimulatedHub hub : world.hubs()) {
            boolean isListed =
                    newest.filter(fleet -> fleet.hub(hub.name()).isPresent()).isPresent();
            if (!hub.disk().isKnownCurrent() || !isListed) {
                inDoubtAt.put(hub, now);
            }
            if (hub.serving().isEmpty() || !hub.hearsOtherHub()) {
                apartAt = now;
            }
        }
        comparedAt = now - apartAt >= COMPARING_MILLIS ? now : comparedAt;
    }

    boolean wasAnyInDoubtSince(long time) {
        return inDoubtAt.values().stream().anyMatch(at -> at >= time);
    }

    /** Whether that hub has been in doubt since the hubs last compared their finals, or that was longer ago than this. */
    boolean mayLackFinals(SimulatedHub hub, long apartMillis) {
        return inDoubtAt.getOrDefault(hub, Long.MIN_VALUE) > comparedAt
                || world.timeline().now() - comparedAt > apartMillis;
    }
}
