package skycube.hub.alerts;

import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Tracks which of a rule's finals may not have been judged by any hub: those that the rule has yet to be given, and those that it has only
 * just left to the other hub. Windows are known by their starts. The caller guards it.
 */
final class RuleProgress {
    /** By then the other hub has judged a window, or its silence has been noticed. */
    static final long HANDOVER_MILLIS = 35_000;

    /** A hub that is still heard this long after it was left a window has judged it, so a rolling restart takes back nothing older. */
    private static final long JUDGED_WITHIN_MILLIS = 10_000;

    /** By window, when it was left to the other hub. */
    private final TreeMap<Long, Long> leftAt = new TreeMap<>();
    /** What that hub said of its uptime then. */
    private long twinPresentSince = Long.MAX_VALUE;

    private long givenBefore = Long.MIN_VALUE;
    /** Where the replay of earlier finals has to go on, or else the greatest long. */
    private long replayFrom = Long.MAX_VALUE;

    private long savedBefore;

    /** @param stored what {@link #takeUnsaved} last gave before the hub's start, if anything */
    RuleProgress(OptionalLong stored) {
        savedBefore = stored.orElse(Long.MIN_VALUE);
    }

    /** The rule has been given the finals before that window, but for those of the replay. */
    void setGivenBefore(long window) {
        givenBefore = window;
    }

    long replayFrom() {
        return replayFrom;
    }

    void setReplayFrom(long window) {
        replayFrom = window;
    }

    void onLeftToTwin(long window, RuleEvaluationContext hub) {
        if (leftAt.isEmpty()) {
            twinPresentSince = hub.twinPresentSince();
        }
        leftAt.put(window, hub.time());
    }

    /** If the other hub has gone since it was last left some windows, the oldest of those. The replay goes back to it. */
    OptionalLong takeBack(RuleEvaluationContext hub, long twinHeardAt) {
        boolean hasGone = twinPresentSince != Long.MAX_VALUE && twinPresentSince != hub.twinPresentSince();
        twinPresentSince = hub.twinPresentSince();
        if (!hasGone || leftAt.isEmpty()) {
            boolean isJudging = twinPresentSince != Long.MAX_VALUE;
            leftAt.values()
                    .removeIf(time -> isJudging
                            ? Math.max(time, twinPresentSince) + JUDGED_WITHIN_MILLIS < twinHeardAt
                            : time + HANDOVER_MILLIS < hub.time());
            return OptionalLong.empty();
        }
        long oldest = leftAt.firstKey();
        leftAt.clear();
        replayFrom = Math.min(replayFrom, oldest);
        return OptionalLong.of(oldest);
    }

    /**
     * The window before which all finals have been judged, if that has risen since it was last asked.
     *
     * @param waiting the oldest window whose answer has been given but not judged, or else the greatest long
     */
    OptionalLong takeUnsaved(long waiting) {
        long left = leftAt.isEmpty() ? Long.MAX_VALUE : leftAt.firstKey();
        long judgedBefore = Math.min(Math.min(givenBefore, replayFrom), Math.min(waiting, left));
        if (judgedBefore <= savedBefore) {
            return OptionalLong.empty();
        }
        savedBefore = judgedBefore;
        return OptionalLong.of(judgedBefore);
    }
}
