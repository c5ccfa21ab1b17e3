package skycube.site.log.state;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import skycube.cube.Batch;
import skycube.cube.Span;
import skycube.wire.Catalog;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.LogHistory.Epoch;

/**
 * The newest drain of a site, as its log keeps it: the promise to book no more records from {@code from} until {@code until}.
 *
 * <p>A drain begins by <em>closing</em> the time before it. Records of that time may still be on their way, so the log takes each batch that has
 * no later record, and seals as usual. Once it has sealed {@code from} it takes no batch, and seals by the clock alone.
 *
 * @param from 0 if it is not known, as before format 11
 */
public record SiteDrain(long from, long until, Closing closing) {
    public static final SiteDrain NONE = until(0);

    /** How the time before the drain is closed. The ordinals are stored. */
    public enum Closing {
        /** The log takes no batch at all. */
        AT_ONCE,
        /** It has taken every batch so far. */
        WHOLE,
        /** It has refused a batch, whose producer may have had earlier records too. So the rest of that time is marked. */
        WITH_REFUSALS,
        /** A later drain has joined it, so the log refuses the time between the two as well. All that is unsealed is marked. */
        WITH_GAP
    }

    /** A drain whose start is not known. */
    public static SiteDrain until(long time) {
        return new SiteDrain(0, time, Closing.AT_ONCE);
    }

    /** The last drain that the catalog's fleet has of that site. */
    public static SiteDrain in(Catalog catalog, String site) {
        if (!(catalog.fleet().orElse(null) instanceof Fleet fleet)) {
            return NONE;
        }
        List<Span> spans =
                fleet.site(site).map(member -> member.drained().spans()).orElse(List.of());
        if (spans.isEmpty()) {
            return NONE;
        }
        return new SiteDrain(
                Feature.CLOSING_DRAINS.isOnIn(fleet) ? spans.getLast().start() : 0,
                spans.getLast().end(),
                Closing.AT_ONCE);
    }

    /** The drain that follows a request for that span. One that is under way is only lengthened. */
    SiteDrain askedFor(Span span, long sealedBefore) {
        return sealedBefore < until
                ? new SiteDrain(
                        from,
                        Math.max(until, span.end()),
                        isClosing(sealedBefore) && span.start() > until ? Closing.WITH_GAP : closing)
                : new SiteDrain(Math.min(span.start(), span.end() - Span.SLICE_MILLIS), span.end(), Closing.WHOLE);
    }

    /** Nothing ends a drain early. */
    public SiteDrain with(SiteDrain other) {
        return other.until > until ? other : this;
    }

    SiteDrain afterRefusal() {
        return closing == Closing.WITH_GAP ? this : new SiteDrain(from, until, Closing.WITH_REFUSALS);
    }

    /** Whether a log with that seal still takes records from before the drain. */
    public boolean isClosing(long sealedBefore) {
        return closing != Closing.AT_ONCE && sealedBefore < from;
    }

    /** Whether the drain has been asked for, and a log with that seal has yet to reach its end. */
    public boolean isUnderWay(long sealedBefore) {
        return sealedBefore < until;
    }

    /** Says why a log with that seal saves no batch at all, if it does not. */
    public Optional<String> whyNoBatchIsSaved(long sealedBefore) {
        return isUnderWay(sealedBefore) && !isClosing(sealedBefore) ? Optional.of(reason()) : Optional.empty();
    }

    /** What a log with that seal tells an operator, while the drain is under way. */
    public Optional<String> describe(long sealedBefore) {
        return isClosing(sealedBefore)
                ? Optional.of(reason() + ". It still waits for those from before " + Instant.ofEpochMilli(from))
                : whyNoBatchIsSaved(sealedBefore);
    }

    /** A batch without records only asks a question, or renews a lease. */
    Optional<String> refusalOf(Batch batch, long sealedBefore) {
        boolean isRefused = isClosing(sealedBefore)
                ? Arrays.stream(batch.times(), 0, batch.size()).anyMatch(time -> time >= from)
                : isUnderWay(sealedBefore) && batch.size() > 0;
        return isRefused ? Optional.of(reason()) : Optional.empty();
    }

    /** The finals of the time before this that is still unsealed may lack records which a refusal has kept out. */
    long marksBefore() {
        return switch (closing) {
            case AT_ONCE, WHOLE -> 0;
            case WITH_REFUSALS -> from;
            case WITH_GAP -> until;
        };
    }

    /**
     * How far the leader may seal, with or without a drain. No lease holds the drain's own time. One holds the time before it for the
     * producers' wait at most, and not beyond the drain's end.
     *
     * @param due see {@link SealPolicy#poll}
     * @param clockMillis a time that has surely come
     */
    public long sealLimit(long sealedBefore, long due, LeaseSummary leases, SiteSettings settings, long clockMillis) {
        long usual = Math.min(due, leases.sealLimit());
        if (!isClosing(sealedBefore)) {
            return Math.max(usual, Span.sliceOf(Math.clamp(clockMillis, 0, until)));
        }
        boolean awaitsLeases = clockMillis < Math.min(until, from + settings.producerWaitMillis());
        return Math.min(from, awaitsLeases ? usual : due);
    }

    /**
     * Finals may count records of a lost history of the log up to this time, if that history had sealed up to {@code lostSeal}. It saved
     * none in the drain, so the producers' backlog is still good.
     *
     * @param epochs those of the history that goes on
     */
    public long lostRecordsEndBy(long lostSeal, List<Epoch> epochs) {
        if (from == 0 || lostSeal <= from || lostSeal > until) {
            return lostSeal;
        }
        boolean mayLackEarlierRecords = epochs.stream()
                .anyMatch(epoch -> epoch.mayFollowLoss() && epoch.startMillis() >= from && epoch.sealedBefore() < from);
        return mayLackEarlierRecords ? from : 0;
    }

    private String reason() {
        return "this site is drained until %s. Keep its records until then, or send them to another site"
                .formatted(Instant.ofEpochMilli(until));
    }
}
