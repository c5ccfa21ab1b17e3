package skycube.hub.links;

import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.links.FrameInbox.Waiting;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.FreshnessBudget;
import skycube.wire.LogPositionTimes;

/** Says when one site was last heard, and how old its newest report is. All times are the hub's elapsed time. */
public final class SiteRecency {
    /** A site that has been unreachable for this long is named as missing. */
    static final long UNREACHABLE_MILLIS = FreshnessBudget.LIMIT_MILLIS;
    /** A frame that was built this shortly before the hub woke is as good as a later one. */
    private static final long FRESH_MILLIS = 2_000;

    /** A seal that nothing holds moves once in each slice. */
    private static final long HELD_SEAL_MILLIS = Span.SLICE_MILLIS + 2_000;

    private final OutageTracker outages = new OutageTracker(UNREACHABLE_MILLIS);
    /** How long the site had been silent when this hub started. It counts until the site is heard. */
    private final long earlierSilenceMillis;

    private Progress progress = new Progress(0, 0, Long.MIN_VALUE, 0, 0, 0);
    /** The times of the present chain's cuts. */
    private LogPositionTimes cutTimes = new LogPositionTimes();

    private long progressBuiltBy = Now.LONG_AGO;
    private long progressBuiltSince = Now.LONG_AGO;
    private long sealMovedAt = Now.LONG_AGO;
    private long timeBeforeLastFrame = Long.MAX_VALUE;
    /** The time of the newest cut or, if that is later, that of {@link #expectReports}. The greatest long before that. */
    private long currentAt = Long.MAX_VALUE;

    private long distrustedUpTo = Now.LONG_AGO;
    private long heardAt;
    private boolean hasBeenHeard;
    private long returnedAt = Now.LONG_AGO;
    /** When the hub started, or last woke from a pause. */
    private long wokeAt;

    private boolean hasFreshNews;

    SiteRecency(long earlierSilenceMillis, Now now) {
        this.earlierSilenceMillis = earlierSilenceMillis;
        heardAt = now.elapsed();
        wokeAt = now.elapsed();
    }

    public Progress progress() {
        return progress;
    }

    public boolean isReachable(Now now) {
        return silentMillis(now) < UNREACHABLE_MILLIS;
    }

    public long silentMillis(Now now) {
        return now.since(heardAt) + (hasBeenHeard ? 0 : earlierSilenceMillis);
    }

    /** Whether a frame has come that the site built after the hub started or last woke. Those that it kept come first. */
    public boolean hasFreshNews() {
        return hasFreshNews;
    }

    /** How old {@link #progress} is at least. */
    public long progressAge(Now now) {
        return now.since(progressBuiltBy);
    }

    /** How much older than {@link #progressAge} the progress can be, for the time that its frame took to cross. */
    long progressDoubtMillis() {
        return progressBuiltBy - progressBuiltSince;
    }

    /** Whether the site's frames have shown the same seal for a while, as they do while a lease holds it. */
    boolean isSealHeld() {
        return progressBuiltBy - sealMovedAt > HELD_SEAL_MILLIS;
    }

    SiteStanding.Contact contact(Now now) {
        return new SiteStanding.Contact(silentMillis(now), hasFreshNews, returnedAt, outages.backlogBefore());
    }

    /** Bytes came on one of the site's connections at that elapsed time. */
    void onContact(long at) {
        outages.onContact(at);
    }

    /** @param knownPosition the furthest that the site has reported */
    SiteStanding.CutTimes cuts(long knownPosition) {
        return new SiteStanding.CutTimes(
                hasBeenHeard ? Long.MAX_VALUE : knownPosition, heardAt - earlierSilenceMillis, distrustedUpTo);
    }

    void distrustTimesUpTo(Now now) {
        distrustedUpTo = now.elapsed();
    }

    /** At most this long ago, the site had no batch beyond its newest cut. */
    long cutAgeMillis(Now now) {
        return now.since(cutTimes.lastAt(progress.position()));
    }

    /** Whether a frame has come since the hub started. */
    boolean hasBeenHeard() {
        return hasBeenHeard;
    }

    /** The time by the site's last frame but one, or {@link Long#MAX_VALUE} if there was none. */
    long earlierOpinionOfTime(Now now) {
        return timeBeforeLastFrame == Long.MAX_VALUE ? Long.MAX_VALUE : timeBeforeLastFrame + progressAge(now);
    }

    void onHubResumed(Now now) {
        wokeAt = now.elapsed();
        hasFreshNews = false;
        currentAt = Long.MAX_VALUE;
        outages.onHubPaused();
    }

    /** The hub has caught up, so from now on it is not the reason if the site's reports are late. */
    void expectReports(Now now) {
        currentAt = Math.min(currentAt, now.elapsed());
        outages.onListening(now);
    }

    /** Whether the site has been out of reach, or as far behind, for a reason other than the hub's own absence. */
    boolean isLate(Now now) {
        return currentAt <= now.elapsed() - UNREACHABLE_MILLIS;
    }

    void onApplied(Waiting frame) {
        timeBeforeLastFrame = progress.sealedBefore() == Long.MIN_VALUE
                ? Long.MAX_VALUE
                : Math.max(progress.sealedBefore(), progress.clock()) + frame.builtBy() - progressBuiltBy;
        sealMovedAt =
                frame.encoded().progress().sealedBefore() == progress.sealedBefore() ? sealMovedAt : frame.builtBy();
        progress = frame.encoded().progress();
        progressBuiltBy = frame.builtBy();
        progressBuiltSince = frame.builtSince();
        hasFreshNews |= progressBuiltBy >= wokeAt - FRESH_MILLIS;
        outages.onFrame(progress.sealedBefore(), progressBuiltBy);
        long cutAt = progressBuiltSince - progress.cutAgeMillis();
        cutTimes.note(progress.position(), cutAt);
        currentAt = Math.max(currentAt, cutAt);
    }

    /** A frame has arrived, whether or not it can be applied. */
    void onHeard(long arrivedAt, Now now) {
        hasBeenHeard = true;
        returnedAt = isReachable(now) || !isLate(now) ? returnedAt : now.elapsed();
        heardAt = Math.max(heardAt, arrivedAt);
        outages.onContact(heardAt);
    }

    void onChainBegun() {
        cutTimes = new LogPositionTimes();
    }

    /** The times of the present chain's cuts. */
    LogPositionTimes cutTimes() {
        return cutTimes;
    }
}
