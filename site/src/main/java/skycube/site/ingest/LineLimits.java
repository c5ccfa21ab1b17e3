package skycube.site.ingest;

import java.time.Duration;
import java.time.Instant;
import skycube.site.SiteTime;
import skycube.wire.FleetSite;

/** The limits on a line, other than JSON's grammar and the schema. */
final class LineLimits {
    static final String TIME_FIELD = "ts";
    /** Of a text field, in UTF-8. Twice the longest request line that nginx takes by default. */
    static final int MAX_TEXT_BYTES = 16_384;

    private static final long MAX_BEHIND_MILLIS = Duration.ofDays(7).toMillis();

    private LineLimits() {}

    static boolean isTimely(long time, SiteTime now) {
        return !isRuledOut(time, now) && isNear(time, now.millis());
    }

    private static boolean isRuledOut(long time, SiteTime now) {
        return (now.rejectsBefore() > 0 && time < now.rejectsBefore()) || time >= now.rejectsFrom();
    }

    private static boolean isNear(long time, long nowMillis) {
        return time <= nowMillis + FleetSite.MAX_AHEAD_MILLIS && time >= nowMillis - MAX_BEHIND_MILLIS;
    }

    /** Whether the time is timely by some clock that may be the right one. */
    static boolean mayBeTimely(long time, SiteTime now) {
        return !isRuledOut(time, now) && isNear(time, Math.clamp(time, now.earliestMillis(), now.latestMillis()));
    }

    static String whyNotTimely(long time, SiteTime now) {
        long nowMillis = now.millis();
        if (isNear(time, nowMillis) && time >= now.rejectsFrom()) {
            return Instant.ofEpochMilli(time)
                    + " is after this site's time in service; send the record to another site";
        }
        if (isNear(time, nowMillis)) {
            return "%s is before %s. This site has gone back to old folders, and final answers up to then may count the record already"
                    .formatted(Instant.ofEpochMilli(time), Instant.ofEpochMilli(now.rejectsBefore()));
        }
        String how = time > nowMillis ? "10 minutes ahead of" : "7 days behind";
        return "%s is more than %s the site's clock, %s; a number must be milliseconds since the epoch"
                .formatted(Instant.ofEpochMilli(time), how, Instant.ofEpochMilli(nowMillis));
    }
}
