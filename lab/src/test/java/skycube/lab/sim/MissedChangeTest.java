package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.SiteLocation;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Row;
import skycube.testing.KnownBug;
import skycube.wire.ClusterLayout;

/** West loses its disk, and then hears only the site s1, which was cut off while the fleet changed. */
@Execution(CONCURRENT)
class MissedChangeTest {
    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @BeforeEach
    void putQueries() {
        hubs.put(EAST, "s1", "SELECT count(*) AS n FROM requests WHERE site = 's1'");
        hubs.put(EAST, "regions", "SELECT region, count(*) AS n FROM requests GROUP BY region");
        hubs.runUntil(25);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itMakesNoFinalUntilItHasTheFleet(boolean hasBackup) {
        SimulatedHubStore disk = hasBackup ? hubs.machine(WEST).copyOfDisk() : new SimulatedHubStore();
        hubs.separate("s1", "east", "west");
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.runUntil(50);
        Answer first = hubs.answer(WEST, "s1", 30);
        assertThat(first.isFinal()).isTrue();

        restartBesideS1(disk);
        assertThat(hubs.answer(WEST, "s1", 30).isFinal()).isFalse();
        assertThat(hubs.machine(WEST).disk().isKnownCurrent()).isFalse();

        hubs.reconnect(WEST);
        Answer last = hubs.answer(WEST, "s1", 30);
        assertThat(last.isFinal()).isTrue();
        assertThat(last.sites()).isEqualTo(first.sites());
    }

    @ParameterizedTest(name = "they have backups: {0}")
    @ValueSource(booleans = {false, true})
    void twoHubsOnOtherDisksDoNotProveTheFleetToEachOther(boolean haveBackups) {
        List<SimulatedHubStore> disks = hubs.world().hubs().stream()
                .map(hub -> haveBackups ? hub.copyOfDisk() : new SimulatedHubStore())
                .toList();
        hubs.separate("s1", "east", "west");
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.machine(EAST).kill();
        hubs.machine(WEST).kill();
        for (int hub : List.of(EAST, WEST)) {
            hubs.separate(hubs.machine(hub).name(), "s0", "s2");
            hubs.machine(hub).replaceDisk(disks.get(hub));
            hubs.machine(hub).start();
        }
        hubs.join("s1", "east", "west");
        hubs.run(60);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(20);
        assertThat(hubs.answer(WEST, "s1", 50).isFinal()).isFalse();

        hubs.join("east", "s0", "s2");
        hubs.run(30);
        assertThat(hubs.answer(WEST, "s1", 50).isFinal()).isTrue();
        assertThat(hubs.answer(WEST, "s1", 50).writtenOff()).containsExactly("s1");
    }

    @Test
    void itPutsNoSiteInARegionUntilItHasHeardEverySite() {
        restartBesideS1(new SimulatedHubStore());
        assertThat(hubs.read(WEST, "regions", 50)).isInstanceOf(AnswerReply.NotYet.class);

        hubs.join("west", "s0", "s2");
        hubs.run(40);

        assertThat(hubs.answer(WEST, "regions", 50).isFinal()).isTrue();
    }

    @Test
    void anEditOfTheSitesWaitsUntilAQuorumCanVoteOnIt() {
        var idle = new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", at(9_000), Long.MAX_VALUE);
        hubs.world().addSite(idle, TopologyEdits.with(hubs.world().layout(), idle));
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(TopologyEdits.with(hubs.world().layout(), idle));
        hubs.machine(EAST).start();
        hubs.run(20);
        hubs.separate("east", "s0", "s1", "s2");
        hubs.separate("west", "s0", "s1", "s2");
        hubs.run(20);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(TopologyEdits.withUntil(hubs.machine(EAST).file(), "s1", at(600)));
        hubs.machine(EAST).start();
        hubs.run(30);
        assertThat(hubs.hub(WEST).fleet().version()).isEqualTo(2);

        hubs.join("west", "s0");
        hubs.run(20);
        assertThat(hubs.hub(WEST).fleet().version()).isEqualTo(2);

        hubs.join("west", "s1");
        hubs.run(20);
        assertThat(hubs.hub(WEST).fleet().version()).isEqualTo(3);
    }

    @Test
    void itMakesNoOtherFinalAfterAWriteOffThatNoSiteCouldVoteOn() {
        cutOffAllSites();
        hubs.runUntil(50);
        ChangeOutcome outcome = hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        assertThat(outcome).isInstanceOf(ChangeOutcome.Unsettled.class);

        assertFinalsAgreeAfterWestHasMissedTheChange("s1");
        assertThat(hubs.answer(EAST, "s1", 240).writtenOff()).isEmpty();
    }

    @Test
    void itMakesNoOtherFinalAfterANewRegionThatNoSiteCouldVoteOn() {
        changeRegionWithoutSites();

        assertFinalsAgreeAfterWestHasMissedTheChange("regions");
        assertThat(hubs.answer(EAST, "regions", 240).rows().page(0, 9).toString())
                .contains(
                        hubs.hub(EAST).fleet().site("s1").orElseThrow().place().region());
        assertThat(hubs.hub(EAST).fleet().regionChanges()).isEqualTo(1);
    }

    @Test
    void theOnlySitesNewRegionHoldsFromItsOwnTimeOnceThatSiteIsBack() {
        TwoHubs single = moveOnlySiteWhileItIsAway();

        single.join("west", "s0");
        single.run(30);

        assertIsFinalInNewRegion(single, EAST);
        assertIsFinalInNewRegion(single, WEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {EAST, WEST})
    void eitherHubAloneEndsThatVoteWithTheOldRegionAlsoAfterARestart(int hub) {
        TwoHubs single = moveOnlySiteWhileItIsAway();
        single.machine(EAST).kill();
        single.machine(WEST).kill();
        single.machine(hub).start();
        single.run(20);
        assertThat(single.status(hub).whyFinalsWait()).get().asString().contains("a change of the fleet", "[s0]");

        single.join("s0", "east", "west");
        single.run(40);

        Answer alone = single.answer(hub, "old", 60);
        assertThat(alone.isFinal()).isTrue();
        assertThat(alone.rows().page(0, 1).getFirst().values()).doesNotContain(new Row.Exact(0L));

        single.machine(1 - hub).start();
        single.run(40);

        assertThat(single.answer(1 - hub, "old", 60).rows().page(0, 1))
                .isEqualTo(alone.rows().page(0, 1));
        assertThat(single.hub(hub).fleet().regionChanges()).isEqualTo(1);
    }

    @Test
    void eachHubGoesOnAloneOnceAWriteOffIsAcknowledged() {
        hubs.stopSite(1);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));

        hubs.separate("east", "west");
        hubs.runUntil(70);

        assertThat(hubs.answer(EAST, "regions", 50).isFinal()).isTrue();
        assertThat(hubs.answer(WEST, "regions", 50).isFinal()).isTrue();
    }

