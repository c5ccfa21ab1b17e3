package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;

/** West is away from second 30 on, and the machines of s1 then reboot. */
@Execution(CONCURRENT)
class RebootWithoutHubTest {
    @ParameterizedTest(name = "{0} sites")
    @ValueSource(ints = {3, 4, 7})
    void finalsGoOnAndTheReturningHubHasTheSame(int sites) {
        TwoHubs hubs = withoutWest(sites);
        hubs.runUntil(60);
        reboot(hubs, logOf(hubs).copy().onCopiedFolders());
        hubs.runUntil(130);

        List<Answer> atEast = IntStream.of(55, 65, 110)
                .mapToObj(second -> hubs.answer(EAST, "all", second))
                .toList();
        assertThat(atEast).allMatch(Answer::isFinal);
        hubs.machine(WEST).start();
        hubs.runUntil(170);
        assertThat(IntStream.of(55, 65, 110)
                        .mapToObj(second -> hubs.answer(WEST, "all", second).sites()))
                .containsExactlyElementsOf(atEast.stream().map(Answer::sites).toList());
    }

    /** West has made finals that east has never heard of, from records that the snapshot lacks. */
    @ParameterizedTest(name = "{0} sites")
    @ValueSource(ints = {3, 4, 7})
    void noWitnessVouchesForASnapshotFromBeforeAFinal(int sites) {
        TwoHubs hubs = TwoHubs.countingAll(sites);
        hubs.runUntil(30);
        hubs.machine(EAST).kill();
        hubs.run(2);
        SimulatedLog snapshot = logOf(hubs).copy().onCopiedFolders();
        hubs.runUntil(70);
        assertThat(hubs.isFinal(WEST, "all", 50)).isTrue();
        hubs.machine(WEST).kill();
        reboot(hubs, snapshot);
        hubs.machine(EAST).start();
        hubs.runUntil(160);

        assertThat(hubs.read(EAST, "all", 50)).isInstanceOf(AnswerReply.NotYet.class);
        assertThat(hubs.isFinal(EAST, "all", 130)).isFalse();
    }

    @Test
    void foldersThatAreKnownCopiesWaitForTheOtherHub() {
        TwoHubs hubs = withoutWest(4);
        reboot(hubs, logOf(hubs).copy().onKnownCopies());
        hubs.runUntil(120);

        assertThat(hubs.isFinal(EAST, "all", 90)).isFalse();
    }

    @Test
    void witnessesThatHaveRebootedTooCannotVouch() {
        TwoHubs hubs = withoutWest(4);
        for (int site = 1; site < 4; site++) {
            hubs.stopSite(site);
        }
        for (int site = 1; site < 4; site++) {
            hubs.restartSiteOn(site, hubs.world().sites().get(site).log().copy().onCopiedFolders());
            hubs.world().sites().get(site).nodes().forEach(SimulatedNode::start);
        }
        hubs.runUntil(120);

        assertThat(hubs.status(EAST).sites().subList(1, 4))
                .allMatch(site -> site.finalsHeldAfter().isPresent());
        assertThat(hubs.isFinal(EAST, "all", 90)).isFalse();
    }

    private static TwoHubs withoutWest(int sites) {
        TwoHubs hubs = TwoHubs.countingAll(sites);
        hubs.runUntil(30);
        hubs.machine(WEST).kill();
        return hubs;
    }

    private static SimulatedLog logOf(TwoHubs hubs) {
        return hubs.world().sites().get(1).log();
    }

    private static void reboot(TwoHubs hubs, SimulatedLog log) {
        hubs.stopSite(1);
        hubs.run(10);
        hubs.restartSiteOn(1, log);
        hubs.world().sites().get(1).nodes().forEach(SimulatedNode::start);
    }
}
