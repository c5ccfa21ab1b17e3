package skycube.hub.links;

import skycube.cube.Now;
import skycube.wire.FleetSite;

/**
 * Estimates one site's time from its last frame. The site's seal rests on two of its three clocks and so is the more
 * reliable, but it may be held back. Its leader's time rests on one clock.
 *
 * @param earlier the time by the frame before the last
 * @param doubt the last frame may have taken this long to cross, so the site's times can be later by as much
 * @param isSealHeld a seal that stands still says only that its time has passed
 */
record SiteClockEstimate(long sealed, long clock, long earlier, long doubt, boolean isSealHeld) {
    /** Two clocks that differ by no more than this agree. */
    static final long TOLERANCE_MILLIS = 5_000;

    /** A site that saves records trails the time by less than this with its seal: the greatest lateness, and a hold. */
    static final long LONGEST_SEAL_LAG_MILLIS = 3_600_000 + FleetSite.MAX_AHEAD_MILLIS;

    /** A seal usually trails the time by the lateness allowed and up to a slice. */
    private static final long USUAL_SEAL_LAG_MILLIS = 10_000;

    /** The site must have reported. */
    static SiteClockEstimate of(SiteReceiver receiver, Now now) {
        return new SiteClockEstimate(
                receiver.progress().sealedBefore() + receiver.recency().progressAge(now),
                receiver.progress().clock() + receiver.recency().progressAge(now),
                receiver.recency().earlierOpinionOfTime(now),
                receiver.recency().progressDoubtMillis(),
                receiver.recency().isSealHeld());
    }

    /** A leap ahead counts only once a second frame repeats it. */
    long time() {
        long latest = Math.max(sealed, clock);
        return latest - TOLERANCE_MILLIS > earlier ? earlier : latest;
    }

    /** A leader whose clock does not fit its own site's seal cannot outvote a clock that does. */
    boolean bearsOut(long time) {
        return leaderAgreesWith(time)
                || (!isSealHeld && time >= sealed && time <= sealed + USUAL_SEAL_LAG_MILLIS)
                || (fitsSeal(time) && !isLeaderCredible());
    }

    boolean leaderAgreesWith(long time) {
        return time >= clock - TOLERANCE_MILLIS && time <= clock + doubt + TOLERANCE_MILLIS;
    }

    /** Whether the site's own seal leaves it possible that the leader's clock is right. */
    boolean isLeaderCredible() {
        return fitsSeal(clock);
    }

    private boolean fitsSeal(long time) {
        return time >= sealed && time <= sealed + LONGEST_SEAL_LAG_MILLIS;
    }
}