    @Test
    void itMakesNoOtherFinalAfterEverySiteWasToBeWrittenOffUnheard() {
        cutOffAllSites();
        for (String site : List.of("s0", "s1", "s2")) {
            hubs.call(EAST, (hub, now) -> hub.writeOff(site, at(30), now));
        }
        hubs.runUntil(60);

        emptyWestBesideAllSites();
        hubs.join("east", "s0", "s1", "s2");
        hubs.run(60);

        assertThat(List.of(EAST, WEST)).allMatch(hub -> hubs.isFinal(hub, "s1", 30));
        assertThat(hubs.answer(WEST, "s1", 30).sites())
                .as("the hubs' finals")
                .isEqualTo(hubs.answer(EAST, "s1", 30).sites());
    }

    @ParameterizedTest(name = "{0} sites, and the other hub returns: {1}")
    @CsvSource({"4, true", "4, false", "7, true"})
    void fromFourSitesOnAQuorumIsEnoughAfterBothHubsHaveRebooted(int sites, boolean isEastBack) {
        TwoHubs large = rebootBothWithoutS0(new TwoHubs(TestHooks.UNTOUCHED, sites));
        if (!isEastBack) {
            large.machine(EAST).kill();
        }
        large.runUntil(120);

        assertThat(large.isFinal(WEST, "s1", 50)).isTrue();
        assertThat(large.read(WEST, "regions", 115)).isInstanceOf(AnswerReply.Found.class);
    }

    @Test
    void aQuorumIsNotEnoughWhileAHubOfTheLastReleaseCouldStillOverrideOne() {
        TwoHubs large = rebootBothWithoutS0(new TwoHubs(new UnconfirmedRelease(), 4));
        large.runUntil(120);

        assertThat(large.answer(WEST, "s1", 50).exact()).isTrue();
        assertThat(large.isFinal(WEST, "s1", 50)).isFalse();
    }

    @Test
    void aQuorumShowsAWriteOffToEmptiedHubsAlthoughOneOfItsVotersHasForgottenIt() {
        TwoHubs large = TwoHubs.countingAll(4);
        large.put(EAST, "s1", TwoHubs.COUNT + " WHERE site = 's1'");
        large.runUntil(25);
        SimulatedLog snapshot = large.world().sites().get(2).log().copy();
        large.separate("s1", "east", "west");
        large.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        List.of("s0", "s3").forEach(site -> large.separate(site, "east", "west"));
        List.of(EAST, WEST).forEach(hub -> large.restartOn(hub, new SimulatedHubStore()));
        large.restartSiteOn(2, snapshot);
        large.join("s1", "east", "west");
        large.runUntil(100);
        assertThat(large.hub(WEST).fleet().version()).isEqualTo(1);
        assertThat(large.status(WEST).knowsFleet()).isFalse();

        large.join("s3", "east", "west");
        large.run(30);

        assertThat(large.hub(WEST).fleet().voters()).doesNotContain("s1");
    }

