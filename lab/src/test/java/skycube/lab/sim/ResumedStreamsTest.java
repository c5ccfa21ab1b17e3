package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.lab.sim.world.SimulatedHubStore;

/** A reader that follows anew from where the hub last called it settled misses no final answer. */
@Execution(CONCURRENT)
class ResumedStreamsTest {
    private final TwoHubs hubs = TwoHubs.countingAll();
    private final SortedSet<Long> finals = new TreeSet<>();
    private OptionalLong resumeFrom = OptionalLong.empty();

    @Test
    void theResumePointKeepsUpWithTheFinals() {
        read(EAST, 30_000);

        assertThat(resumeFrom).hasValue(finals.last() + 5_000);
    }

    @Test
    void aReaderThatChangesHubWithLongGapsGetsEveryFinal() {
        for (int round = 0; round < 6; round++) {
            read(round % 2, 100 + 3_000 * round);
            hubs.run(27);
        }
        read(EAST, 15_000);

        assertThatAllFinalsCameUpTo(220);
    }

    @Test
    void aReaderThatLeavesInTheMiddleOfAReplayGetsTheRestOfIt() {
        read(EAST, 10_000);
        hubs.runUntil(300);

        read(EAST, 60);
        assertThat(finals.last()).isLessThan(at(280));
        read(WEST, 2_000);

        assertThatAllFinalsCameUpTo(280);
    }

    @Test
    void anEmptiedHubDoesNotPassOverTheFinalsThatOnlyTheOtherHas() {
        read(EAST, 10_000);
        hubs.runUntil(100);
        hubs.separate("s2", "west");
        hubs.separate("east", "west");
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.awaitServing(WEST);

        read(WEST, 20_000);
        read(EAST, 2_000);

        assertThatAllFinalsCameUpTo(100);
    }

    private void assertThatAllFinalsCameUpTo(int second) {
        assertThat(finals)
                .containsAll(LongStream.iterate(at(20), start -> start <= at(second), start -> start + 5_000)
                        .boxed()
                        .toList());
    }

    private void read(int hub, long millis) {
        long end = hubs.world().timeline().now() + millis;
        var follower = new AnswerFollower() {
            @Override
            public void onSettled(long before) {
                resumeFrom = isOpen() ? OptionalLong.of(before) : resumeFrom;
            }

            @Override
            public void onAnswer(Answer answer) {
                if (answer.isFinal() && isOpen()) {
                    finals.add(answer.window().start());
                }
            }

            @Override
            public void onEnd() {}

            @Override
            public boolean isOpen() {
                return hubs.world().timeline().now() < end;
            }
        };
        hubs.hub(hub)
                .follow(
                        "all",
                        resumeFrom,
                        null,
                        follower,
                        hubs.machine(hub).machine().now());
        hubs.world().timeline().runFor(millis);
    }
}
