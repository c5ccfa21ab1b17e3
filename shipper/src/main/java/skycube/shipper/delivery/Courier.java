package skycube.shipper.delivery;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.format.Json;
import skycube.shipper.refusal.Refusal;

/** Sends one batch, to node after node, until the site has judged it. It never gives up on trouble that can pass. */
public final class Courier {
    private static final Logger LOG = LoggerFactory.getLogger(Courier.class);
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long MAX_PAUSE_MILLIS = 4_000;
    /** What a site may ask for. A longer wait would be somebody's mistake. */
    private static final long MAX_ASKED_MILLIS = 60_000;

    public interface Destination {
        /** It may leave the request under way, and return its reply at a later call. */
        Reply post(Batch batch) throws InterruptedException;

        /** Sends them side by side, once each, and returns their replies in order. It returns none if it cannot do that. */
        default List<Reply> postTogether(List<Batch> requests) throws InterruptedException {
            return List.of();
        }

        /** Another node has judged the batch. Ends what is under way, and forgets how long that took. */
        default void abandon() {}
    }

    public interface Sleeper {
        void sleep(long millis) throws InterruptedException;
    }

    /** @param status 0 if there was no reply, and the body then says why */
    public record Reply(int status, String body, long retryAfterMillis) {
        public static Reply none(String why) {
            return new Reply(0, why, 0);
        }

        JsonNode json() {
            try {
                return Json.MAPPER.readTree(body);
            } catch (JsonProcessingException _) {
                return Json.object();
            }
        }

        String detail() {
            return status == 0 ? body : status + ": " + json().path("detail").asText("no detail");
        }

        /** A batch with no good line has one too. */
        boolean hasReceipt() {
            return (status == 200 || status == 400) && json().has("rejected_count");
        }

        boolean mayPass() {
            return status == 0 || status == 408 || status == 429 || status >= 500;
        }
    }

    /** A node turned the batch away, unread, because it belongs to this site and the batch does not. */
    public record OtherSite(String name, boolean wasFirstAttempt) {}

    /** The site has another batch with this number from this producer, or a later one. */
    static final class SequenceConflict extends Refusal {
        SequenceConflict() {
            super(
                    Refusal.By.SITE,
                    "the site has later batches from this shipper, so its --state is an old copy, or another shipper's."
                            + " Put the newest state back. Failing that, empty it and start with --from-end,"
                            + " which sends no line twice, but skips those that were not sent yet");
        }
    }

    private final List<Destination> nodes;
    private final Sleeper sleeper;
    private int node;
    private long rejectedLines;
    private long uncountedLines;

    /** It keeps to a node for as long as that one answers, beginning with the first. */
    public Courier(List<Destination> nodes, Sleeper sleeper) {
        this.nodes = nodes;
        this.sleeper = sleeper;
    }

    /**
     * Returns nothing once the batch's site has judged it.
     *
     * @throws Refusal if the site refuses for a reason that only an operator can mend
     */
    public Optional<OtherSite> deliver(Batch batch) throws InterruptedException {
        Reply reply = nodes.get(node).post(batch);
        int failures = 0;
        while (reply.mayPass()) {
            failures++;
            if (Integer.bitCount(failures) == 1) {
                LOG.warn(
                        "Batch {} has failed {} times, and will be sent again: {}",
                        batch.sequence(),
                        failures,
                        reply.detail());
            }
            sleeper.sleep(pauseAfter(reply, failures));
            node = (node + 1) % nodes.size();
            reply = nodes.get(node).post(batch);
        }
        nodes.stream().filter(other -> other != nodes.get(node)).forEach(Destination::abandon);
        if (reply.status() == 421 && reply.json().has("site")) {
            return Optional.of(new OtherSite(reply.json().path("site").asText(), failures == 0));
        }
        conclude(reply);
        return Optional.empty();
    }

    /** One try at the node that answered last, for requests that may be repeated in any order. */
    List<Reply> tryTogether(List<Batch> requests) throws InterruptedException {
        List<Reply> replies = nodes.get(node).postTogether(requests);
        if (replies.stream().anyMatch(reply -> reply.status() == 0)) {
            node = (node + 1) % nodes.size(); // That node may be paused, and has had its turn.
        }
        return replies;
    }

    /** One node's absence is no reason to keep the others waiting. Overload and a full disk are the whole site's. */
    private long pauseAfter(Reply reply, int failures) {
        int rounds = failures / nodes.size();
        long ours = Math.min(MAX_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(rounds, 16));
        boolean heed = reply.status() != 503 || rounds > 0;
        return Math.max(ours, heed ? Math.min(MAX_ASKED_MILLIS, reply.retryAfterMillis()) : 0);
    }

    private void conclude(Reply reply) {
        JsonNode receipt = reply.json();
        if (reply.status() == 409) {
            throw new SequenceConflict();
        }
        if (!reply.hasReceipt()) {
            throw new Refusal(Refusal.By.SITE, "the site refused a batch with " + reply.detail());
        }
        warnOfLinesNotCounted(receipt);
    }

    /** Each total is logged whenever it passes a power of two. */
    private void warnOfLinesNotCounted(JsonNode receipt) {
        long rejectedBefore = rejectedLines;
        rejectedLines += receipt.path("rejected_count").asLong();
        if (Long.highestOneBit(rejectedLines) > rejectedBefore) {
            String error = receipt.path("rejected").path(0).path("error").asText();
            LOG.warn("The site has rejected {} lines so far, lately for this: {}", rejectedLines, error);
        }
        long uncountedBefore = uncountedLines;
        uncountedLines += receipt.path("uncounted").asLong();
        if (Long.highestOneBit(uncountedLines) > uncountedBefore) {
            LOG.warn(
                    "The site has saved {} lines so far that no standing query counts, since they were booked before"
                            + " its `since` or after its `until`. If it is retired, ship to another site.",
                    uncountedLines);
        }
    }
}
