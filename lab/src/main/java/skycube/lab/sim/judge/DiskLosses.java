package skycube.lab.sim.judge;

import java.util.HashMap;
import java.util.Map;
import skycube.lab.sim.world.SimulatedHub;
import skycube.wire.Fleet;

/** Knows for each hub until when it was without what it had stored: from a lost disk until it serves under the newest fleet. */
final class DiskLosses {
    private record Recovery(int disksLost, long at) {}

    private static final Recovery NONE = new Recovery(0, Long.MIN_VALUE);

    private final Map<SimulatedHub, Recovery> recoveries = new HashMap<>();

    void look(SimulatedHub hub, Fleet newest, long now) {
        if (isBehind(hub)
                && hub.serving().filter(it -> it.fleet().equals(newest)).isPresent()) {
            recoveries.put(hub, new Recovery(hub.disksLost(), now));
        }
    }

    boolean hasLostDiskSince(SimulatedHub hub, long time) {
        return isBehind(hub) || recoveries.getOrDefault(hub, NONE).at() >= time;
    }

    private boolean isBehind(SimulatedHub hub) {
        return hub.disksLost() > recoveries.getOrDefault(hub, NONE).disksLost();
    }
}
