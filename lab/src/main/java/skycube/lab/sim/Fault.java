package skycube.lab.sim;

import skycube.lab.sim.world.VirtualTimeScheduler;

/**
 * Something that goes wrong for a while.
 *
 * @param target the number of a site or a hub, as its kind needs
 * @param from like {@code to}, a wall time
 * @param amount bytes a second for a starved link, records a second for a flood, milliseconds for a clock, an old
 *     disk or a busy hub's turn, the number of the hub for a site or a leader that is cut from one, microseconds for each read of a slow load
 */
public record Fault(Kind kind, int target, long from, long to, int amount) {
    /** What a fault acts on. Two faults never act on the same thing at once. */
    enum Part {
        SITE_RATE,
        SITE_TRAFFIC,
        SITE_ROUTE,
        SITE_NODES,
        SITE_CLOCK,
        SITE_DISKS,
        SITE_FOLLOWERS,
        HUB,
        HUB_CLOCK,
        HUB_LINK;

        boolean isOfSite() {
            return compareTo(HUB) < 0;
        }
    }

    /** What the 15 s promise makes of a fault, for the site or hub that has it. */
    enum Weight {
        /** It holds, whatever else happens. */
        NONE,
        /** It holds, unless something else fails too. */
        TOLERATED,
        EXCUSED
    }

    public enum Kind {
        SQUEEZE(Part.SITE_RATE, Weight.NONE),
        STARVE(Part.SITE_RATE, Weight.EXCUSED),
        FLOOD(Part.SITE_TRAFFIC, Weight.NONE),
        OUTAGE(Part.SITE_ROUTE, Weight.EXCUSED),
        CUT_FROM_HOME(Part.SITE_ROUTE, Weight.TOLERATED),
        CUT_WAY_HOME(Part.SITE_ROUTE, Weight.TOLERATED),
        CUT_WAY_BACK(Part.SITE_ROUTE, Weight.TOLERATED),
        RESET(Part.SITE_ROUTE, Weight.TOLERATED),
        KILL_LEADER(Part.SITE_NODES, Weight.TOLERATED),
        PAUSE_LEADER(Part.SITE_NODES, Weight.TOLERATED),
        ISOLATE_LEADER(Part.SITE_NODES, Weight.TOLERATED),
        KILL_FOLLOWER(Part.SITE_NODES, Weight.NONE),
        KILL_SITE(Part.SITE_NODES, Weight.EXCUSED),
        NODE_CLOCK(Part.SITE_CLOCK, Weight.NONE),
        KILL_HUB(Part.HUB, Weight.EXCUSED),
        PAUSE_HUB(Part.HUB, Weight.EXCUSED),
        WIPE_HUB(Part.HUB, Weight.EXCUSED),
        ROLL_BACK_HUB(Part.HUB, Weight.EXCUSED),
        HUB_CLOCK(Part.HUB_CLOCK, Weight.EXCUSED),
        SQUEEZE_HUB_LINK(Part.HUB_LINK, Weight.NONE),
        STARVE_HUB_LINK(Part.HUB_LINK, Weight.TOLERATED),
        CUT_HUB_LINK_ONE_WAY(Part.HUB_LINK, Weight.TOLERATED),
        CUT_HUB_LINK(Part.HUB_LINK, Weight.TOLERATED),
        CUT_LEADER_FROM_HUBS(Part.SITE_NODES, Weight.TOLERATED),
        CUT_LEADERS_WAY_TO_HUBS(Part.SITE_NODES, Weight.TOLERATED),
        CUT_HUBS_WAY_TO_LEADER(Part.SITE_NODES, Weight.TOLERATED),
        CUT_TWO_NODES_FROM_HUBS(Part.SITE_NODES, Weight.TOLERATED),
        CUT_LEADER_FROM_ONE_HUB(Part.SITE_NODES, Weight.NONE),
        REBOOT_HUB(Part.HUB, Weight.EXCUSED),
        CUT_FROM_HUB(Part.SITE_ROUTE, Weight.TOLERATED),
        SLOW_LOADS(Part.SITE_DISKS, Weight.NONE),
        REHEARSALS(Part.SITE_FOLLOWERS, Weight.NONE),
        BUSY_HUB(Part.HUB, Weight.EXCUSED);

        private final Part part;
        private final Weight weight;

        Kind(Part part, Weight weight) {
            this.part = part;
            this.weight = weight;
        }

        Part part() {
            return part;
        }
    }

    boolean overlaps(long start, long end) {
        return from <= end && start <= to;
    }

    boolean clashesWith(Fault other) {
        return kind.part == other.kind.part
                && (target == other.target || kind.part == Part.HUB_LINK)
                && overlaps(other.from, other.to);
    }

    boolean concerns(int site) {
        return !kind.part.isOfSite() || target == site;
    }

    /** How much it excuses that site's batches from reaching that hub. */
    Weight weight(int site, int hub) {
        return switch (kind.part) {
            case HUB -> target == hub ? kind.weight : Weight.TOLERATED;
            case HUB_CLOCK -> target == hub ? kind.weight : Weight.NONE;
            default -> concerns(site) ? kind.weight : Weight.NONE;
        };
    }

    @Override
    public String toString() {
        return kind + " " + target + " from " + VirtualTimeScheduler.format(from) + " to "
                + VirtualTimeScheduler.format(to) + (amount == 0 ? "" : " by " + amount);
    }
}
