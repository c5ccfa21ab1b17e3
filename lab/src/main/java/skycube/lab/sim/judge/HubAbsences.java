package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Span;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;

/**
 * Knows when a hub lost its disk before the other had made up for an absence: a time in which that one was stopped, or apart
 * from a hub that ran. It goes by the machines and the network, and asks the hubs nothing.
 */
final class HubAbsences {
    /** The hubs count an absence from 15 s on. It shows here only after some silence. */
    private static final long LONG_MILLIS = 12_000;

    /** A crash sets a hub's note of when it last ran back to the last sync, which is at most a refresh and a second ago. */
    private static final long CRASH_MILLIS = 11_000;

    /** Hubs that are connected speak more often. */
    private static final long SILENCE_MILLIS = 2_000;

    /** Hubs that have been in touch for this long have compared their finals. */
    private static final long COPY_MILLIS = 15_000;

    /** A site that was silent for longer before an absence is taken to have been dead during it. */
    private static final long GONE_MILLIS = 15_000 + CRASH_MILLIS;

    private static final class Absence {
        final long from;
        long awayMillis;
        long inTouchMillis;
        boolean hasOtherLostDisk;

        Absence(long from) {
            this.from = from;
        }
    }

    private record Seen(int life, int disksLost) {}

    /** A final that ended by {@code to} may be lost, if its site has spoken since {@code from}. */
    private record Doubt(long from, long to) {}

    private final World world;
    /** By sender and receiver. */
    private final Map<List<String>, Long> sentAt = new HashMap<>();

    private final Map<SimulatedHub, Seen> seen = new HashMap<>();
    private final Map<SimulatedHub, Absence> open = new HashMap<>();
    private final List<Doubt> doubts = new ArrayList<>();

    HubAbsences(World world) {
        this.world = world;
        world.network().addTap((from, to, _, now) -> sentAt.put(List.of(from, to), now));
    }

    /** @param stepMillis the time since the last look */
    void look(long stepMillis) {
        List<SimulatedHub> hubs = world.hubs();
        if (hubs.size() == 2) {
            look(hubs.getFirst(), hubs.getLast(), stepMillis);
            look(hubs.getLast(), hubs.getFirst(), stepMillis);
            hubs.forEach(hub -> seen.put(hub, seenOf(hub)));
        }
    }

    /** Whether the window can have been final with that site at a hub that lost its disk, unknown to the other. */
    boolean mayHaveHidden(String site, Span window) {
        long spokeAt = sentAt.entrySet().stream()
                .filter(way -> way.getKey().getFirst().equals(site))
                .mapToLong(Map.Entry::getValue)
                .reduce(Long.MIN_VALUE, Math::max);
        return doubts.stream().anyMatch(doubt -> window.end() <= doubt.to && spokeAt >= doubt.from - GONE_MILLIS);
    }

    private void look(SimulatedHub hub, SimulatedHub other, long stepMillis) {
        long now = world.timeline().now();
        Seen before = seen.getOrDefault(hub, seenOf(hub));
        boolean isInTouch = hasLatelySent(hub, other) && hasLatelySent(other, hub);
        long awayMillis = (!hub.machine().isRunning() || (other.machine().isRunning() && !isInTouch) ? stepMillis : 0)
                + (before.life != hub.machine().life() ? CRASH_MILLIS : 0)
                + (before.disksLost != hub.disksLost() ? LONG_MILLIS : 0);
        if (awayMillis > 0) {
            Absence begun = open.computeIfAbsent(hub, _ -> new Absence(before.disksLost == hub.disksLost() ? now : 0));
            begun.awayMillis += awayMillis;
        }
        if (open.get(hub) instanceof Absence absence) {
            absence.hasOtherLostDisk |= seen.getOrDefault(other, seenOf(other)).disksLost != other.disksLost();
            absence.inTouchMillis = isInTouch && awayMillis == 0 ? absence.inTouchMillis + stepMillis : 0;
            if (absence.hasOtherLostDisk && absence.awayMillis >= LONG_MILLIS && absence.inTouchMillis <= stepMillis) {
                doubts.removeIf(doubt -> doubt.from == absence.from);
                doubts.add(new Doubt(absence.from, now));
            }
            if (absence.inTouchMillis >= COPY_MILLIS) {
                open.remove(hub);
            }
        }
    }

    private boolean hasLatelySent(SimulatedHub from, SimulatedHub to) {
        return sentAt.getOrDefault(List.of(from.name(), to.name()), 0L)
                > world.timeline().now() - SILENCE_MILLIS;
    }

    private static Seen seenOf(SimulatedHub hub) {
        return new Seen(hub.machine().life(), hub.disksLost());
    }
}
