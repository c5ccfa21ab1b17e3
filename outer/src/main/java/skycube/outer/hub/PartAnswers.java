package skycube.outer.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.outer.OuterSqlRunner;
import skycube.outer.UnansweredException;
import skycube.wire.QueryDefinition;

/** What a hub has for each part of a standing query, for one window. */
record PartAnswers(
        QueryDefinition query,
        List<AnswerReply> lookups,
        @Nullable DerivedRevision derivedRevision) {
    /** It is for the hub's thread, and asks for all parts in one turn. */
    static CompletableFuture<PartAnswers> read(
            Hub hub, QueryDefinition query, long start, @Nullable String after, Now now) {
        if (hub.historyOf(query).cleared().filter(gone -> gone.contains(start)).isPresent()) {
            return CompletableFuture.failedFuture(new UnansweredException(
                    UnansweredException.Reason.EXPIRED, "the windows of that time have expired"));
        }
        var parts = new ArrayList<CompletableFuture<AnswerReply>>();
        String fitted = fitted(hub, query, after);
        DerivedRevision derived;
        try {
            derived = query.isDerived() && fitted != null ? DerivedRevision.parse(fitted) : null;
            for (QueryDefinition part : query.parts()) {
                parts.add(hub.answerOfPart(part, start, revisionOf(parts.size(), query, fitted), now));
            }
        } catch (IllegalArgumentException e) {
            if (after == null) {
                throw e;
            }
            return CompletableFuture.failedFuture(
                    new UnansweredException(UnansweredException.Reason.INVALID, String.valueOf(e.getMessage())));
        }
        return HubThreadCaller.all(parts).thenApply(lookups -> new PartAnswers(query, lookups, derived));
    }

    /**
     * The revision of a whole answer lists those of its parts.
     *
     * @throws IllegalArgumentException if it is none of that query's
     */
    static @Nullable String revisionOf(int part, QueryDefinition query, @Nullable String whole) {
        if (whole == null) {
            return null;
        }
        List<String> revisions = List.of(whole.split(Pattern.quote(OuterSqlRunner.BETWEEN_REVISIONS), -1));
        if (revisions.size() != query.parts().size()) {
            throw new IllegalArgumentException("that is not the revision of an answer of this query");
        }
        return revisions.get(part);
    }

    /**
     * A reader of a query that has been replaced may bring the revision of another definition, which has another number of parts. This gives one for
     * each part of that definition.
     */
    static @Nullable String fitted(Hub hub, QueryDefinition query, @Nullable String whole) {
        if (whole == null || hub.historyOf(query).periods().size() < 2) {
            return whole;
        }
        if (query.isDerived() || DerivedRevision.isOne(whole)) {
            return query.isDerived() && DerivedRevision.isOne(whole)
                    ? whole
                    : null; // Records and answers share no positions.
        }
        String[] revisions = whole.split(Pattern.quote(OuterSqlRunner.BETWEEN_REVISIONS), -1);
        return IntStream.range(0, query.parts().size())
                .mapToObj(part -> revisions[Math.min(part, revisions.length - 1)])
                .collect(Collectors.joining(OuterSqlRunner.BETWEEN_REVISIONS));
    }

    /** @throws UnansweredException if a part has none */
    List<Answer> answers() {
        return lookups.stream().map(UnansweredException::require).toList();
    }
}
