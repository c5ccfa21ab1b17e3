package skycube.lab.sim;

import java.util.List;
import java.util.stream.Stream;
import skycube.lab.sim.world.Timeline;

/**
 * When the contract's time limits bind, given the faults. Its promises of truth always do.
 *
 * @param operatedFrom from this time on an operator stops and restarts nodes, and only the limit on backfill binds
 */
record Excuses(List<Fault> faults, long operatedFrom) {
    /** The limits hold again "from 15 s after the return". */
    static final long GRACE_MILLIS = 15_000;

    /** Whether that site's batches had to reach that hub all through that time. */
    boolean mustReach(int site, int hub, long from, long to) {
        return to < operatedFrom
                && during(from, to)
                                .mapToInt(fault -> fault.weight(site, hub).ordinal())
                                .sum()
                        < Fault.Weight.EXCUSED.ordinal();
    }

    /** Whether nothing at all was wrong with that site, or with a hub. */
    boolean isHealthy(int site, long from, long to) {
        return to < operatedFrom && during(from, to).noneMatch(fault -> fault.concerns(site));
    }

    boolean isCalm(long from, long to) {
        return to < operatedFrom && during(from, to).findAny().isEmpty();
    }

    /** Whether every link had room. A flood's backlog takes it up for a while after. */
    boolean hasRoom(long from, long to) {
        return to < operatedFrom
                && during(from, to)
                        .noneMatch(fault -> fault.kind().part() == Fault.Part.SITE_RATE
                                || fault.kind() == Fault.Kind.FLOOD
                                || fault.kind() == Fault.Kind.STARVE_HUB_LINK);
    }

    /** Whether the site was cut off all through that time, while the hub was well. */
    boolean isCutOff(int site, int hub, long from, long to) {
        return to < operatedFrom
                && faults.stream()
                        .anyMatch(fault -> fault.kind() == Fault.Kind.OUTAGE
                                && fault.target() == site
                                && fault.from() <= from
                                && to <= fault.to())
                && during(from, to)
                        .noneMatch(fault ->
                                !fault.kind().part().isOfSite() && fault.weight(site, hub) != Fault.Weight.NONE);
    }

    long healedAt() {
        return faults.stream().mapToLong(Fault::to).max().orElse(Timeline.EPOCH);
    }

    private Stream<Fault> during(long from, long to) {
        return faults.stream().filter(fault -> fault.overlaps(from - GRACE_MILLIS, to));
    }
}
