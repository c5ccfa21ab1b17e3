package skycube.site;

import skycube.wire.FleetSite;

/**
 * The site's time, and how far the true time can be from it if one of the site's three clocks is wrong.
 *
 * @param earliestMillis {@link Long#MIN_VALUE} if nothing bounds it
 * @param latestMillis {@link Long#MAX_VALUE} if nothing bounds it
 * @param rejectsBefore see {@link skycube.site.log.state.RestoredLogVerdict#rejectsBefore}
 * @param rejectsFrom the end of the site's time in service, or {@link Long#MAX_VALUE}
 */
public record SiteTime(long millis, long earliestMillis, long latestMillis, long rejectsBefore, long rejectsFrom) {
    public SiteTime(long millis, long earliestMillis, long latestMillis) {
        this(millis, earliestMillis, latestMillis, 0, Long.MAX_VALUE);
    }

    public SiteTime rejectingBefore(long time) {
        return new SiteTime(millis, earliestMillis, latestMillis, time, rejectsFrom);
    }

    public SiteTime rejectingFrom(long time) {
        return new SiteTime(millis, earliestMillis, latestMillis, rejectsBefore, time);
    }

    /** Whether the clock may be so far behind that a punctual record looks too far ahead, and gets 503. */
    public boolean mayBeFarBehind() {
        return latestMillis - millis > FleetSite.MAX_AHEAD_MILLIS / 2;
    }

    public static SiteTime exactly(long millis) {
        return new SiteTime(millis, millis, millis);
    }
}
