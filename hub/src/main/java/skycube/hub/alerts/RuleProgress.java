package skycube.hub.alerts;

import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import skycube.cube.WindowSeries;
import skycube.hub.model.JudgedWindows;

/**
 * Tracks which of a rule's finals may not have been judged by any hub: those that the rule has yet to be given, and those that it has only
 * just left to the other hub. Windows are known by their starts. The caller guards it.
 */
final class RuleProgress {
    /** By then the other hub has judged a window, or its silence has been noticed. */
    static final long HANDOVER_MILLIS = 35_000;

    /** A hub that is still heard this long after it was left a window is taken to have judged it, even if it has not said so. */
    private static final long JUDGED_WITHIN_MILLIS = 10_000;

    /** @param isCovered says whether a report of the other hub covers all that was left to it */
    private record Handover(long time, Predicate<JudgedWindows> isCovered) {}

    private final SettledWindowsFrontier settled;
    private JudgedWindows twinJudged = JudgedWindows.NONE;

    /** The windows that were left to the other hub, until it is known to have judged them. */
    private final TreeMap<Long, Handover> leftAt = new TreeMap<>();
    /** What that hub said of its uptime then. */
    private long twinPresentSince = Long.MAX_VALUE;

    private long givenBefore = Long.MIN_VALUE;
    /** Where the replay of earlier finals has to go on, or else the greatest long. */
    private long replayFrom = Long.MAX_VALUE;

    private long savedBefore;

    /** @param stored what {@link #takeUnsaved} last gave before the hub's start, if anything */
    RuleProgress(WindowSeries windows, OptionalLong stored) {
        settled = new SettledWindowsFrontier(windows);
        savedBefore = stored.orElse(Long.MIN_VALUE);
    }

    /** The rule has been given the finals before that window, but for those of the replay. */
    void setGivenBefore(long window) {
        givenBefore = window;
    }

    void setWindows(WindowSeries next) {
        settled.setWindows(next);
    }

    long replayFrom() {
        return replayFrom;
    }

    void setReplayFrom(long window) {
        replayFrom = window;
    }

    /** See {@link SettledWindowsFrontier#onJudged}. */
    void onJudgedSettled(long window, List<String> missing) {
        settled.onJudged(window, missing);
    }

    JudgedWindows twinJudged() {
        return twinJudged;
    }

    void onTwinJudged(JudgedWindows windows) {
        twinJudged = twinJudged.updatedBy(windows);
    }

    void onLeftToTwin(long window, Predicate<JudgedWindows> isCovered, RuleEvaluationContext hub) {
        if (leftAt.isEmpty()) {
            twinPresentSince = hub.twinPresentSince();
        }
        leftAt.merge(
                window,
                new Handover(hub.time(), isCovered),
                (earlier, later) -> new Handover(later.time, earlier.isCovered.and(isCovered)));
    }

    /** If the other hub has gone since it was last left some windows, the oldest of those. The replay goes back to it. */
    OptionalLong takeBack(RuleEvaluationContext hub, long twinHeardAt) {
        leftAt.values().removeIf(left -> left.isCovered.test(twinJudged));
        boolean hasGone = twinPresentSince != Long.MAX_VALUE && twinPresentSince != hub.twinPresentSince();
        twinPresentSince = hub.twinPresentSince();
        if (!hasGone || leftAt.isEmpty()) {
            boolean isJudging = twinPresentSince != Long.MAX_VALUE;
            leftAt.values()
                    .removeIf(left -> isJudging
                            ? Math.max(left.time, twinPresentSince) + JUDGED_WITHIN_MILLIS < twinHeardAt
                            : left.time + HANDOVER_MILLIS < hub.time());
            return OptionalLong.empty();
        }
        long oldest = leftAt.firstKey();
        leftAt.clear();
        replayFrom = Math.min(replayFrom, oldest);
        return OptionalLong.of(oldest);
    }

    /** @param waiting the oldest window whose answer has been given but not judged, or else the greatest long */
    JudgedWindows judged(long waiting) {
        long left = leftAt.isEmpty() ? Long.MAX_VALUE : leftAt.firstKey();
        long pending = Math.min(replayFrom, Math.min(waiting, left));
        return settled.judged(Math.min(givenBefore, pending), pending);
    }

    /**
     * The window before which all finals have been judged, if that has risen since it was last asked.
     *
     * @param waiting as for {@link #judged}
     */
    OptionalLong takeUnsaved(long waiting) {
        long judgedBefore = judged(waiting).finalsBefore();
        if (judgedBefore <= savedBefore) {
            return OptionalLong.empty();
        }
        savedBefore = judgedBefore;
        return OptionalLong.of(judgedBefore);
    }
}
