package skycube.hub.answers;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Keys;
import skycube.cube.Now;
import skycube.hub.model.Answer;
import skycube.hub.model.Lookup;
import skycube.sql.Listing;

/**
 * An answer, with what it takes to tell whether it may follow another hub's.
 *
 * @param rowsExact whether every listed row is exact, in a query with LIMIT or HAVING
 * @param staleSince from when on it may lack some reachable site's batches, by this hub's elapsed time
 */
record AnswerVersion(Answer answer, Revision revision, boolean rowsExact, long staleSince, Freshness freshness) {
    static AnswerVersion ofFinal(Answer answer) {
        return new AnswerVersion(answer, Revision.ofFinal(answer.window()), true, Now.LONG_AGO, Freshness.UNLIMITED);
    }

    /** What keeping it costs, beside the {@link #keys}. */
    long memoryBytes() {
        return answer.rows().memoryBytes() - keys().map(Keys::memoryBytes).orElse(0L);
    }

    /** Those of its rows. They are usually its window's. */
    Optional<Keys> keys() {
        return answer.rows().listing().map(Listing::keys);
    }

    AnswerVersion remembering(AnswerVersion earlier) {
        return new AnswerVersion(answer, revision.remembering(earlier.revision), rowsExact, staleSince, freshness);
    }

    /** The same answer, with the sites that are overdue by then named as missing. */
    AnswerVersion asOf(Now now) {
        if (!freshness.hasEnded(now)) {
            return this;
        }
        List<String> overdue = freshness.overdueSites(now);
        List<String> missing = Stream.concat(answer.missing().stream(), overdue.stream())
                .sorted()
                .toList();
        return new AnswerVersion(
                answer.withMissing(missing), revision, rowsExact, staleSince, freshness.withoutOverdue(now));
    }

    Revision owedOf(Revision after) {
        return revision.owedOf(after, answer.writtenOff());
    }

    boolean follows(@Nullable Revision after) {
        return after == null
                || (answer.isFinal() ? covers(after) : revision.follows(owedOf(after), answer.exact(), rowsExact));
    }

    /** The reply to a reader of this final answer who has seen that revision. */
    Lookup asFinalAfter(@Nullable Revision after) {
        return follows(after)
                ? new Lookup.Found(answer)
                : new Lookup.NotYet(
                        "that revision was made under another fleet, or from another history of a site's log."
                                + " The final answer falls short of it, and is given only without `after`");
    }

    /** Whether this final answer has all the records of that revision, or says why it does not. */
    private boolean covers(Revision after) {
        Map<String, Answer.Coverage> sites =
                answer.sites().stream().collect(Collectors.toMap(Answer.Coverage::site, site -> site));
        return after.sites().entrySet().stream()
                .allMatch(seen -> sites.get(seen.getKey()) instanceof Answer.Coverage site
                        ? site.dataLoss() || site.through() >= seen.getValue().through()
                        : answer.writtenOff().contains(seen.getKey()));
    }
}
