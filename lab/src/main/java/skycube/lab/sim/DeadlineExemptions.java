package skycube.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.lab.sim.world.VirtualTimeScheduler;

/**
 * Says when the promised time limits apply, given the faults. The promises of truth always do. What an operator stops
 * is excused exactly as if it had failed.
 */
final class DeadlineExemptions {
    /** The limits hold again "from 15 s after the return". */
    static final long GRACE_MILLIS = 15_000;

    private final VirtualTimeScheduler timeline;
    private final List<Fault> faults;
    private final List<Span> holds = new ArrayList<>();
    private long healedAt;

    DeadlineExemptions(VirtualTimeScheduler timeline, List<Fault> drawn) {
        this.timeline = timeline;
        faults = new ArrayList<>(drawn);
        healedAt = drawn.stream().mapToLong(Fault::to).max().orElse(VirtualTimeScheduler.EPOCH);
    }

    void add(Fault fault) {
        faults.add(fault);
    }

    /** A producer with a lease is down in that time. That excuses late finals, but no stale or missing site. */
    void addHold(long from, long to) {
        holds.add(new Span(from, to));
        healedAt = Math.max(healedAt, to);
    }

    /** An operator does now what that fault would do. The result must be run when that is over. */
    Runnable begin(Fault.Kind kind, int target) {
        var open = new Fault(kind, target, timeline.now(), Long.MAX_VALUE, 0);
        faults.add(open);
        return () -> faults.set(faults.indexOf(open), new Fault(kind, target, open.from(), timeline.now(), 0));
    }

    /** Whether that site's batches had to reach that hub all through that time. */
    boolean mustReach(int site, int hub, long from, long to) {
        return during(from, to)
                        .mapToInt(fault -> fault.weight(site, hub).ordinal())
                        .sum()
                < Fault.Weight.EXCUSED.ordinal();
    }

    /** The same, if the hub had run all the time. What it says once it is back must be as fresh, or name the site. */
    boolean mustReachOnReturn(int site, int hub, long from, long to) {
        return during(from, to)
                .filter(fault -> fault.kind().part() != Fault.Part.HUB || fault.target() != hub)
                .allMatch(fault -> fault.weight(site, hub) == Fault.Weight.NONE);
    }

    /** Whether nothing at all was wrong with that site, or with a hub. */
    boolean isHealthy(int site, long from, long to) {
        return during(from, to).noneMatch(fault -> fault.concerns(site));
    }

    boolean isCalm(long from, long to) {
        return during(from, to).findAny().isEmpty()
                && holds.stream().noneMatch(hold -> hold.start() <= to && from - GRACE_MILLIS <= hold.end());
    }

    /** Whether every link had room. A flood's backlog takes it up for a while after. */
    boolean hasRoom(long from, long to) {
        return during(from, to)
                .noneMatch(fault -> fault.kind().part() == Fault.Part.SITE_RATE
                        || fault.kind() == Fault.Kind.FLOOD
                        || fault.kind() == Fault.Kind.STARVE_HUB_LINK);
    }

    /** Whether the site was cut off all through that time, while the hub was well. */
    boolean isCutOff(int site, int hub, long from, long to) {
        return faults.stream()
                        .anyMatch(fault -> fault.kind() == Fault.Kind.OUTAGE
                                && fault.target() == site
                                && fault.from() <= from
                                && to <= fault.to())
                && during(from, to)
                        .noneMatch(fault ->
                                !fault.kind().part().isOfSite() && fault.weight(site, hub) != Fault.Weight.NONE);
    }

    /** Whether each hub starts on an empty or old disk after that time. */
    boolean haveBothHubsLostDisks(long since) {
        return faults.stream()
                        .filter(fault ->
                                fault.kind() == Fault.Kind.WIPE_HUB || fault.kind() == Fault.Kind.ROLL_BACK_HUB)
                        .filter(fault -> fault.to() >= since)
                        .map(Fault::target)
                        .distinct()
                        .count()
                == 2;
    }

    /** Whether that hub runs from then on, with its link to the other hub sound. */
    boolean staysInTouch(int hub, long from) {
        return during(from, Long.MAX_VALUE)
                .noneMatch(fault -> fault.kind().part() == Fault.Part.HUB_LINK
                        || (fault.kind().part() == Fault.Part.HUB && fault.target() == hub));
    }

    /** The end of the scenario's last fault. */
    long healedAt() {
        return healedAt;
    }

    private Stream<Fault> during(long from, long to) {
        return faults.stream().filter(fault -> fault.overlaps(from - GRACE_MILLIS, to));
    }
}
