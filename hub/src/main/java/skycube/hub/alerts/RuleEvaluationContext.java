package skycube.hub.alerts;

import skycube.cube.Span;

/**
 * What the hub knows beside an answer, at the moment at which a rule judges it. All times are the cluster's.
 *
 * @param returnedAt when this hub last came back from being down or cut off
 * @param twinPresentSince since when the other hub has judged the rules; the greatest long if that is not known
 * @param isCopy whether the answer is a final that was copied from the other hub
 * @param isJudgedByTwin whether the other hub has said that it has judged all that the answer covers
 */
record RuleEvaluationContext(
        long time, long returnedAt, long twinPresentSince, FleetFacts fleet, boolean isCopy, boolean isJudgedByTwin) {
    /** A hub that has been back for this long has paged for what it found, and has ended no page yet. */
    private static final long TWIN_CATCH_UP_MILLIS = 10_000;

    RuleEvaluationContext later(long millis) {
        return new RuleEvaluationContext(time + millis, returnedAt, twinPresentSince, fleet, isCopy, isJudgedByTwin);
    }

    RuleEvaluationContext withTwinPresentSince(long since) {
        return new RuleEvaluationContext(time, returnedAt, since, fleet, isCopy, isJudgedByTwin);
    }

    /** For the answer that was once judged in that context. */
    RuleEvaluationContext ofAnswerJudgedIn(RuleEvaluationContext earlier) {
        return new RuleEvaluationContext(
                time, returnedAt, twinPresentSince, fleet, earlier.isCopy, earlier.isJudgedByTwin);
    }

    RuleEvaluationContext ofCopiedFinal() {
        return new RuleEvaluationContext(time, returnedAt, twinPresentSince, fleet, true, isJudgedByTwin);
    }

    RuleEvaluationContext ofAnswerJudgedByTwin() {
        return new RuleEvaluationContext(time, returnedAt, twinPresentSince, fleet, isCopy, true);
    }

    /** Whether the other hub has had the time to page for all that was true before this one's return. */
    boolean hasTwinCaughtUp() {
        return twinPresentSince < returnedAt - TWIN_CATCH_UP_MILLIS;
    }

    /** A window that is not copied may have only just come from its site. A copy may be from a hub that is still catching up itself. */
    boolean twinMayNotHaveJudged() {
        return !isCopy || twinPresentSince > time - RuleProgress.HANDOVER_MILLIS;
    }

    /**
     * Whether the window ended in this hub's absence, the other hub has paged for its rows, and the next window may have resolved those pages by now.
     * A hub gets the windows that it has missed some seconds after its return.
     */
    boolean hasMissed(Span window, long slideMillis) {
        long nextEnd = window.end() + slideMillis;
        if (nextEnd <= returnedAt) {
            // The hub that makes a final answer judges it, whenever it started.
            return isJudgedByTwin || isCopy || twinPresentSince < window.end() || hasTwinCaughtUp();
        }
        // A hub that came back later still may have left this window to this one.
        boolean wasTwinThere =
                isJudgedByTwin || twinPresentSince < window.end() || (isCopy && twinPresentSince == Long.MAX_VALUE);
        return window.end() <= returnedAt && nextEnd <= time && wasTwinThere;
    }
}
