package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.sim.world.Seams;
import skycube.testing.KnownBug;
import skycube.wire.Layout;

/** East's topology leaves out west, which still runs. */
@Execution(CONCURRENT)
class HubRemovalTest {
    private final TwoHubs hubs = new TwoHubs(Seams.UNTOUCHED);

    @BeforeEach
    void letEastExit() {
        hubs.machine(EAST).onRefusal(_ -> {});
    }

    @ParameterizedTest(name = "the hubs' link is cut: {0}")
    @ValueSource(booleans = {false, true})
    void itIsNotRemovedWhenTheSitesGreetEastFirst(boolean isCut) {
        if (isCut) {
            hubs.separate("east", "west");
        }
        hubs.separate("west", "s0", "s1", "s2");
        hubs.run(10);

        hubs.askToRemoveOtherAt(EAST);
        hubs.run(2);
        hubs.join("west", "s0", "s1", "s2");
        hubs.run(30);

        assertThat(hubs.machine(WEST).fleet().orElseThrow().hubNames()).containsExactly("east", "west");
    }

    @Test
    void anEditWaitsForAHiddenSiteThatHasJustRetired() {
        edit(file -> Topologies.withUntil(file, "s1", at(40)));
        hubs.runUntil(60);
        hubs.separate("west", "east", "s0", "s2");
        hubs.separate("east", "s1");
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");

        edit(file -> Topologies.withUntil(file, "s2", at(600)));
        assertThat(hubs.status(EAST).warnings()).singleElement().asString().contains("waits for the sites [s1]");

        hubs.join("east", "s1");
        hubs.run(20);
        assertThat(hubs.hub(EAST).fleet().site("s2").orElseThrow().until()).isEqualTo(at(600));
    }

    @Test
    @KnownBug(value = "a hidden hub and site cannot be told from lost ones", failsWith = "the hubs' finals")
    void finalsAreTheSameIfAHiddenSiteIsWrittenOff() {
        hubs.put(EAST, "s1", "SELECT count(*) AS n FROM requests WHERE site = 's1'");
        hubs.runUntil(25);
        hubs.separate("west", "east", "s0", "s2");
        hubs.separate("east", "s1");
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);

        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(40), now));
        hubs.run(20);

        assertThat(hubs.answer(WEST, "s1", 50).sites())
                .as("the hubs' finals")
                .isEqualTo(hubs.answer(EAST, "s1", 50).sites());
    }

    private void edit(UnaryOperator<Layout> edit) {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(edit.apply(hubs.machine(EAST).file()));
        hubs.machine(EAST).start();
        hubs.run(20);
    }
}
