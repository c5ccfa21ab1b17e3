package skycube.hub.answers.revisions;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.sql.ListedGroups;

/**
 * An answer, with what it takes to tell whether it may follow another hub's.
 *
 * @param rowsExact whether every listed row is exact, in a query with LIMIT or HAVING
 * @param staleSince from when on it may lack some reachable site's batches, by this hub's elapsed time
 */
public record AnswerVersion(
        Answer answer, AnswerProvenance revision, boolean rowsExact, long staleSince, AnswerFreshnessCheck freshness) {
    public static AnswerVersion ofFinal(Answer answer) {
        return new AnswerVersion(
                answer, AnswerProvenance.ofFinal(answer.window()), true, Now.LONG_AGO, AnswerFreshnessCheck.UNLIMITED);
    }

    /** What keeping it costs, beside the {@link #keys}. */
    public long memoryBytes() {
        return answer.rows().memoryBytes()
                - keys().map(NumberedKeySet::memoryBytes).orElse(0L);
    }

    /** Those of its rows. They are usually its window's. */
    public Optional<NumberedKeySet> keys() {
        return answer.rows().listing().map(ListedGroups::keys);
    }

    public AnswerVersion remembering(AnswerVersion earlier) {
        return new AnswerVersion(answer, revision.remembering(earlier.revision), rowsExact, staleSince, freshness);
    }

    public AnswerVersion withFreshness(AnswerFreshnessCheck other) {
        return new AnswerVersion(answer, revision, rowsExact, staleSince, other);
    }

    /** The same answer, with the sites that are overdue by then named as missing. */
    public AnswerVersion asOf(Now now) {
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

    public AnswerProvenance owedOf(AnswerProvenance after) {
        return revision.owedOf(after, answer.leftOut());
    }

    public boolean follows(@Nullable AnswerProvenance after) {
        return after == null
                || (answer.isFinal()
                        ? covers(after)
                        : revisionFor(after).follows(owedOf(after), isExactFor(after), rowsExact || answer.exact()));
    }

    /** As much of its revision as the reader of that one goes by. */
    public AnswerProvenance revisionFor(AnswerProvenance after) {
        return after.hidesSites() ? revision.ofSites(after.sites()::containsKey) : revision;
    }

    /** A reader who sees only some sites is not told that the whole answer is exact in spite of what they withhold. */
    private boolean isExactFor(AnswerProvenance after) {
        return after.hidesSites()
                ? answer.sites().stream()
                        .noneMatch(site -> after.sites().containsKey(site.site()) && site.withholdsGroups())
                : answer.exact();
    }

    /** The reply to a reader of this final answer who has seen that revision. */
    public AnswerReply asFinalAfter(@Nullable AnswerProvenance after) {
        return follows(after)
                ? new AnswerReply.Found(answer)
                : new AnswerReply.NotYet(
                        "that revision was made under another fleet, or from another history of a site's log."
                                + " The final answer falls short of it, and is given only without `after`");
    }

    /** Whether this final answer has all the records of that revision, or says why it does not. */
    private boolean covers(AnswerProvenance after) {
        Map<String, Answer.Coverage> sites =
                answer.sites().stream().collect(Collectors.toMap(Answer.Coverage::site, site -> site));
        return after.sites().entrySet().stream()
                .allMatch(seen -> sites.get(seen.getKey()) instanceof Answer.Coverage site
                        ? site.dataLoss() || site.through() >= seen.getValue().through()
                        : answer.leftOut().contains(seen.getKey()));
    }
}
