package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHubStore;

/** A new query shares the stored finals of a deleted one with the same plan, unless they can differ from those that it has shown. */
@Execution(CONCURRENT)
class InheritedFinalsTest {
    private TwoHubs hubs = TwoHubs.countingAll();

    @ParameterizedTest(name = "the old disk has the deletion: {0}")
    @ValueSource(booleans = {false, true})
    void anOldDiskDoesNotReplaceAFinalThatWasMadeAnewAfterAWriteOff(boolean hasDeletion) {
        hubs.runUntil(50);
        SimulatedHubStore beforeDeletion = hubs.machine(WEST).copyOfDisk();
        deleteTheQuery();
        SimulatedHubStore old = hasDeletion ? hubs.machine(WEST).copyOfDisk() : beforeDeletion;
        emptyBothHubsInTurn();
        writeOffS2();
        addTheQueryAgain();
        Answer shown = hubs.answer(WEST, "again", 25);
        assertThat(shown.isFinal()).isTrue();
        assertThat(shown.writtenOff()).containsExactly("s2");

        hubs.restartOn(WEST, old);
        hubs.run(30);

        assertThat(hubs.answer(WEST, "again", 25).sites()).isEqualTo(shown.sites());
        assertThat(hubs.isFinal(WEST, "again", 25)).isTrue();
    }

    @Test
    void anOldDiskReplacesNoFinalThoughItHearsOfTheQueryFromASiteThatMissedTheWriteOff() {
        hubs = TwoHubs.countingAll(6);
        hubs.runUntil(50);
        SimulatedHubStore old = hubs.machine(WEST).copyOfDisk();
        deleteTheQuery();
        emptyBothHubsInTurn();
        hubs.separate("s2", "east", "west");
        addTheQueryAgain();
        hubs.separate("s1", "east", "west");
        hubs.run(15);
        writeOffS2();
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(100), now));
        hubs.run(20);
        Answer shown = hubs.answer(WEST, "again", 25);
        assertThat(shown.isFinal()).isTrue();
        assertThat(shown.writtenOff()).containsExactly("s2");

        hubs.cut(WEST, "east", "s0", "s3", "s4", "s5");
        hubs.restartOn(WEST, old);
        hubs.join("s1", "west");
        hubs.run(20);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(20);
        List<Answer> stream = hubs.follow(WEST, "again", OptionalLong.of(at(25)));
        assertThat(hubs.read(WEST, "again", 25)).isInstanceOf(AnswerReply.NotYet.class);
        hubs.reconnect(WEST);
        hubs.run(30);

        assertThat(stream)
                .noneMatch(answer -> answer.isFinal() && answer.sites().size() == 6);
        assertThat(hubs.answer(WEST, "again", 25).sites()).isEqualTo(shown.sites());
        assertThat(hubs.isFinal(WEST, "again", 25)).isTrue();
    }

    @Test
    void aHubThatRebootedKeepsTheOnlyCopyOfAnInheritedFinal() {
        hubs.runUntil(50);
        hubs.machine(WEST).kill();
        deleteTheQuery();
        addTheQueryAgain();
        hubs.machine(EAST).kill();
        hubs.separate("s2", "west");
        hubs.machine(WEST).reboot();
        hubs.machine(WEST).start();
        hubs.run(20);
        List<Answer> stream = hubs.follow(WEST, "again", OptionalLong.of(at(25)));
        hubs.run(5);

        hubs.join("s2", "west");
        hubs.run(20);

        assertThat(stream)
                .anyMatch(answer -> answer.isFinal() && answer.window().start() == at(25));
    }

    @Test
    void aHubThatRebootedWhileTheQueryWasAddedEndsWithTheFinalThatTheOtherHasInherited() {
        hubs.runUntil(50);
        deleteTheQuery();
        writeOffS2();
        hubs.machine(WEST).kill();
        addTheQueryAgain();

        hubs.machine(WEST).reboot();
        hubs.machine(WEST).start();
        hubs.run(30);

        assertThat(hubs.answer(WEST, "again", 25).sites())
                .hasSize(3)
                .isEqualTo(hubs.answer(EAST, "again", 25).sites());
    }

    private void emptyBothHubsInTurn() {
        for (int hub : List.of(EAST, WEST)) {
            hubs.restartOn(hub, new SimulatedHubStore());
            hubs.run(20);
        }
    }

    private void deleteTheQuery() {
        hubs.call(EAST, (hub, now) -> hub.delete("all", OptionalLong.empty(), now));
        hubs.run(5);
    }

    private void writeOffS2() {
        hubs.stopSite(2);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(25), now));
    }

    private void addTheQueryAgain() {
        var request = new QueryRequest("again", COUNT, 5_000, 5_000, 5_000, false, OptionalLong.of(at(25)), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.run(30);
    }
}