    @Test
    @KnownBug(
            value = "one of three sites that has gone back to an old log would defeat a quorum",
            failsWith = "the mark")
    void anExactAndCompleteAnswerIsFinalAfterBothHubsHaveRebootedWhileAnotherSiteIsAway() {
        hubs.stopSite(0);
        for (int hub : List.of(EAST, WEST)) {
            hubs.restartOn(hub, hubs.machine(hub).copyOfDisk());
        }
        hubs.runUntil(120);

        Answer answer = hubs.answer(WEST, "s1", 50);
        assertThat(answer.exact()).isTrue();
        assertThat(answer.sites()).singleElement().matches(Answer.Coverage::complete);
        assertThat(answer.isFinal()).as("the mark").isTrue();
    }

    @Test
    @KnownBug(value = "only a quorum can say which new regions were accepted", failsWith = "the answer by region")
    void anAnswerByRegionIsGivenAfterThoseRebootsWhileMostSitesAreAway() {
        hubs.stopSite(0);
        hubs.stopSite(2);
        List.of(EAST, WEST).forEach(hubs::reboot);
        hubs.runUntil(120);

        assertThat(hubs.read(WEST, "s1", 115)).isInstanceOf(AnswerReply.Found.class);
        assertThat(hubs.read(WEST, "regions", 115)).as("the answer by region").isInstanceOf(AnswerReply.Found.class);
    }

    private static TwoHubs rebootBothWithoutS0(TwoHubs large) {
        large.put(EAST, "s1", "SELECT count(*) AS n FROM requests WHERE site = 's1'");
        large.put(EAST, "regions", "SELECT region, count(*) AS n FROM requests GROUP BY region");
        large.runUntil(25);
        large.stopSite(0);
        List.of(EAST, WEST).forEach(large::reboot);
        return large;
    }

    private static TwoHubs moveOnlySiteWhileItIsAway() {
        var single = new TwoHubs(TestHooks.UNTOUCHED, 1);
        single.put(EAST, "old", "SELECT count(*) FILTER (WHERE region = 'r0') AS n FROM requests");
        single.runUntil(25);
        single.separate("s0", "east", "west");
        single.machine(EAST).kill();
        single.machine(EAST)
                .setFile(TopologyEdits.withOtherRegion(single.machine(EAST).file(), "s0"));
        single.machine(EAST).start();
        single.runUntil(80);
        return single;
    }

    private static void assertIsFinalInNewRegion(TwoHubs single, int hub) {
        Answer answer = single.answer(hub, "old", 60);
        assertThat(answer.isFinal()).isTrue();
        assertThat(answer.rows().page(0, 1).getFirst().values()).containsExactly(new Row.Exact(0L));
        assertThat(single.answer(hub, "old", 20).rows().page(0, 1).getFirst().values())
                .doesNotContain(new Row.Exact(0L));
    }

    private void cutOffAllSites() {
        hubs.separate("east", "s0", "s1", "s2");
        hubs.separate("west", "s0", "s1", "s2");
    }

    private void changeRegionWithoutSites() {
        cutOffAllSites();
        hubs.machine(EAST).kill();
        hubs.machine(EAST)
                .setFile(TopologyEdits.withOtherRegion(hubs.machine(EAST).file(), "s1"));
        hubs.machine(EAST).start();
        hubs.runUntil(60);
        assertThat(hubs.hub(WEST).fleet().regionChanges()).isZero();
    }

    private void emptyWestBesideAllSites() {
        hubs.separate("west", "east");
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.join("west", "s0", "s1", "s2");
        hubs.runUntil(120);
    }

    /** Each hub hears the sites in turn, and only then do they meet. */
    private void assertFinalsAgreeAfterWestHasMissedTheChange(String query) {
        List<Answer> shownAtEast = hubs.follow(EAST, query, OptionalLong.of(at(30)));
        emptyWestBesideAllSites();
        List<Answer> atWest = IntStream.of(30, 55, 70, 100)
                .mapToObj(second -> hubs.answer(WEST, query, second))
                .toList();
        assertThat(atWest).allMatch(Answer::isFinal);
        hubs.separate("west", "s0", "s1", "s2");
        hubs.join("east", "s0", "s1", "s2");
        hubs.run(60);

        hubs.reconnect(WEST);
        hubs.runUntil(270);

        for (Answer first : atWest) {
            List<Answer> shown = shownAtEast.stream()
                    .filter(answer -> answer.window().equals(first.window()))
                    .toList();
            assertThat(shown.stream().filter(Answer::isFinal)).singleElement().satisfies(last -> {
                assertThat(last.sites()).isEqualTo(first.sites());
                assertThat(last.rows().page(0, 9)).isEqualTo(first.rows().page(0, 9));
            });
        }
        assertThat(hubs.answer(EAST, query, 240).isFinal()).isTrue();
    }

    private void restartBesideS1(SimulatedHubStore disk) {
        hubs.separate("west", "east", "s0", "s2");
        hubs.restartOn(WEST, disk);
        hubs.join("s1", "west");
        hubs.run(60);
    }
}
