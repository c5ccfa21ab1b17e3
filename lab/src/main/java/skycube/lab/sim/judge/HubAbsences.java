package skycube.lab.sim.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;

/** Knows for each hub when it last spent a while stopped, or apart from the other hub although that one ran. */
final class HubAbsences {
    /** The hubs count 15 s or more, from a note that is up to 1 s old, and that a crash can set back by a refresh of 10 s. */
    private static final long LONG_MILLIS = 4_000;

    /** Hubs that are connected speak more often. */
    private static final long SILENCE_MILLIS = 2_000;

    private final World world;
    /** By sender and receiver. */
    private final Map<List<String>, Long> sentAt = new HashMap<>();

    private final Map<SimulatedHub, Long> awayMillis = new HashMap<>();
    private final Map<SimulatedHub, Long> backAt = new HashMap<>();

    HubAbsences(World world) {
        this.world = world;
        world.network().addTap((from, to, _, now) -> sentAt.put(List.of(from, to), now));
    }

    /** @param stepMillis the time since the last look at that hub */
    void look(SimulatedHub hub, long stepMillis) {
        boolean isAway = !hub.machine().isRunning()
                || othersThan(hub).anyMatch(other -> other.machine().isRunning() && !areInTouch(hub, other));
        if (isAway) {
            awayMillis.merge(hub, stepMillis, Long::sum);
        }
        if (awayMillis.getOrDefault(hub, 0L) >= LONG_MILLIS) {
            backAt.put(hub, world.timeline().now());
        }
        if (!isAway && hub.serving().isPresent()) {
            awayMillis.remove(hub);
        }
    }

    boolean wasAwaySince(SimulatedHub hub, long time) {
        return backAt.getOrDefault(hub, Long.MIN_VALUE) >= time;
    }

    private Stream<SimulatedHub> othersThan(SimulatedHub hub) {
        return world.hubs().stream().filter(other -> other != hub);
    }

    private boolean areInTouch(SimulatedHub one, SimulatedHub other) {
        long since = world.timeline().now() - SILENCE_MILLIS;
        return sentAt.getOrDefault(List.of(one.name(), other.name()), 0L) > since
                && sentAt.getOrDefault(List.of(other.name(), one.name()), 0L) > since;
    }
}
