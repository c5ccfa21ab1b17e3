package skycube.hub.answers.windows;

import java.util.Set;
import skycube.cube.Now;

/** How far the {@code LargeFinalBuilder} has come with one window. */
public final class MergeProgress {
    /** They are counted apart from those of evaluations, since each new merge follows an evaluation that has succeeded. */
    private final FailureStreak failures = new FailureStreak();

    /** When the pause after a failed merge ends, for as long as it lasts. */
    private long pausedUntil = Long.MAX_VALUE;

    private long groups;
    private boolean isUnderWay;
    private Set<String> awaited = Set.of();

    private boolean canUseFilters;
    private boolean usesFilters;

    public void setCanUseFilters(boolean can) {
        canUseFilters = can;
    }

    /** Whether the hub tries to spare the merge by filters of the withheld keys. */
    public boolean usesFilters() {
        return usesFilters;
    }

    /** A site will not send in frames what the answer needs. Filters are tried first, and then the merge. */
    void onDeclined() {
        groups = canUseFilters && !usesFilters ? 0 : 1;
        usesFilters = groups == 0;
    }

    public boolean isUnderWay() {
        return isUnderWay;
    }

    public void setUnderWay(boolean isInHand) {
        isUnderWay = isInHand;
    }

    /** About how many groups must be merged on disk for the final answer; 0 if it needs no merge. */
    public long groups() {
        return groups;
    }

    /** Once an answer needs a merge, it goes on needing one until it is exact. */
    public boolean isNeeded() {
        return groups > 0;
    }

    public boolean awaitsTailOf(String site) {
        return isNeeded() && awaited.contains(site);
    }

    public void setAwaited(Set<String> sites) {
        awaited = sites;
    }

    public void setGroups(long count) {
        groups = count;
    }

    public FailureStreak failures() {
        return failures;
    }

    /** The open answer can still be read. The merge is tried again after a pause. */
    public void onFailed(Now now) {
        pausedUntil = now.elapsed() + failures.onFailure(now);
    }

    public boolean isPaused() {
        return pausedUntil != Long.MAX_VALUE;
    }

    /** Ends a pause that is over, and returns whether it did. */
    boolean resumeIfDue(Now now) {
        boolean isDue = now.elapsed() >= pausedUntil;
        pausedUntil = isDue ? Long.MAX_VALUE : pausedUntil;
        return isDue;
    }
}
