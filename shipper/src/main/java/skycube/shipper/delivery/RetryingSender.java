package skycube.shipper.delivery;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.Json;
import skycube.shipper.refusal.ShipperStopException;

/** Sends one request, to node after node, until the site has judged it. It never gives up on trouble that can pass. */
public final class RetryingSender {
    private static final Logger LOG = LoggerFactory.getLogger(RetryingSender.class);
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long MAX_PAUSE_MILLIS = 4_000;
    /** What a site may ask for. A longer wait would be somebody's mistake. */
    private static final long MAX_ASKED_MILLIS = 60_000;

    /** The leader may be out of this machine's reach, and each try to move there then costs a timeout. */
    private static final int REPLIES_BEFORE_MOVING = 3_000;

    public interface Destination {
        /** It may leave the request under way, and return its reply at a later call. */
        Reply post(Batch batch) throws InterruptedException;

        /** Sends them side by side, once each, and returns their replies in order. It returns none if it cannot do that. */
        default List<Reply> postTogether(List<Batch> requests) throws InterruptedException {
            return List.of();
        }

        /** Tries once. A site that knows no leases says 404. */
        default Reply changeLease(LeaseChange change) throws InterruptedException {
            return new Reply(404, "", 0);
        }

        /** Whether this node's last reply named that one as the site's leader. */
        default boolean isLedBy(Destination other) {
            return false;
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

        public JsonNode json() {
            try {
                return Json.MAPPER.readTree(body);
            } catch (JsonProcessingException _) {
                return Json.object();
            }
        }

        public String detail() {
            return status == 0 ? body : status + ": " + json().path("detail").asText("no detail");
        }

        /** A batch with no good line has one too. */
        boolean hasReceipt() {
            return (status == 200 || status == 400) && json().has("rejected_count");
        }

        public boolean mayPass() {
            return status == 0 || status == 408 || status == 429 || (status >= 500 && !isOutOfService());
        }

        boolean isOutOfService() {
            return status == 503 && json().has("out_of_service");
        }
    }

    /** The site has another batch with this number from this producer, or a later one. */
    public static final class SequenceConflict extends ShipperStopException {
        private final transient JsonNode reply;

        SequenceConflict(JsonNode reply) {
            super(
                    ShipperStopException.By.SITE,
                    "the site has later batches from this shipper, so its --state is an old copy, or another shipper's."
                            + " Put the newest state back. Failing that, empty it and start with --from-end,"
                            + " which sends no line twice, but skips those that were not sent yet");
            this.reply = reply;
        }

        public long newest() {
            return reply.path("newest_sequence").asLong();
        }

        /** Which of this body's lines would not have counted as part of the batch that the site has under its number, if the site says. */
        public Optional<BatchVerdict.Receipt> asPartOfSavedBatch() {
            return reply.has("rejected_count") ? Optional.of(new BatchVerdict.Receipt(reply, true)) : Optional.empty();
        }
    }

    private interface Request {
        Reply sendTo(Destination node) throws InterruptedException;
    }

    record Answer(Reply reply, int failures) {}

    private final List<Destination> nodes;
    private final Sleeper sleeper;
    private int node;
    private int repliesSinceFailure = REPLIES_BEFORE_MOVING;

    /** It keeps to a node for as long as that one answers, beginning with the first. It moves to the leader, if that is one of them. */
    public RetryingSender(List<Destination> nodes, Sleeper sleeper) {
        this.nodes = nodes;
        this.sleeper = sleeper;
    }

    /** @throws ShipperStopException if the site refuses for a reason that only an operator can mend */
    public BatchVerdict deliver(Batch batch) throws InterruptedException {
        Answer answer = postUntilAnswered(batch);
        Reply reply = answer.reply();
        if (reply.status() == 421 && reply.json().has("site")) {
            return new BatchVerdict.OtherSite(reply.json().path("site").asText(), answer.failures() == 0);
        }
        if (reply.isOutOfService()) {
            return new BatchVerdict.OutOfService(
                    reply.json().path("detail").asText(),
                    !reply.json().path("out_of_service").asText().equals("not_yet"));
        }
        if (reply.status() == 409) {
            throw new SequenceConflict(reply.json());
        }
        if (!reply.hasReceipt()) {
            throw new ShipperStopException(
                    ShipperStopException.By.SITE, "the site refused a batch with " + reply.detail());
        }
        moveToLeader();
        return new BatchVerdict.Receipt(reply.json(), reply.status() == 200);
    }

    /** Asks by an empty batch that is meant for no site. */
    public String siteName() throws InterruptedException {
        if (deliver(new Batch("skycube", 0, Batch.NO_SITE, new byte[0])) instanceof BatchVerdict.OtherSite other) {
            return other.name();
        }
        throw new ShipperStopException("--to names something that is no node of a site");
    }

    /** Asks by an empty batch with the oldest number. It is empty if the site has no batch of that producer. */
    public OptionalLong newestSequence(String producer, String site) throws InterruptedException {
        try {
            deliver(new Batch(producer, 0, site, new byte[0]));
            return OptionalLong.empty();
        } catch (SequenceConflict conflict) {
            return OptionalLong.of(conflict.newest());
        }
    }

    /** @param isInsistent whether to go on until a node answers, and not only until each has been tried */
    public Reply changeLease(LeaseChange change, boolean isInsistent) throws InterruptedException {
        return send(
                        "A request about the lease",
                        to -> to.changeLease(change),
                        isInsistent ? Integer.MAX_VALUE : nodes.size())
                .reply();
    }

    /** One try, after whose failure the next request goes to another node. */
    public Reply tryChangeLease(LeaseChange change) throws InterruptedException {
        return send("", to -> to.changeLease(change), 1).reply();
    }

    Answer postUntilAnswered(Batch batch) throws InterruptedException {
        Answer answer = send("Batch " + batch.sequence(), to -> to.post(batch), Integer.MAX_VALUE);
        nodes.stream().filter(other -> other != nodes.get(node)).forEach(Destination::abandon);
        return answer;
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

    private Answer send(String what, Request request, int mostTries) throws InterruptedException {
        for (int tries = 1; ; tries++) {
            Reply reply = request.sendTo(nodes.get(node));
            if (!reply.mayPass()) {
                repliesSinceFailure = Math.min(repliesSinceFailure + 1, REPLIES_BEFORE_MOVING);
                return new Answer(reply, tries - 1);
            }
            repliesSinceFailure = 0;
            node = (node + 1) % nodes.size();
            if (tries == mostTries) {
                return new Answer(reply, tries);
            }
            if (Integer.bitCount(tries) == 1) {
                LOG.warn("{} has failed {} times, and will be sent again: {}", what, tries, reply.detail());
            }
            sleeper.sleep(pauseAfter(reply, tries));
        }
    }

    /** That spares the site the forwarding of each batch. */
    private void moveToLeader() {
        if (repliesSinceFailure == REPLIES_BEFORE_MOVING) {
            nodes.stream()
                    .filter(nodes.get(node)::isLedBy)
                    .findFirst()
                    .ifPresent(leader -> node = nodes.indexOf(leader));
        }
    }
}
