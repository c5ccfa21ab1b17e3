package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Endpoint;
import skycube.wire.FrameMessage;
import skycube.wire.MessageCodec;

/** The cluster's only site dates every frame three years ahead. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SiteFarAheadTest {
    private static final long YEARS = Duration.ofDays(3 * 365).toMillis();

    private final Set<Span> shown = new HashSet<>();
    private long aheadMillis;
    private long finalStart;

    private final TwoHubs hubs = new TwoHubs(
            new TestHooks() {
                @Override
                public Endpoint endpoint(Endpoint real) {
                    return Tampering.around(Endpoint.class, real, "onMessage", (arguments, deliver) -> {
                        if (MessageCodec.decode((byte[]) arguments[1]) instanceof FrameMessage.EncodedFrame facts
                                && aheadMillis > 0) {
                            FrameMessage.Progress was = facts.progress();
                            var ahead = new FrameMessage.Progress(
                                    was.position(),
                                    0,
                                    was.sealedBefore() + aheadMillis,
                                    now().wall() + aheadMillis,
                                    250,
                                    0);
                            arguments[1] =
                                    MessageCodec.encode(Tampering.replace(facts, FrameMessage.Progress.class, ahead));
                        }
                        return deliver.get();
                    });
                }
            },
            1);

    @BeforeEach
    void makeAFinalAnswer() {
        hubs.put(EAST, "all", "SELECT count(*) AS n FROM requests");
        finalStart = Span.sliceOf(now().wall()) + 5_000;
        hubs.run(45);
    }

    @Test
    void fewWindowsAreOpenedAndNoFinalAnswerExpires() {
        follow();
        leapAhead();
        hubs.run(20);

        assertThat(shown).hasSizeBetween(200, 300);
        assertThat(hubs.<AnswerReply>call(EAST, (hub, now) -> hub.answer("all", finalStart, null, now)))
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
    }

    @Test
    void aHubThatStartedMeanwhileOpensThePresentWindowsOnceTheDateIsRight() {
        leapAhead();
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.run(40);
        aheadMillis = 0;
        hubs.run(10);
        follow();
        hubs.run(10);

        assertThat(shown).anyMatch(window -> window.contains(now().wall() - 5_000));
    }

    private void leapAhead() {
        aheadMillis = YEARS;
    }

    private void follow() {
        var follower = new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                shown.add(answer.window());
            }

            @Override
            public void onEnd() {}

            @Override
            public boolean isOpen() {
                return true;
            }
        };
        assertThat(hubs.hub(EAST).follow("all", OptionalLong.empty(), null, follower, now()))
                .isTrue();
    }

    private Now now() {
        return hubs.machine(EAST).machine().now();
    }
}
