package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.site.log.TestKeys;
import skycube.testing.Slow;

/** Ratis's own timer is stopped here, so only the watch can make the follower stand. */
class LeaderHangUpWatchTest {
    private final ThreadGroup threads = new ThreadGroup("follower");

    @TempDir
    Path folder;

    @Test
    @Slow
    void aFollowerStandsOnceItsLeaderHasHungUpUnlessThatDialsAgain() throws Exception {
        try (LoneFollower node = startFollower()) {
            LoneFollower.Feed first = node.feed().send(0, 0);
            assertThat(first.confirmed()).isZero();
            stopRatisTimer();

            first.hangUp();
            node.await("the hang-up", node.raft::hasLeaderHungUp);
            node.await("a candidacy", () -> node.raft.leader().isEmpty());
            assertThat(node.raft.term())
                    .as("after a pre-vote that nobody grants")
                    .isEqualTo(1);

            assertThat(node.feed().send(1, 1).confirmed()).isOne();
            assertThat(node.raft.hasLeaderHungUp()).isFalse();
            assertThat(node.failures).isEmpty();
        }
    }

    private LoneFollower startFollower() throws Exception {
        TestKeys.make(folder.resolve("keys.p12"));
        var start = new FutureTask<>(() -> new LoneFollower(folder, TestKeys.load(folder.resolve("keys.p12"))));
        Thread.ofPlatform().group(threads).start(start);
        return start.get();
    }

    private void stopRatisTimer() throws InterruptedException {
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (threads.parentOf(thread.getThreadGroup()) && thread.getName().endsWith("FollowerState")) {
                thread.interrupt();
                thread.join();
            }
        }
    }
}
