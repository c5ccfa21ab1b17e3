package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.SiteLocation;
import skycube.cube.Span;

/**
 * What the {@link Fleet} says of one site. The site is outside the windows that end by {@code since}, and outside those
 * that start at {@code until} or later.
 *
 * <pre>
 * name firstRegion regionChanges(from region)* since until hasWriteOff [from agreedBy [heardUpTo [lostUpTo]]] losses(from agreedBy log)* [drained] [doubtFrom doubtTo]
 * </pre>
 *
 * {@code hasWriteOff} is 0 without a write-off, 1 if {@code heardUpTo} is left out since it equals {@code agreedBy}, 3 with
 * {@code lostUpTo}, or else 2. It is greater by 4 if {@link DrainedTimes} follow, and by 8 if a doubtful drain does.
 *
 * @param firstLocation where the site was when it joined the fleet
 * @param regionChanges the oldest first
 * @param losses the oldest first
 * @param doubtfulDrain finals of this time may call the site drained although it has records there, since its log went back and forgot the drain
 */
public record FleetSite(
        SiteLocation firstLocation,
        List<RegionChange> regionChanges,
        long since,
        long until,
        Optional<WriteOff> writeOff,
        List<DataLoss> losses,
        DrainedTimes drained,
        Optional<Span> doubtfulDrain) {
    /** Beyond this the two oldest are merged into one that spans both. */
    public static final int MAX_LOSSES = 16;

    /** A site refuses a record whose time lies further ahead than this. */
    public static final long MAX_AHEAD_MILLIS = 600_000;

    private static final int IS_DRAINED = 4;
    private static final int HAS_DOUBTFUL_DRAIN = 8;

    /** In the windows that start at {@code from} or later, the site is in that region. */
    public record RegionChange(long from, String region) {}

    /**
     * Windows that end after {@code from} do without the site.
     *
     * @param agreedBy both hubs knew of it by then, so only a window that ends by then can be final with the site in it
     * @param heardUpTo only earlier releases set this below {@code agreedBy}: no hub had heard the site seal a later time
     * @param lostUpTo only earlier releases set this: a window that ends by then may have been final at a hub whose disk was lost
     */
    public record WriteOff(long from, long agreedBy, long heardUpTo, long lostUpTo) {
        public WriteOff {
            heardUpTo = Math.min(heardUpTo, agreedBy);
            lostUpTo = lostUpTo > from ? Math.min(lostUpTo, agreedBy) : Long.MIN_VALUE;
        }

        public WriteOff(long from, long agreedBy) {
            this(from, agreedBy, agreedBy, Long.MIN_VALUE);
        }
    }

    /**
     * The site lost records that were booked from {@code from} on, and goes on with another history of its log.
     *
     * @param agreedBy both hubs knew of it by then
     * @param log the newest epoch of the history that counts from now on
     */
    public record DataLoss(long from, long agreedBy, LogHistory log) {
        public long epoch() {
            return log.newest().id();
        }

        /** No lost record was booked this late. The last of them may have been dated as far ahead as a site allows. */
        public long to() {
            return agreedBy + MAX_AHEAD_MILLIS;
        }
    }

    public FleetSite {
        regionChanges = List.copyOf(regionChanges);
        losses = List.copyOf(losses);
    }

    public FleetSite(
            SiteLocation firstLocation,
            List<RegionChange> regionChanges,
            long since,
            long until,
            Optional<WriteOff> writeOff,
            List<DataLoss> losses,
            DrainedTimes drained) {
        this(firstLocation, regionChanges, since, until, writeOff, losses, drained, Optional.empty());
    }

    public static FleetSite of(ClusterLayout.Site site) {
        return new FleetSite(
                site.place(), List.of(), site.since(), site.until(), Optional.empty(), List.of(), DrainedTimes.NONE);
    }

    public String name() {
        return firstLocation.site();
    }

    /** Where the site is after its last change of region, which may lie a few seconds ahead. */
    public SiteLocation place() {
        return placeAt(Long.MAX_VALUE);
    }

    /** Where the site is for the whole of a window that starts at that time. */
    public SiteLocation placeAt(long start) {
        for (int index = regionChanges.size() - 1; index >= 0; index--) {
            RegionChange change = regionChanges.get(index);
            if (change.from <= start) {
                return new SiteLocation(name(), change.region);
            }
        }
        return firstLocation;
    }

    /** Puts the site in that region from that time on, or from just after its last change if that is later. */
    public FleetSite withRegion(String region, long time) {
        if (region.equals(place().region())) {
            return this;
        }
        var next = new ArrayList<>(regionChanges);
        long earliest = next.isEmpty() ? time : Math.max(time, next.getLast().from + 1);
        next.add(new RegionChange(Math.ceilDiv(earliest, Span.SLICE_MILLIS) * Span.SLICE_MILLIS, region));
        return new FleetSite(firstLocation, next, since, until, writeOff, losses, drained, doubtfulDrain);
    }

    public boolean existsIn(Span window) {
        return window.end() > since && window.start() < until;
    }

    public boolean isWrittenOffIn(Span window) {
        return writeOff.filter(off -> window.end() > off.from).isPresent();
    }

    /** Whether the site has no record for the window, since it was drained. A write-off makes no difference to that. */
    public boolean isDrainedIn(Span window) {
        return drained.enclose(window) && existsIn(window);
    }

    public boolean isDrainedAt(long time) {
        return time < drained.end();
    }

    /** Whether the window's answer waits for this site's records. */
    public boolean countsIn(Span window) {
        return existsIn(window) && !isWrittenOffIn(window) && !drained.enclose(window);
    }

    /** Whether the site is retired or written off for that window, and so for all later ones. */
    public boolean hasLeftBy(Span window) {
        return window.start() >= until || isWrittenOffIn(window);
    }

    public boolean hasLossIn(Span window) {
        return losses.stream().anyMatch(loss -> window.end() > loss.from && window.start() < loss.to());
    }

    /** Whether a hub could have made the window final with records of this site that no longer count. */
    public boolean wasChangedAfter(Span window) {
        return writeOff.filter(off ->
                                window.end() > off.from && window.end() <= off.agreedBy && !drained.enclose(window))
                        .isPresent()
                || lostDataAfter(window);
    }

    /** Whether a hub could have made the window final with records that this site has lost since. */
    public boolean lostDataAfter(Span window) {
        return losses.stream().anyMatch(loss -> window.end() > loss.from && window.end() <= loss.agreedBy);
    }

    /** Whether the records that it saves at that time count. */
    public boolean isInServiceAt(long time) {
        return time >= since
                && time < Math.min(until, writeOff.map(WriteOff::from).orElse(Long.MAX_VALUE));
    }

    public FleetSite withTimes(long newSince, long newUntil) {
        return new FleetSite(
                firstLocation, regionChanges, newSince, newUntil, writeOff, losses, drained, doubtfulDrain);
    }

    /** A second write-off can only move the first to an earlier time. */
    public FleetSite with(WriteOff next) {
        return writeOff.filter(off -> off.from <= next.from).isPresent()
                ? this
                : new FleetSite(
                        firstLocation, regionChanges, since, until, Optional.of(next), losses, drained, doubtfulDrain);
    }

    /** The log may have lost its promise to book nothing, so no drain holds from the loss on. */
    public FleetSite with(DataLoss loss) {
        var next = new ArrayList<>(losses);
        next.add(loss);
        if (next.size() > MAX_LOSSES) {
            DataLoss oldest = next.removeFirst();
            DataLoss second = next.getFirst();
            next.set(0, new DataLoss(Math.min(oldest.from, second.from), second.agreedBy, second.log));
        }
        return new FleetSite(
                firstLocation, regionChanges, since, until, writeOff, next, drained.before(loss.from), doubtfulDrain);
    }

    /** Notes the drained time that passed between that loss and its acceptance. Call it before the loss ends the drain. */
    public FleetSite doubtingDrainsIn(DataLoss loss) {
        Optional<Span> doubtful = drained.spans().stream()
                .map(span -> new Span(Math.max(span.start(), loss.from), Math.min(span.end(), loss.agreedBy)))
                .filter(span -> span.length() > 0)
                .reduce((first, last) -> new Span(first.start(), last.end()));
        return new FleetSite(
                firstLocation,
                regionChanges,
                since,
                until,
                writeOff,
                losses,
                drained,
                doubtful.or(() -> doubtfulDrain));
    }

    public FleetSite with(DrainedTimes more) {
        return new FleetSite(
                firstLocation, regionChanges, since, until, writeOff, losses, drained.with(more), doubtfulDrain);
    }

    long firstDifferenceFrom(FleetSite earlier) {
        return earliestChange(
                earlier,
                newWriteOff(earlier).map(WriteOff::from),
                newLosses(earlier).map(DataLoss::from),
                drained.firstTimeNotIn(earlier.drained));
    }

    /** No window that a drain changes ends before its first slice does. */
    long deadlineAfter(FleetSite earlier) {
        long drainedFrom = drained.firstTimeNotIn(earlier.drained);
        return earliestChange(
                earlier,
                newWriteOff(earlier).map(WriteOff::agreedBy),
                newLosses(earlier).map(DataLoss::agreedBy),
                drainedFrom == Long.MAX_VALUE ? drainedFrom : drainedFrom + Span.SLICE_MILLIS - 1);
    }

    void write(ByteWriter out) {
        out.text(name()).text(firstLocation.region());
        out.list(regionChanges, change -> out.signed(change.from).text(change.region));
        out.signed(since).signed(until);
        int flag = (drained.spans().isEmpty() ? 0 : IS_DRAINED) + (doubtfulDrain.isEmpty() ? 0 : HAS_DOUBTFUL_DRAIN);
        writeOff.ifPresentOrElse(off -> write(off, flag, out), () -> out.varint(flag));
        out.list(losses, loss -> loss.log.write(out.signed(loss.from).signed(loss.agreedBy)));
        if ((flag & IS_DRAINED) != 0) {
            drained.write(out);
        }
        doubtfulDrain.ifPresent(span -> out.signed(span.start()).signed(span.end()));
    }

    static FleetSite read(ByteReader in) {
        var location = new SiteLocation(in.text(), in.text());
        List<RegionChange> changes = in.list(() -> new RegionChange(in.signed(), in.text()));
        long since = in.signed();
        long until = in.signed();
        int form = in.below(2 * HAS_DOUBTFUL_DRAIN);
        return new FleetSite(
                location,
                changes,
                since,
                until,
                readWriteOff(form % IS_DRAINED, in),
                in.list(() -> readLoss(in)),
                (form & IS_DRAINED) == 0 ? DrainedTimes.NONE : DrainedTimes.read(in),
                form < HAS_DOUBTFUL_DRAIN ? Optional.empty() : Optional.of(new Span(in.signed(), in.signed())));
    }

    private static void write(WriteOff off, int flag, ByteWriter out) {
        if (off.lostUpTo != Long.MIN_VALUE) {
            out.varint(flag + 3)
                    .signed(off.from)
                    .signed(off.agreedBy)
                    .signed(off.heardUpTo)
                    .signed(off.lostUpTo);
        } else if (off.heardUpTo == off.agreedBy) {
            out.varint(flag + 1).signed(off.from).signed(off.agreedBy);
        } else {
            out.varint(flag + 2).signed(off.from).signed(off.agreedBy).signed(off.heardUpTo);
        }
    }

    private static Optional<WriteOff> readWriteOff(int form, ByteReader in) {
        return switch (form) {
            case 0 -> Optional.empty();
            case 1 -> Optional.of(new WriteOff(in.signed(), in.signed()));
            case 2 -> Optional.of(new WriteOff(in.signed(), in.signed(), in.signed(), Long.MIN_VALUE));
            default -> Optional.of(new WriteOff(in.signed(), in.signed(), in.signed(), in.signed()));
        };
    }

    private static DataLoss readLoss(ByteReader in) {
        var loss = new DataLoss(in.signed(), in.signed(), LogHistory.read(in));
        if (loss.log.epochs().isEmpty()) {
            throw new CorruptException("expected an epoch in a site's loss of data, found none");
        }
        return loss;
    }

    private Stream<WriteOff> newWriteOff(FleetSite earlier) {
        return writeOff.stream().filter(_ -> !writeOff.equals(earlier.writeOff));
    }

    private Stream<DataLoss> newLosses(FleetSite earlier) {
        return losses.stream().filter(loss -> !earlier.knows(loss));
    }

    private boolean knows(DataLoss loss) {
        return losses.stream().anyMatch(known -> known.epoch() == loss.epoch());
    }

    private long earliestChange(FleetSite earlier, Stream<Long> writeOffTimes, Stream<Long> lossTimes, long drainTime) {
        return LongStream.concat(
                        LongStream.of(
                                earlierIfMoved(since, earlier.since),
                                earlierIfMoved(until, earlier.until),
                                firstRegionDifference(earlier),
                                drainTime),
                        Stream.concat(writeOffTimes, lossTimes).mapToLong(Long::longValue))
                .min()
                .orElseThrow();
    }

    private long firstRegionDifference(FleetSite earlier) {
        return Stream.concat(regionChanges.stream(), earlier.regionChanges.stream())
                .filter(change -> !(regionChanges.contains(change) && earlier.regionChanges.contains(change)))
                .mapToLong(RegionChange::from)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static long earlierIfMoved(long one, long other) {
        return one == other ? Long.MAX_VALUE : Math.min(one, other);
    }

    /** Each place that it has had. */
    public Stream<SiteLocation> places() {
        return Stream.concat(
                Stream.of(firstLocation),
                regionChanges.stream().map(change -> new SiteLocation(name(), change.region())));
    }
}
