package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.answers.revisions.CompactProvenanceCodec;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.wire.VoteRequest;

/** What readers get while a write-off of s1 takes effect. Times are seconds into the simulation. */
@Execution(CONCURRENT)
class ReadsAfterAWriteOffTest {
    private final TwoHubs hubs = TwoHubs.countingAll();

    @Test
    void aHubThatHasNotHeardOfItDoesNotUndoItForAReaderWhoHas() {
        hubs.runUntil(40);
        hubs.stopSite(1);
        hubs.runUntil(70);
        writeOffUnknownToWest(40);
        hubs.run(20);
        Answer seen = hubs.answer(EAST, "all", 50);
        assertThat(seen.writtenOff()).containsExactly("s1");
        assertThat(seen.isFinal()).isFalse();
        assertThat(hubs.answer(WEST, "all", 50).missing()).containsExactly("s1");
        List<String> revisions = List.of(seen.revision(), CompactProvenanceCodec.of(seen.revision()));

        assertThat(revisions).map(this::readAtWestAfter).hasOnlyElementsOfType(AnswerReply.NotYet.class);

        hubs.join("west", "s0", "s2");
        hubs.run(15);
        assertThat(revisions)
                .map(after ->
                        ((AnswerReply.Found) readAtWestAfter(after)).answer().writtenOff())
                .containsOnly(List.of("s1"));
    }

    @Test
    void aWindowThatIsGivenUpIsGoneForReadersOfTheCacheToo() {
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.runUntil(80);
        hubs.follow(EAST, "all", OptionalLong.empty());
        hubs.run(2);

        writeOffUnknownToWest(20);
        hubs.run(2);
        assertThat(isCachedAtEast()).isTrue();

        hubs.join("west", "east", "s0", "s2");
        hubs.run(10);

        assertThat(hubs.read(EAST, "all", 30)).isInstanceOf(AnswerReply.Expired.class);
        assertThat(isCachedAtEast()).as("the open answer is still given").isFalse();
    }

    /** West hears nobody from just after its consent. */
    private void writeOffUnknownToWest(int from) {
        var isCut = new AtomicBoolean();
        hubs.world().network().addTap((_, _, bytes, _) -> {
            if (LostMotions.requestIn(bytes).orElse(null) instanceof VoteRequest.Accept && !isCut.getAndSet(true)) {
                List.of("east", "s0", "s2")
                        .forEach(node -> hubs.world().network().cut(node, "west"));
            }
        });
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(from), now));
    }

    private AnswerReply readAtWestAfter(String revision) {
        return hubs.call(WEST, (hub, now) -> hub.answer("all", at(50), revision, now));
    }

    private boolean isCachedAtEast() {
        return hubs.hub(EAST)
                .peek("all", at(30), hubs.machine(EAST).machine().now())
                .isPresent();
    }
}
