package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;

/**
 * Follows one hub's absences, and knows when the other hub lost its disk, or rebooted, before this one had made up for them. It
 * keeps to the rule in {@code docs/fleet.md}, and goes by the machines, the disks and the network.
 */
final class HubAbsences {
    private static final long NEVER = Long.MIN_VALUE;
    private static final long LONG_MILLIS = 15_000;
    private static final long LONG_IF_OTHER_WAS_DOWN_MILLIS = 60_000;
    private static final long LONG_CUT_MILLIS = 11_000;
    private static final long HIDDEN_MILLIS = 10_000;
    private static final long PAUSE_MILLIS = 5_000;

    /** A hub notes once a second that it runs, and the judge looks ten times a second. */
    private static final long SLACK_MILLIS = 1_200;

    /** Nodes that are connected speak more often, and have exchanged their catalogs by then. */
    private static final long SILENCE_MILLIS = 2_000;

    /** A hub takes a site to be in reach for this long after its last word. */
    private static final long REACH_MILLIS = 7_000;

    /** A node that has been silent for longer is gone, in the eyes of a hub and of the sites that it hears. */
    private static final long GONE_MILLIS = 15_000 + REACH_MILLIS;

    /** Hubs that have been in touch for this long have compared their finals. */
    private static final long COPY_MILLIS = 5_000;

    private static final class Absence {
        final boolean isCut;
        final Set<String> sitesThere = new HashSet<>();
        long from;
        long to;
        long millis;

        Absence(boolean isCut, long from) {
            this.isCut = isCut;
            this.from = from;
        }
    }

    /** Until when a hub was out of service after the last of some kind of event. */
    private static final class Setback {
        int count;
        boolean lasts;
        long at = NEVER;

        void look(SimulatedHub hub, int newCount, long now) {
            boolean isServing = hub.serving().isPresent();
            lasts = newCount != count || (lasts && !(isServing && hub.disk().isKnownCurrent()));
            count = newCount;
            at = lasts && !isServing ? now : at;
        }
    }

    private final World world;
    private final SimulatedHub hub;
    private final SimulatedHub other;
    private final NavigableSet<Long> otherRanAt = new TreeSet<>();
    private final Setback otherLostDisk = new Setback();
    private final Setback otherRebooted = new Setback();
    private final List<Absence> uncopied = new ArrayList<>();
    /** By site. */
    private final Map<String, Long> lostUpTo = new HashMap<>();

    /** By site: while the hub hears neither it nor the other hub, which it had both heard just before. */
    private final Map<String, Absence> hidden = new HashMap<>();

    private final Map<String, Long> hiddenUpTo = new HashMap<>();

    private @Nullable Absence stop;
    private @Nullable Absence cut;
    private long apartAt;
    private long awareAt;
    private long comparedAt;
    private long skewMillis;

    HubAbsences(World world, SimulatedHub hub, SimulatedHub other) {
        this.world = world;
        this.hub = hub;
        this.other = other;
    }

    /** Whether the window can have been final with that site at the other hub alone, which then lost it. */
    boolean mayHaveHidden(String site, Span window) {
        return window.end() <= lostUpTo.getOrDefault(site, NEVER);
    }

    /** Whether all those sites were hidden with the other hub until the window had ended, and that hub then lost its disk. */
    boolean mayHaveHiddenAll(List<String> sites, Span window) {
        return sites.stream().allMatch(site -> window.end() <= hiddenUpTo.getOrDefault(site, NEVER));
    }

    /** By what this object sees: its hub's absences, and the other's disk. */
    boolean mayLackFinals(SimulatedHub asked) {
        return asked == hub
                ? uncopied.stream().anyMatch(this::isLong)
                : Math.max(otherLostDisk.at, otherRebooted.at) > comparedAt;
    }

    void look() {
        long now = world.timeline().now();
        if (other.machine().isRunning()) {
            otherRanAt.add(now);
        }
        otherLostDisk.look(other, other.disksLost(), now);
        otherRebooted.look(other, other.reboots(), now);
        boolean areInTouch = hasHeard(hub, other.name(), SILENCE_MILLIS) && hasHeard(other, hub.name(), SILENCE_MILLIS);
        apartAt = areInTouch && hub.serving().isPresent() && other.serving().isPresent() ? apartAt : now;
        lookForStop(now);
        lookForCut(now);
        if (!uncopied.isEmpty()) {
            world.sites().forEach(site -> noteLosses(site.layout().name()));
        }
        world.sites().forEach(site -> lookForHidden(site.layout().name(), now));
        if (now - apartAt >= COPY_MILLIS) {
            hidden.clear();
            comparedAt = now;
            uncopied.removeIf(absence -> absence != stop && absence != cut);
        }
    }

