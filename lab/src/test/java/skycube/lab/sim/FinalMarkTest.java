package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.site.CatalogAndVoteLog;
import skycube.site.uplink.Uplink;
import skycube.testing.KnownBug;
import skycube.wire.QueryOptions;

/** While all nodes are in reach, an answer that is exact and complete is also final. */
final class FinalMarkTest implements TestHooks {
    /** The sites reply to claims only once this is complete. */
    private CompletableFuture<Void> votesGoOn = CompletableFuture.completedFuture(null);

    private final TwoHubs hubs = new TwoHubs(this);

    @ParameterizedTest(name = "on demand: {0}")
    @ValueSource(booleans = {false, true})
    void aFirstReaderWhoseWindowTheRepliesCompleteGetsItsFinalWithinTwoSeconds(boolean isOnDemand) {
        var request = new QueryRequest("q", COUNT, 60_000, 60_000, 5_000, false, OptionalLong.empty(), "test")
                .withOptions(new QueryOptions(isOnDemand, OptionalLong.empty()));
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.runUntil(123);

        Answer first = hubs.answer(EAST, "q", 60);

        assertThat(hubs.world().timeline().now()).isLessThanOrEqualTo(TwoHubs.at(125));
        assertThat(isExactAndComplete(first)).isTrue();
        assertThat(first.isFinal()).isTrue();
    }

    @Test
    @KnownBug(value = "the answer is shown without its mark once the claim has taken 1.7 s", failsWith = "unmarked")
    void aFollowerGetsNoUnmarkedAnswerWhileBusySitesTakeSomeSecondsToVote() {
        hubs.put(EAST, "q", COUNT);
        List<Answer> answers = hubs.follow(EAST, "q", OptionalLong.empty());
        hubs.runUntil(44);
        votesGoOn = new CompletableFuture<>();
        hubs.runWhile(() -> votesGoOn.getNumberOfDependents() == 0);
        hubs.world().timeline().runFor(2_500);
        votesGoOn.complete(null);
        hubs.run(2);

        assertThat(answers)
                .anyMatch(answer -> answer.isFinal() && answer.window().start() == TwoHubs.at(35));
        assertThat(answers).as("unmarked").noneMatch(answer -> isExactAndComplete(answer) && !answer.isFinal());
    }

    private static boolean isExactAndComplete(Answer answer) {
        return answer.exact()
                && answer.sites().stream().filter(Answer.Coverage::complete).count() == 3;
    }

    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        return Tampering.replace(
                parts,
                CatalogAndVoteLog.class,
                Tampering.around(
                        CatalogAndVoteLog.class,
                        parts.catalog(),
                        "vote",
                        (_, vote) -> ((CompletableFuture<?>) vote.get()).thenCombine(votesGoOn, (reply, _) -> reply)));
    }
}
