package skycube.hub.alerts;

import java.util.Map;
import skycube.cube.Span;

/**
 * What the hub knows beside an answer, at the moment at which a rule judges it. All times are the cluster's.
 *
 * @param returnedAt when this hub last came back from being down or cut off
 * @param twinPresentSince since when the other hub has judged the rules; the greatest long if that is not known
 * @param heardAt by site, when it was last heard, if it has been
 */
record RuleEvaluationContext(long time, long returnedAt, long twinPresentSince, Map<String, Long> heardAt) {
    /** A hub that has been back for this long has paged for what it found, and has ended no page yet. */
    private static final long TWIN_CATCH_UP_MILLIS = 10_000;

    RuleEvaluationContext later(long millis) {
        return new RuleEvaluationContext(time + millis, returnedAt, twinPresentSince, heardAt);
    }

    RuleEvaluationContext withTwinPresentSince(long since) {
        return new RuleEvaluationContext(time, returnedAt, since, heardAt);
    }

    /** The hub that makes a final answer judges it, so it counts as having been there for that window, whenever it started. */
    RuleEvaluationContext ofCopiedFinal() {
        return withTwinPresentSince(Long.MIN_VALUE);
    }

    /**
     * Whether the other hub was there for the window or has caught up on it, and this one came back only after the next had ended.
     * The other has then paged for its rows, and may have resolved those pages since.
     */
    boolean hasMissed(Span window, long slideMillis) {
        return window.end() + slideMillis <= returnedAt
                && twinPresentSince < Math.max(window.end(), returnedAt - TWIN_CATCH_UP_MILLIS);
    }
}
