package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary;

/** One of two followers of a query throws in one of its callbacks. */
class FailingFollowerTest {
    private final TwoHubs hubs = TwoHubs.countingAll();
    private final List<FailureBoundary.Failure> reported = new ArrayList<>();

    private static final class Failing implements AnswerFollower {
        private final String callback;
        private final RuntimeException failure;
        private boolean hasBegun;
        private int failuresHeardOf;

        Failing(String callback, RuntimeException failure) {
            this.callback = callback;
            this.failure = failure;
        }

        private boolean failIn(String called) {
            if (hasBegun && called.equals(callback)) {
                throw failure;
            }
            return true;
        }

        @Override
        public void onAnswer(Answer answer) {
            failIn("onAnswer");
        }

        @Override
        public void onSettled(long before) {
            failIn("onSettled");
        }

        @Override
        public void onEnd() {
            failIn("onEnd");
        }

        @Override
        public void onFailure() {
            failuresHeardOf++;
        }

        @Override
        public boolean isOpen() {
            return failIn("isOpen");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"onAnswer", "onSettled", "isOpen", "onEnd"})
    void onlyItsOwnStreamEnds(String callback) {
        hubs.hub(EAST).failures().listen(reported::add);
        Failing failing = follow(new Failing(callback, new IllegalStateException("a bug")));
        List<Answer> others = hubs.follow(EAST, "all", OptionalLong.empty());

        hubs.run(30);
        hubs.call(EAST, (hub, now) -> hub.delete("all", OptionalLong.empty(), now));

        assertThat(others).filteredOn(Answer::isFinal).hasSizeGreaterThan(3);
        assertThat(failing.failuresHeardOf).isOne();
        assertThat(reported)
                .containsExactly(new FailureBoundary.Failure(FailureBoundary.Kind.STREAM, "all", failing.failure));
    }

    @Test
    void theSimulatorFailsOnWhatIsCaught() {
        follow(new Failing("onAnswer", new IllegalStateException("a bug")));

        assertThatThrownBy(() -> hubs.run(30)).hasRootCauseMessage("a bug");
    }

    @Test
    void aFailureOfTheDiskStillStopsTheHub() {
        hubs.hub(EAST).failures().listen(reported::add);
        follow(new Failing("onAnswer", new UncheckedIOException(new IOException("the disk"))));

        assertThatThrownBy(() -> hubs.run(30)).hasRootCauseMessage("the disk");
    }

    @Test
    void aFailedWriteStopsTheHubEvenIfAFutureSwallowsIt() {
        hubs.hub(EAST).failures().listen(reported::add);
        var _ = CompletableFuture.runAsync(
                () -> hubs.hub(EAST).failures().write(() -> {
                    throw new IllegalStateException("half written");
                }),
                Runnable::run);

        assertThatThrownBy(() -> hubs.run(1)).hasStackTraceContaining("half written");
    }

    private Failing follow(Failing follower) {
        follower.hasBegun = hubs.call(
                EAST,
                (hub, now) -> CompletableFuture.completedFuture(
                        hub.follow("all", OptionalLong.empty(), null, follower, now)));
        return follower;
    }
}
