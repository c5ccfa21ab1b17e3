package skycube.outer;

import java.util.List;
import java.util.function.BooleanSupplier;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.MissingReason;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;

/** Answers queries in the sites' dialect: a hub by asking the sites, and a site node from its own cube. */
public interface PartAnswerSource {
    /** Where a question without {@code to} ends: a multiple of 5 s. */
    long newestSealed();

    /** Whether the sites that it asks can total a {@link skycube.cube.Formula}. */
    default boolean takesFormulas() {
        return true;
    }

    /** A site that holds its seals back must not keep all questions in the past, so they end 15 s ago at the earliest, or earlier by as much as the lateness was raised. */
    static long endOfQuestion(long sealed, long time, long latenessMillis) {
        long earliest = time - 15_000 - Math.max(0, latenessMillis - ClusterLayout.Site.DEFAULT_LATENESS_MILLIS);
        return Math.max(Span.sliceOf(Math.clamp(sealed, 0, time)), Span.sliceOf(earliest - 1) + Span.SLICE_MILLIS);
    }

    /**
     * One answer for each plan, which cover the same position of each site if that can be had in time.
     *
     * @param isAbandoned once it holds, nobody waits any more
     */
    List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned)
            throws InterruptedException;

    /** Whether more time would not change it. */
    static boolean isSettled(Answer part) {
        return part.exact()
                && part.sites().stream().allMatch(Answer.Coverage::complete)
                && !part.missingBecause().containsValue(MissingReason.TIMEOUT);
    }
}
