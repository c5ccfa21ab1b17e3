package skycube.site.log.raft;

import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import skycube.site.log.port.PeerSocket;

/**
 * Has a follower stand for election soon after its leader's connection has ended, as it does when that process stops. Ratis looks
 * for a silent leader only once in each timeout, and so may take 4 s to notice.
 *
 * <p>Only the time of the candidacy changes. It still comes after {@link RatisSettings#LEAST_ELECTION_MILLIS} of silence, and begins
 * with a pre-vote, so a leader that dials again keeps its lead. Safe for any thread.
 */
final class LeaderHangUpWatch {
    /** The other follower may have heard the leader a little later, and refuses a pre-vote until its own silence is long enough. */
    private static final long FIRST_TURN_MILLIS = RatisSettings.LEAST_ELECTION_MILLIS + 50;

    /** The two followers stand in turns of this length, so that they seldom split the vote. */
    private static final long TURN_MILLIS = 250;

    /** After these, Ratis's own timer goes on alone. */
    private static final int TRIES = 4;

    private final RaftServer.Division division;
    private final SlowVoteTimeoutPolicy votes;
    private final AtomicReference<@Nullable PeerSocket> leadersConnection = new AtomicReference<>();
    private volatile @Nullable PeerSocket endedConnection;

    LeaderHangUpWatch(RaftServer.Division division, SlowVoteTimeoutPolicy votes) {
        this.division = division;
        this.votes = votes;
    }

    void onLeaderHeard(PeerSocket connection) {
        leadersConnection.set(connection);
    }

    void onEnded(PeerSocket connection) {
        if (leadersConnection.get() == connection) {
            endedConnection = connection;
            Thread.ofPlatform().daemon().name("log-candidacy").start(() -> standUntilLed(connection));
        }
    }

    /** Whether the leader has just hung up, and none has been heard since. */
    boolean hasLeaderHungUp() {
        return leadersConnection.get() instanceof PeerSocket connection && connection == endedConnection;
    }

    private void standUntilLed(PeerSocket ended) {
        try {
            Thread.sleep(FIRST_TURN_MILLIS + TURN_MILLIS * turn());
            for (int tried = 0; tried < TRIES && leadersConnection.get() == ended && votes.mayStand(); tried++) {
                standIfFollowing();
                Thread.sleep(2 * TURN_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            leadersConnection.compareAndSet(ended, null);
        }
    }

    /** This node's place among the followers, in the order of their names. */
    private int turn() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        List<String> followers = division.getGroup().getPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(leader))
                .map(RaftPeerId::toString)
                .sorted()
                .toList();
        return Math.max(0, followers.indexOf(division.getId().toString()));
    }

    /** Takes the step that Ratis's timer takes, under the same lock. The public way to start an election would skip the pre-vote. */
    private void standIfFollowing() {
        try {
            Method changeToCandidate = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
            changeToCandidate.setAccessible(true);
            synchronized (division) {
                if (division.getInfo().isAlive() && division.getInfo().isFollower() && hasLeaderHungUp()) {
                    changeToCandidate.invoke(division, false);
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis starts an election in another way", e);
        }
    }
}
