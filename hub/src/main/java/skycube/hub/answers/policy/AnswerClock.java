package skycube.hub.answers.policy;

import java.util.function.LongConsumer;
import skycube.cube.Now;
import skycube.hub.links.ClusterTime;
import skycube.hub.links.SiteStandings;

/** The cluster's time, as it was last read. It tells which windows have begun and ended. */
public final class AnswerClock {
    /** The time moves by less than this when it changes from one sound clock to another. */
    private static final long LEAP_MILLIS = 30_000;

    private final ClusterTime source;
    private final LongConsumer onCorrected;
    private long time;
    private long readAt;
    private boolean wasInDoubt = true;

    /** @param onCorrected is given the new time when the one before it turns out to have been wrong */
    public AnswerClock(ClusterTime source, LongConsumer onCorrected) {
        this.source = source;
        this.onCorrected = onCorrected;
    }

    public long time() {
        return time;
    }

    /** A time that goes back has been wrong. So has one that leaps ahead after no site was heard. */
    public long read(Now now) {
        long expected = time + now.since(readAt);
        time = source.now(now);
        readAt = now.elapsed();
        if (time < expected - LEAP_MILLIS || (wasInDoubt && time > expected + LEAP_MILLIS)) {
            onCorrected.accept(time);
        }
        return time;
    }

    /** Whether no site spoke at the last {@link #reviewDoubt}, so that the time may have been far behind. */
    public boolean wasInDoubt() {
        return wasInDoubt;
    }

    public void reviewDoubt(SiteStandings sites) {
        wasInDoubt = !sites.isAnySpeaking();
    }
}