    /** A stop begins with the last that the hub's disk knows of its serving. A clock that leaps ahead looks like one. */
    private void lookForStop(long now) {
        long leapMillis = hub.machine().now().wall() - now - skewMillis;
        skewMillis += leapMillis;
        boolean hasLeapt = leapMillis >= PAUSE_MILLIS - SLACK_MILLIS;
        if (stop != null) {
            extend(stop, now);
        }
        if (hub.serving().isPresent() && !hasLeapt) {
            stop = null;
        } else if (hub.disk().servedAt() != NEVER) {
            stop = stop == null ? begin(false, hub.disk().servedAt()) : stop;
            stop.from = Math.min(stop.from, hub.disk().servedAt() + Math.min(0, skewMillis - leapMillis));
            stop.from -= Math.max(0, leapMillis);
            stop.millis = hub.machine().isRunning() && !hasLeapt ? stop.millis : now - stop.from;
        }
    }

    /** A hub is cut off from when it cannot tell what the other does, until it can again and hears a site. */
    private void lookForCut(long now) {
        boolean hearsSite = world.sites().stream()
                .anyMatch(site -> hasHeard(hub, site.layout().name(), REACH_MILLIS));
        boolean isOtherDown = otherRanAt.ceiling(now - REACH_MILLIS) == null;
        boolean isAware = now - apartAt >= SILENCE_MILLIS || (hearsSite && isOtherDown);
        if (cut == null && !isAware && hub.serving().isPresent()) {
            cut = begin(true, awareAt - (isOtherDown ? REACH_MILLIS : SILENCE_MILLIS) + Math.min(0, skewMillis));
        }
        if (cut != null) {
            extend(cut, now);
            cut.millis = now - cut.from + Math.max(0, skewMillis);
            cut = isAware && hearsSite ? null : cut;
        }
        awareAt = cut == null ? now : awareAt;
    }

    private void lookForHidden(String site, long now) {
        boolean isInReach = hasHeard(hub, site, SILENCE_MILLIS);
        boolean hasJustLeft = apartAt == now
                && otherRanAt.ceiling(now - 2 * GONE_MILLIS) != null
                && world.hubs().stream().anyMatch(at -> hasHeard(at, site, 2 * GONE_MILLIS));
        if (!isInReach && hasJustLeft) {
            hidden.computeIfAbsent(site, _ -> new Absence(true, now));
        }
        if (hidden.get(site) instanceof Absence absence) {
            absence.to = isInReach ? absence.to : now;
            long end = Math.min(absence.to, otherLostDisk.at);
            if (end >= absence.from + HIDDEN_MILLIS - SLACK_MILLIS) {
                hiddenUpTo.merge(site, end + SLACK_MILLIS + Math.max(0, skewMillis), Math::max);
            }
        }
    }

    private Absence begin(boolean isCut, long from) {
        uncopied.add(new Absence(isCut, from));
        return uncopied.getLast();
    }

    private void extend(Absence absence, long now) {
        absence.to = now + Math.max(0, skewMillis);
        world.sites().stream()
                .map(site -> site.layout().name())
                .filter(site ->
                        world.hubs().stream().anyMatch(at -> hasHeard(at, site, now - absence.from + GONE_MILLIS)))
                .forEach(absence.sitesThere::add);
    }

    private void noteLosses(String site) {
        Predicate<Absence> isLikely = absence -> isLong(absence) && absence.sitesThere.contains(site);
        Predicate<Absence> isUnlikely = absence -> wasOtherUp(absence)
                ? isLong(absence) || (!absence.isCut && absence.sitesThere.contains(site))
                : absence.millis + SLACK_MILLIS >= LONG_IF_OTHER_WAS_DOWN_MILLIS;
        noteLoss(site, isLikely, Math.max(otherLostDisk.at, otherRebooted.at));
        noteLoss(site, isUnlikely, otherLostDisk.at);
    }

    private void noteLoss(String site, Predicate<Absence> counts, long lostAt) {
        List<Absence> absences = uncopied.stream().filter(counts).toList();
        if (absences.stream().anyMatch(absence -> absence.from - SLACK_MILLIS <= lostAt)) {
            absences.forEach(absence -> lostUpTo.merge(site, Math.min(absence.to, lostAt) + SLACK_MILLIS, Math::max));
        }
    }

    private boolean isLong(Absence absence) {
        long ifStopped = wasOtherUp(absence) ? LONG_MILLIS : LONG_IF_OTHER_WAS_DOWN_MILLIS;
        return absence.millis + SLACK_MILLIS >= (absence.isCut ? LONG_CUT_MILLIS : ifStopped);
    }

    private boolean wasOtherUp(Absence absence) {
        return otherRanAt.ceiling(absence.from - REACH_MILLIS) instanceof Long time
                && time <= absence.from + REACH_MILLIS;
    }

    private boolean hasHeard(SimulatedHub listener, String sender, long withinMillis) {
        return world.network().deliveredAt(sender, listener.name())
                > world.timeline().now() - withinMillis;
    }
}
