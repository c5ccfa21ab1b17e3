package skycube.outer.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.MissingReason;
import skycube.outer.CombinedPartCoverage;
import skycube.outer.UnansweredException;
import skycube.sql.Plan;

/**
 * Has the sites answer a part again whose final is from before a write-off or a loss, if another part's is from after it. The new
 * answer is that of a one-time question, whose final the hubs store and agree on like any other. It is safe for any thread.
 */
final class OutdatedPartRenewer {
    /** A question goes on for this long without a reader, so that a large part gets done. */
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    /** Readers wait only for a question that is younger than this, so that one which takes long delays no other window. */
    private static final long PATIENCE_MILLIS = 3_000;

    private static final long POLL_MILLIS = 50;
    private static final int MAX_UNDER_WAY = 16;
    private static final int MAX_KEPT = 4_096;

    private record Key(long plan, Span window) {}

    /** @param askedAt by the hub's elapsed time */
    private record Question(CompletableFuture<AnswerReply> reply, long askedAt) {}

    private final Supplier<Schema> schema;
    private final HubThreadCaller hub;
    private final Cache<Key, Question> questions = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_KEPT)
            .expireAfterWrite(TIMEOUT)
            .build();

    OutdatedPartRenewer(Supplier<Schema> schema, HubThreadCaller hub) {
        this.schema = schema;
        this.hub = hub;
    }

    /**
     * Those parts with one history of each site, if they are all final and the sites have replied. Otherwise their histories still differ.
     *
     * @throws UnansweredException if a site no longer has the window
     */
    List<Answer> renew(List<Plan> plans, List<Answer> parts) throws InterruptedException {
        var coverage = new CombinedPartCoverage(parts);
        if (coverage.hasOneHistory() || !parts.stream().allMatch(Answer::isFinal)) {
            return parts;
        }
        Span window = parts.getFirst().window();
        var newPlans = new ArrayList<>(plans);
        var newParts = new ArrayList<>(parts);
        int[] outdated = IntStream.range(0, parts.size())
                .filter(part -> coverage.mayBeOutdated(parts.get(part)))
                .toArray();
        for (int part : outdated) {
            newPlans.set(part, coverage.renewed(plans.get(part), schema.get()));
            ask(newPlans.get(part), window);
        }
        for (int part : outdated) {
            Optional<Answer> renewed = finalOf(new Key(newPlans.get(part).fingerprint(), window));
            if (renewed.isEmpty()) {
                return parts;
            }
            newParts.set(part, renewed.get());
        }
        // The new parts may lack a site that was written off still later, which outdates the others.
        boolean hasNewWriteOff = !coverage.writtenOff().containsAll(new CombinedPartCoverage(newParts).writtenOff());
        return hasNewWriteOff ? renew(newPlans, newParts) : newParts;
    }

    private void ask(Plan plan, Span window) {
        var key = new Key(plan.fingerprint(), window);
        var _ = hub.ask((it, now) -> {
            boolean isAsked = questions.getIfPresent(key) == null && underWay() < MAX_UNDER_WAY;
            if (isAsked) {
                CompletableFuture<AnswerReply> reply = it.lookBack(plan.sql(), window, TIMEOUT.toMillis(), now);
                questions.put(key, new Question(reply, now.elapsed()));
            }
            return isAsked;
        });
    }

    private long underWay() {
        return questions.asMap().values().stream()
                .filter(question -> !question.reply().isDone())
                .count();
    }

    private Optional<Answer> finalOf(Key key) throws InterruptedException {
        Question question = questions.getIfPresent(key);
        if (question == null) {
            return Optional.empty();
        }
        while (!question.reply().isDone()) {
            if (hub.ask((_, now) -> now.since(question.askedAt())) >= PATIENCE_MILLIS) {
                return Optional.empty();
            }
            hub.pause(POLL_MILLIS);
        }
        AnswerReply reply = question.reply().join();
        if (reply instanceof AnswerReply.Found(Answer answer) && answer.isFinal()) {
            return Optional.of(answer);
        }
        if (reply instanceof AnswerReply.Expired
                || (reply instanceof AnswerReply.Found(Answer answer)
                        && answer.missingBecause().containsValue(MissingReason.EXPIRED))) {
            throw new UnansweredException(
                    UnansweredException.Reason.EXPIRED,
                    "a write-off or a loss of data came between the finals of this query's reads, and the sites no longer have the window to read it again");
        }
        questions.asMap().remove(key, question);
        return Optional.empty();
    }
}
