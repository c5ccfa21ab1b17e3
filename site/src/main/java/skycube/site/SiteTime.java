package skycube.site;

/**
 * The site's time, and how far the true time can be from it if one of the site's three clocks is wrong.
 *
 * @param earliestMillis {@link Long#MIN_VALUE} if nothing bounds it
 * @param latestMillis {@link Long#MAX_VALUE} if nothing bounds it
 * @param rejectsBefore see {@link skycube.site.log.state.RestoredLogVerdict#rejectsBefore}
 */
public record SiteTime(long millis, long earliestMillis, long latestMillis, long rejectsBefore) {
    public SiteTime(long millis, long earliestMillis, long latestMillis) {
        this(millis, earliestMillis, latestMillis, 0);
    }

    public SiteTime rejectingBefore(long time) {
        return new SiteTime(millis, earliestMillis, latestMillis, time);
    }

    public static SiteTime exactly(long millis) {
        return new SiteTime(millis, millis, millis);
    }
}
