package skycube.hub.answers.windows;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.hub.answers.policy.WindowFacts;

/** Tracks whether the other hub has one window's final answer: when to ask it, and what it has said. */
public final class PeerFinalInquiry implements WindowFacts.PeersWord {
    /** The first may have crossed the new version of the fleet on its way. */
    private static final int DENIALS = 2;

    private static final long FIRST_PAUSE_MILLIS = 10_000;

    /** The hub usually makes a final itself within this time of the other hub, and then needs no copy. */
    private static final long OWN_FINAL_MILLIS = 4_000;

    /** What is known since a site let the window go. A copy that timed out says nothing, and an earlier denial may be out of date. */
    private enum SinceExpiry {
        NOT_ASKED,
        ASKED,
        DENIED
    }

    /** The sites that count in the window, and have said that they no longer have it. */
    private final Set<String> expiredAt = new TreeSet<>();

    private SinceExpiry sinceExpiry = SinceExpiry.NOT_ASKED;
    private boolean isRequired;
    private long askAt = Now.LONG_AGO;
    private long askForReaderAt = Long.MAX_VALUE;
    private int tries;
    private int denials;

    PeerFinalInquiry(boolean isRequired) {
        this.isRequired = isRequired;
    }

    @Override
    public boolean isRequired() {
        return isRequired;
    }

    @Override
    public boolean isUnsettled() {
        return isRequired && denials < DENIALS;
    }

    /** Whether the window cannot become final before the other hub has replied. */
    public boolean isAwaited() {
        return isExpiredAtSite() || isUnsettled();
    }

    /** The elapsed time from which it may be asked again. The pauses between tries double. */
    public long askAt() {
        return askAt;
    }

    /** The elapsed time from which it is asked whatever the pause, because a reader has had the final answer. */
    public long askForReaderAt() {
        return askForReaderAt;
    }

    void onReaderHadFinal(Now now) {
        askForReaderAt = Math.min(askForReaderAt, now.elapsed() + OWN_FINAL_MILLIS);
    }

    public boolean wasTried() {
        return tries > 0;
    }

    @Override
    public boolean wasDenied() {
        return denials > 0;
    }

    /** Whether the other hub has said that it lacks the final answer, when asked after a site let the window go. */
    public boolean isLost() {
        return sinceExpiry == SinceExpiry.DENIED;
    }

    public Set<String> expiredAt() {
        return Set.copyOf(expiredAt);
    }

    public boolean isExpiredAtSite() {
        return !expiredAt.isEmpty();
    }

    public void onTried(Now now) {
        if (isExpiredAtSite() && sinceExpiry == SinceExpiry.NOT_ASKED) {
            sinceExpiry = SinceExpiry.ASKED;
        }
        askForReaderAt = Long.MAX_VALUE;
        askAt = now.elapsed() + (FIRST_PAUSE_MILLIS << Math.min(tries++, 5));
    }

    /** Returns whether that denial settles it. */
    boolean onDenied() {
        denials++;
        askAt = isUnsettled() ? Now.LONG_AGO : askAt;
        sinceExpiry = sinceExpiry == SinceExpiry.NOT_ASKED ? sinceExpiry : SinceExpiry.DENIED;
        return denials == DENIALS;
    }

    /** Only the other hub can supply the final answer now, so it is asked again without a pause. */
    void onExpiredAt(String site) {
        if (expiredAt.add(site) && expiredAt.size() == 1) {
            tries = 0;
            askAt = Now.LONG_AGO;
        }
    }

    /** @param counts whether a site still counts in the window */
    void onFleetChanged(boolean isRequiredNow, Predicate<String> counts) {
        isRequired = isRequiredNow;
        expiredAt.removeIf(counts.negate());
        sinceExpiry = SinceExpiry.NOT_ASKED;
    }

    /** Forgets the denials so far. */
    void startOver() {
        denials = 0;
        tries = 0;
        askAt = Now.LONG_AGO;
    }
}
