package skycube.site.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Lengthens Ratis's election timeouts as {@link SlowVoteTimeoutPolicy} says. A follower's stay as they are, so a failed
 * leader is noticed as soon as ever. Ratis reads its settings only once, so this object replaces what it has read.
 */
record ElectionTimeouts(DivisionProperties usual, DivisionInfo node, SlowVoteTimeoutPolicy votes)
        implements DivisionProperties {
    /** A candidate waits for a random time up to this, so it is {@link SlowVoteTimeoutPolicy} that ends the wait. */
    private static final TimeDuration UNLIMITED = TimeDuration.ONE_DAY;

    /** Call it before the server starts. */
    static void install(RaftServer.Division division, SlowVoteTimeoutPolicy votes) {
        try {
            field(division, "divisionProperties")
                    .set(division, new ElectionTimeouts(division.properties(), division.getInfo(), votes));
            // The first election would otherwise have timeouts of its own.
            ((AtomicBoolean) field(division, "firstElectionSinceStartup").get(division)).set(false);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis keeps its timeouts in another way", e);
        }
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return usual.minRpcTimeout();
    }

    /** It also limits how long a leader goes on without a reply. */
    @Override
    public TimeDuration maxRpcTimeout() {
        if (node.isCandidate() && votes.isVoteAwaited()) {
            return UNLIMITED;
        }
        long extraMillis = node.isLeader() ? votes.leadersExtraMillis() : 0;
        return usual.maxRpcTimeout().add(extraMillis, MILLISECONDS);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return usual.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return usual.rpcSlownessTimeout();
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
