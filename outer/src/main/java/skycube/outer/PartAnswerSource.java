package skycube.outer;

import java.util.List;
import java.util.function.BooleanSupplier;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.MissingReason;
import skycube.sql.Plan;

/** Answers queries in the sites' dialect: a hub by asking the sites, and a site node from its own cube. */
public interface PartAnswerSource {
    /** Where a question without {@code to} ends: a multiple of 5 s. */
    long newestSealed();

    /** Whether the sites that it asks can total a {@link skycube.cube.Formula}. */
    default boolean takesFormulas() {
        return true;
    }

    /** A site that holds its seals back must not keep all questions in the past, so they end 15 s ago at the earliest. */
    static long endOfQuestion(long sealed, long time) {
        return Math.max(Span.sliceOf(Math.clamp(sealed, 0, time)), Span.sliceOf(time - 15_000 - 1) + Span.SLICE_MILLIS);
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
