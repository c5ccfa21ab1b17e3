package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.hub.model.DeletionResult.UNKNOWN;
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
import skycube.hub.model.DeletionResult;
import skycube.hub.model.RegistrationResult.Registered;
import skycube.hub.model.RegistrationResult.Unconfirmed;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.QueryDefinition;

/** A hub that was removed, or a site that is written off, brings back no change that the fleet has gone on without. */
@Execution(CONCURRENT)
class RemovedNodesEntriesTest {
    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @ParameterizedTest(name = "it restarts after it has heard of its removal: {0}")
    @ValueSource(booleans = {false, true})
    void aHubThatIsAddedAgainDropsTheQueryThatOnlyItAndAWrittenOffSiteHad(boolean restarts) {
        hubs.put(WEST, "kept", COUNT);
        hubs.run(5);
        hideWestWithS1();
        assertThat(hubs.put(WEST, "q", COUNT)).isInstanceOf(Unconfirmed.class);
        assertThat(hubs.hub(WEST).query("q")).isPresent();
        removeWestAndWriteOffS1();
        assertThat(delete(EAST, "q")).isEqualTo(UNKNOWN);
        if (restarts) {
            hubs.join("west", "s0");
            hubs.run(20);
            hubs.machine(WEST).kill();
            hubs.machine(WEST).start();
            hubs.cut(WEST, "s0");
        }

        addWestAgain();

        assertAllHave("kept");
    }

    @Test
    void aRemovedHubThatStillRunsTakesNoQuery() {
        hideWestWithS1();
        removeWestAndWriteOffS1();

        assertThat(hubs.put(WEST, "q", COUNT)).isInstanceOf(Unconfirmed.class);
        assertThat(delete(EAST, "q")).isEqualTo(UNKNOWN);
        addWestAgain();

        assertAllHave();
    }

    @Test
    void aHubThatIsAddedAgainDoesNotDeleteAQueryThatWasAcknowledgedSince() {
        hubs.put(EAST, "q", COUNT);
        hubs.interruptDeletion("q", "s0", "s1", "s2");
        hubs.askToRemoveOtherAt(WEST);
        hubs.run(40);
        assertThat(hubs.put(WEST, "q", COUNT)).isInstanceOf(Registered.class);

        restartWithBothHubs(WEST);
        hubs.reconnect(EAST);

        assertAllHave("q");
    }

    @Test
    void aWrittenOffSiteDoesNotBringBackAQueryThatWasCalledUnknown() {
        hubs.cut(WEST, "s0");
        hubs.cut(EAST, "west", "s1", "s2");
        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Unconfirmed.class);
        assertThat(hubs.world().sites().getFirst().catalog().live()).hasSize(1);
        loseEastsDiskAndWriteOffS0();
        assertThat(delete(WEST, "q")).isEqualTo(UNKNOWN);

        bringBackS0();

        assertAllHave();
        assertThat(hubs.status(WEST).unprovedCatalogs()).isEmpty();
    }

    @Test
    void aWrittenOffSiteDoesNotDeleteAQueryThatWasAcknowledgedSince() {
        hubs.put(EAST, "q", COUNT);
        hubs.run(5);
        hubs.cut(WEST, "s0");
        hubs.interruptDeletion("q", "s1", "s2");
        assertThat(hubs.world().sites().getFirst().catalog().live()).isEmpty();
        loseEastsDiskAndWriteOffS0();
        assertThat(hubs.put(WEST, "q", COUNT)).isInstanceOf(Registered.class);

        bringBackS0();

        assertAllHave("q");
    }

    @Test
    void aWrittenOffSiteDoesNotCountTowardsAQuorum() {
        hubs.call(WEST, (hub, now) -> hub.writeOff("s0", at(15), now));
        hubs.cut(EAST, "west", "s2");

        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Unconfirmed.class);
    }

    @Test
    void hubsThatHaveBothLostTheirDisksWaitForTheQueriesOfASiteThatIsNotWrittenOff() {
        hubs.put(EAST, "q", COUNT);
        hubs.call(WEST, (hub, now) -> hub.writeOff("s0", at(15), now));
        hubs.run(5);
        hubs.stopSite(1);
        hubs.stopSite(2);
        List.of(EAST, WEST).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));
        hubs.run(30);
        assertThat(delete(EAST, "q")).isEqualTo(DeletionResult.UNCONFIRMED);

        hubs.world().sites().subList(1, 3).forEach(site -> site.nodes().forEach(SimulatedNode::start));
        hubs.run(30);

        assertAllHave("q");
    }

    private void hideWestWithS1() {
        hubs.cut(WEST, "east", "s0", "s2");
        hubs.cut(EAST, "s1");
    }

    private void removeWestAndWriteOffS1() {
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(15), now));
    }

    private void addWestAgain() {
        restartWithBothHubs(EAST);
        hubs.join("east", "s1");
        hubs.reconnect(WEST);
    }

    private void restartWithBothHubs(int hub) {
        hubs.machine(hub).kill();
        hubs.machine(hub).setFile(hubs.world().layout());
        hubs.machine(hub).start();
        hubs.run(20);
    }

    private void loseEastsDiskAndWriteOffS0() {
        hubs.cut(EAST, "s0");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.join("east", "west", "s1", "s2");
        hubs.run(30);
        hubs.call(WEST, (hub, now) -> hub.writeOff("s0", at(15), now));
        hubs.run(5);
    }

    private void bringBackS0() {
        hubs.join("s0", "east", "west");
        hubs.run(30);
    }

    private DeletionResult delete(int at, String name) {
        return hubs.call(at, (hub, now) -> hub.delete(name, OptionalLong.empty(), now));
    }

    private void assertAllHave(String... names) {
        assertThat(List.of(EAST, WEST))
                .allSatisfy(
                        hub -> assertThat(hubs.hub(hub).definitions().keySet()).containsExactly(names));
        assertThat(hubs.world().sites())
                .allSatisfy(site -> assertThat(site.catalog().live())
                        .map(QueryDefinition::name)
                        .containsExactly(names));
    }
}
