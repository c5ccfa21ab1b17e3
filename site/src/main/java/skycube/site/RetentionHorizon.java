package skycube.site;

import skycube.cube.Span;

/**
 * Says which of its past a site keeps. It is part of the replicated state, so all three nodes keep and delete the same.
 * Each seal moves it forward and nothing moves it back, so a longer retention never claims what has already expired.
 *
 * @param begunAt the time of the site's first seal, before which no record is booked
 * @param recordsFrom records booked before this may have been deleted; 0 until the first of them is old enough
 * @param minutesFrom the roll-up's minutes before this have expired
 * @param hoursFrom the roll-up's hours before this have expired
 * @param rollUpBefore the minutes and hours that end by this time belong in the roll-up
 * @param retainedFrom from this time up to {@code recordsFrom}, the standing queries' totals are kept in place of the
 *     records, because a hub still needs them. The two times are equal while no hub is behind.
 * @param overdueBefore the minutes that end by this time are so far past the retention that totals should replace them
 */
public record RetentionHorizon(
        long begunAt,
        long recordsFrom,
        long minutesFrom,
        long hoursFrom,
        long rollUpBefore,
        long retainedFrom,
        long overdueBefore) {
    public static final long MINUTE_MILLIS = 60_000;
    public static final long HOUR_MILLIS = 3_600_000;

    /** It leaves time for a new query to reach the site before the records that it asks for are replaced. */
    private static final long LEAST_GRACE_MILLIS = 30_000;

    /** The horizon before the first seal. */
    public static final RetentionHorizon NONE = new RetentionHorizon(0, 0, 0, 0, 0);

    /** A horizon that retains no totals. */
    public RetentionHorizon(long begunAt, long recordsFrom, long minutesFrom, long hoursFrom, long rollUpBefore) {
        this(begunAt, recordsFrom, minutesFrom, hoursFrom, rollUpBefore, recordsFrom, 0);
    }

    /** The horizon after a seal that retains no totals beyond the records. */
    public RetentionHorizon afterSeal(long sealedBefore, long keepFrom, Retention retention) {
        return afterSeal(sealedBefore, keepFrom, keepFrom, retention);
    }

    /**
     * Returns the horizon after a seal. A minute joins the roll-up when half of the records' retention has passed.
     * However short their own retention, minutes stay until the records of their whole hour have expired, because only
     * that shows that the hour has been made. Records are overdue a sixteenth of the retention after it has passed, so
     * that a window as long as the retention does not have every record totalled twice.
     *
     * @param keepFrom records from this time on stay, whatever the retention
     * @param neededFrom retained totals from this time on stay. So does the roll-up, on which a query rests if its
     *     {@code since} lay beyond the records.
     */
    public RetentionHorizon afterSeal(long sealedBefore, long keepFrom, long neededFrom, Retention retention) {
        long begun = begunAt == 0 ? sealedBefore : begunAt;
        long due = Span.sliceOf(Math.min(keepFrom, sealedBefore - retention.recordsMillis()));
        long records = due >= begun ? Math.max(recordsFrom, due) : recordsFrom;
        long expiredHours = floor(records, HOUR_MILLIS);
        long minutes = floor(Math.min(neededFrom, sealedBefore - retention.minutesMillis()), MINUTE_MILLIS);
        long hours = floor(Math.min(neededFrom, sealedBefore - retention.hoursMillis()), HOUR_MILLIS);
        long grace = Math.max(LEAST_GRACE_MILLIS, retention.recordsMillis() / 16);
        return new RetentionHorizon(
                begun,
                records,
                Math.max(minutesFrom, Math.min(minutes, expiredHours)),
                Math.max(hoursFrom, Math.min(hours, expiredHours)),
                Math.max(rollUpBefore, floor(sealedBefore - retention.recordsMillis() / 2, MINUTE_MILLIS)),
                Math.max(retainedFrom, Math.min(records, Span.sliceOf(neededFrom))),
                Math.max(0, floor(sealedBefore - retention.recordsMillis() - grace, MINUTE_MILLIS)));
    }

    /** Whether the log still knows the seal's position and the count of late records at both ends of the span. */
    public boolean knowsEndsOf(Span span) {
        return knowsAnyTime(span.start() - 1, span.start()) && knowsAnyTime(span.end() - 1, span.end());
    }

    /** Whether a span that can be answered may begin or end after the one time, and no later than the other. */
    public boolean knowsAnyTime(long after, long through) {
        long minute = floor(through, MINUTE_MILLIS);
        long hour = floor(through, HOUR_MILLIS);
        return after < begunAt
                || through >= retainedFrom
                || (minute > after && minute >= minutesFrom)
                || (hour > after && hour >= hoursFrom);
    }

    /** The roll-up begins with the hour in which the site began. */
    public long rollUpFrom() {
        return floor(begunAt, HOUR_MILLIS);
    }

    private static long floor(long time, long step) {
        return Math.floorDiv(time, step) * step;
    }
}
