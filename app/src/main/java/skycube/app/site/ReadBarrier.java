package skycube.app.site;

import java.time.Duration;
import java.util.OptionalLong;
import skycube.app.SystemClock;
import skycube.app.http.Problem;
import skycube.site.SiteLog;
import skycube.site.log.ReplicatedLog;

/**
 * Holds back an export or a question until this node has every batch with a receipt that its span can contain. A
 * follower applies a batch a moment after the receipt, and only after an election if the leader is lost in that moment.
 * No hub takes part.
 */
record ReadBarrier(ReplicatedLog log, AppliedPositionTracker appliedPosition) {
    /** An election begins after 1 to 2 s of silence, so this allows for several. */
    static final long LIMIT_MILLIS = 8_000;

    private static final Duration APPLY_POLL = Duration.ofMillis(2);
    private static final Duration ELECTION_POLL = Duration.ofMillis(50);

    /**
     * @param end of the span that is to be read
     * @throws Problem with 503 if the node cannot serve, or cannot prove in time that it is current
     */
    AppliedPositionTracker.Mark await(long end, long limitMillis) throws InterruptedException {
        long deadline = SystemClock.elapsed() + Math.min(limitMillis, LIMIT_MILLIS);
        OptionalLong wanted = OptionalLong.empty();
        while (true) {
            SiteLog.Health health = log.health();
            boolean serves = health.role() != SiteLog.Role.NOT_SERVING;
            if (serves && appliedPosition.mark().orElse(null) instanceof AppliedPositionTracker.Mark mark) {
                if (end <= mark.sealedBefore()) {
                    return mark;
                }
                wanted = wanted.isPresent() ? wanted : log.readIndex();
                if (wanted.isPresent() && mark.position() >= wanted.getAsLong()) {
                    return mark;
                }
            }
            if (SystemClock.elapsed() >= deadline || !log.hasCaughtUp()) {
                String reason = serves ? "this node cannot prove that it has every saved batch" : health.detail();
                throw new Problem(503, reason + "; try another node of the site");
            }
            Thread.sleep(wanted.isPresent() ? APPLY_POLL : ELECTION_POLL);
        }
    }
}
