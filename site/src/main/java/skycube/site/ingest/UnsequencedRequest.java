package skycube.site.ingest;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import skycube.cube.Digest;
import skycube.site.SiteLog.Attempt;
import skycube.site.SiteLog.EqualBodies;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteLog.Trouble;

/**
 * One request of a producer that sends no sequence numbers. It counts as a retry only if an equal body from the same source
 * is saved, and the request that brought that one is known to have ended without a 200. So each 200 stands for a saved batch
 * of its own. Close it once the reply has gone, or cannot go. One thread uses it.
 */
public final class UnsequencedRequest implements AutoCloseable {
    /** Equal bodies may keep arriving while it asks about earlier ones. After so many rounds it is saved, unless one of those has failed. */
    private static final int MAX_ROUNDS = 4;

    private static final long PUNCTUAL_MILLIS = 2_000;

    /** No wait for a seal would have saved an older record from being late. */
    private static final long MAX_LAG_MILLIS = 20_000;

    private static final Refusal ABANDONED = new Refusal(
            Trouble.UNAVAILABLE,
            "an equal body is saved, and the sender of this one has closed its side of the connection");

    private final UnsequencedRequestOutcomes attempts;
    private final String source;
    private final String mapping;
    private final BooleanSupplier hasHungUp;
    private long id;
    private boolean isAnswered;
    private boolean hasLaggingRecords;

    /**
     * @param source the producer's token and address
     * @param mapping what the URL says of how to read the lines
     * @param hasHungUp whether the producer has stopped waiting for the reply
     */
    public UnsequencedRequest(
            UnsequencedRequestOutcomes attempts, String source, String mapping, BooleanSupplier hasHungUp) {
        this.attempts = attempts;
        this.source = source;
        this.mapping = mapping;
        this.hasHungUp = hasHungUp;
    }

    /** Whether it has records that were some seconds old, as from a log that is buffered or stamps requests at their start. */
    public boolean hasLaggingRecords() {
        return hasLaggingRecords;
    }

    /** The producer may have got a 200. */
    public void onAnswered() {
        isAnswered = true;
    }

    @Override
    public void close() {
        if (id != 0) {
            attempts.end(id, !isAnswered);
        }
    }

    /** Blocks until the batch is saved, recognised as a retry, or refused. */
    Outcome save(
            Submission submission,
            long bodyHash,
            long clockMillis,
            Function<Submission, CompletableFuture<Outcome>> log) {
        hasLaggingRecords = Arrays.stream(
                        submission.batch().times(), 0, submission.batch().size())
                .map(time -> clockMillis - time)
                .anyMatch(lag -> lag > PUNCTUAL_MILLIS && lag < MAX_LAG_MILLIS);
        long syntax = Digest.of(submission.context().format() + " " + mapping);
        id = id == 0 ? attempts.begin(syntax) : id;
        var attempt = new Attempt(id, Digest.of(bodyHash + " " + source), 0, 0);
        for (int round = 1; ; round++) {
            Outcome outcome = log.apply(submission.withAttempt(attempt)).join();
            if (outcome instanceof Receipt) {
                attempts.beforeAnswering(id);
            }
            if (!(outcome instanceof EqualBodies(List<Long> earlier, long newestPosition))) {
                return outcome;
            }
            Optional<Long> failed = firstFailed(earlier, syntax);
            if (failed.isEmpty() && hasHungUp.getAsBoolean()) {
                // It has waited in a paused node, and the equal body is probably its own retry.
                return ABANDONED;
            }
            // If another try claims the failed one's receipt first, it asks about that try next, however often that
            // happens.
            long checked = failed.isPresent()
                    ? attempt.differsThrough()
                    : round < MAX_ROUNDS ? newestPosition : Long.MAX_VALUE;
            attempt = new Attempt(id, attempt.digest(), checked, failed.orElse(0L));
        }
    }

    private Optional<Long> firstFailed(List<Long> earlier, long syntax) {
        List<CompletableFuture<Boolean>> answers =
                earlier.stream().map(other -> attempts.hasFailed(other, syntax)).toList();
        return IntStream.range(0, earlier.size())
                .filter(i -> answers.get(i).join())
                .mapToObj(earlier::get)
                .findFirst();
    }
}
