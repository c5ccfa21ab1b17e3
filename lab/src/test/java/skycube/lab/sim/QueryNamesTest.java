package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.hub.model.DeletionResult.AMBIGUOUS;
import static skycube.hub.model.DeletionResult.DELETED;
import static skycube.hub.model.DeletionResult.UNCONFIRMED;
import static skycube.hub.model.DeletionResult.UNKNOWN;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.KnownBug;

/** A request that is repeated touches no query but the one that it was meant for. */
class QueryNamesTest {
    private static final String FIRST = "SELECT count(*) AS n FROM requests";
    private static final String SECOND = "SELECT max(bytes) AS n FROM requests";

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @Test
    void aDeletionByNameThatIsRepeatedAfterAThousandOthersSparesANewerQuery() {
        for (int number = 0; number <= 1_000; number++) {
            hubs.put(EAST, "q" + number, FIRST);
            assertThat(delete(EAST, "q" + number)).isEqualTo(DELETED);
        }
        hubs.run(70);
        assertThat(hubs.world().sites().getFirst().catalog().all())
                .noneMatch(entry -> entry.name().equals("q0"));
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(20);
        hubs.put(EAST, "q0", SECOND);
        hubs.put(EAST, "never-deleted", SECOND);

        assertThat(delete(EAST, "q0")).isEqualTo(AMBIGUOUS);
        assertThat(delete(WEST, "q0")).isEqualTo(AMBIGUOUS);
        assertThat(delete(WEST, "never-deleted")).isEqualTo(DELETED);
        assertThat(hubs.hub(EAST).query("q0")).isPresent();
    }

    @Test
    void theYoungerQueryDoesNotInheritTheNameOfTheOlder() {
        clash();
        hubs.reconnect(EAST);
        hubs.cutOff(EAST);

        assertThat(delete(EAST, "q")).isEqualTo(UNCONFIRMED);
        assertThat(delete(EAST, "q")).as("while no other machine has it").isEqualTo(UNCONFIRMED);
        hubs.reconnect(EAST);

        assertThat(delete(EAST, "q")).isEqualTo(UNKNOWN);
        assertThat(delete(WEST, "q")).isEqualTo(UNKNOWN);
        assertBothList("q~ " + SECOND);
    }

    @Test
    void repeatingTheDeletionOfTheYoungerQuerySparesTheOlder() {
        clash();
        assertThat(delete(WEST, "q")).isEqualTo(DELETED);
        hubs.reconnect(EAST);

        assertThat(delete(WEST, "q")).isEqualTo(AMBIGUOUS);
        assertBothList("q " + FIRST);
        assertThat(delete(WEST, "q", idAt(WEST))).isEqualTo(DELETED);
    }

    @Test
    void aDeletionByNameThatIsRepeatedSparesANewerQueryAtEitherHubAndAfterARestart() {
        hubs.put(EAST, "q", FIRST);
        assertThat(delete(EAST, "q")).isEqualTo(DELETED); // The client does not get this reply.
        hubs.put(EAST, "q", SECOND);

        assertThat(delete(EAST, "q")).isEqualTo(AMBIGUOUS);
        hubs.run(5);
        assertThat(delete(WEST, "q")).isEqualTo(AMBIGUOUS);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.awaitServing(EAST);
        assertThat(delete(EAST, "q")).isEqualTo(AMBIGUOUS);

        assertBothList("q " + SECOND);
        assertThat(delete(EAST, "q", idAt(EAST))).isEqualTo(DELETED);
    }

    @Test
    void aDeletionByNameThatIsRepeatedAfterAnHourSparesANewerQueryToo() {
        hubs.put(EAST, "q", FIRST);
        delete(EAST, "q");
        var hourly = new QueryRequest("q", SECOND, 3_600_000, 3_600_000, 10_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(hourly, now));

        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.run(3_620);

        assertThat(delete(EAST, "q")).isEqualTo(AMBIGUOUS);
        assertThat(delete(EAST, "q", idAt(EAST))).isEqualTo(DELETED);
    }

    @Test
    void aDeletionByNameThatIsRepeatedAtAHubThatIsApartSparesItsQuery() {
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
        hubs.put(WEST, "q", FIRST);
        hubs.put(EAST, "q", SECOND);

        assertThat(delete(WEST, "q")).isEqualTo(AMBIGUOUS);
        assertThat(delete(EAST, "q")).isEqualTo(AMBIGUOUS);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.reconnect(EAST);

        assertThat(delete(EAST, "q"))
                .as("now that the name is the older query's")
                .isEqualTo(AMBIGUOUS);
        assertBothList("q " + FIRST, "q~ " + SECOND);
    }

    @Test
    void aHubThatHasHeardOfTheYoungerQueryFromASiteDeletesTheOlderByName() {
        clash();
        hubs.join("east", "s0", "s1");
        hubs.run(20);

        assertThat(delete(EAST, "q")).isEqualTo(DELETED);

        hubs.reconnect(EAST);
        assertBothList("q~ " + SECOND);
    }

    @Test
    void bothQueriesCanBeDeletedByTheNamesThatAreListed() {
        clash();
        hubs.reconnect(EAST);

        assertThat(delete(WEST, hubs.hub(WEST).queries().getLast().name())).isEqualTo(DELETED);
        assertThat(delete(WEST, "q")).isEqualTo(DELETED);
        assertBothList();
    }

    @Test
    void aDeletionByIdSparesTheOtherHubsQueryOfThatName() {
        clash();
        long id = idAt(EAST);

        assertThat(delete(EAST, "q", id)).isEqualTo(UNCONFIRMED);
        assertThat(delete(WEST, "q", id)).isEqualTo(UNKNOWN);
        hubs.reconnect(EAST);

        assertThat(delete(WEST, "q", id)).isEqualTo(DELETED);
        assertBothList("q~ " + SECOND);
    }

    @Test
    void aQueryThatWasAddedAgainAtTheOtherHubKeepsItsNameAndSurvivesTheRepeat() {
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        hubs.cutOff(EAST);
        assertThat(delete(WEST, "q")).isEqualTo(DELETED);
        hubs.put(WEST, "q", SECOND);
        assertThat(delete(EAST, "q")).isEqualTo(UNCONFIRMED);
        hubs.reconnect(EAST);

        assertThat(delete(EAST, "q")).isEqualTo(AMBIGUOUS);
        assertBothList("q " + SECOND);
    }

    @Test
    void aHubOnAnOldDiskDoesNotAcknowledgeAQueryThatWasDeleted() {
        hubs.put(EAST, "q", FIRST);
        SimulatedHubStore old = hubs.machine(EAST).copyOfDisk();
        assertThat(delete(EAST, "q")).isEqualTo(DELETED);
        hubs.machine(EAST).kill();
        // The machine was rolled back with its hint, or the hub would not serve while it is cut off.
        old.markCurrent();
        hubs.machine(EAST).replaceDisk(old);
        hubs.cutOff(EAST);
        hubs.machine(EAST).start();
        hubs.run(10);

        var request = new QueryRequest("q", FIRST, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        var reply =
                hubs.hub(EAST).register(request, hubs.machine(EAST).machine().now());
        hubs.reconnect(EAST);

        assertThat(reply).isCompletedWithValue(new RegistrationResult.Unconfirmed());
        assertThat(hubs.put(EAST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
        assertBothList("q " + FIRST);
    }

    @Test
    void aQueryThatIsAddedAgainAtOnceAtTheOtherHubLivesOn() {
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        hubs.cut(EAST, "west");
        hubs.run(10);
        assertThat(delete(EAST, "q")).isEqualTo(DELETED);

        putUntilAcknowledged(WEST);
        hubs.reconnect(EAST);

        assertBothList("q " + FIRST);
    }

    @Test
    void aHubThatHearsNobodyWhoStoredADeletionDoesNotAcknowledgeThatQuery() {
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
        assertThat(delete(EAST, "q")).isEqualTo(UNCONFIRMED);

        assertThat(hubs.put(WEST, "q", FIRST)).isEqualTo(new RegistrationResult.Unconfirmed());
        hubs.reconnect(EAST);
        hubs.reconnect(WEST);

        putUntilAcknowledged(WEST);
        assertBothList("q " + FIRST);
    }

    @ParameterizedTest(name = "it is put at hub {0}")
    @ValueSource(ints = {EAST, WEST})
    void anAcknowledgedQueryOutlivesADeletionThatOnlyAnAbsentSiteRemembers(int hub) {
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
        assertThat(delete(EAST, "q")).isEqualTo(UNCONFIRMED);
        hubs.cut(EAST, "s0");
        hubs.join("east", "west", "s1", "s2");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(30);

        assertThat(hubs.put(hub, "q", FIRST)).isInstanceOf(RegistrationResult.Unconfirmed.class);
        hubs.join("s0", "east", "west");
        hubs.run(30);
        assertThat(hubs.put(hub, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);

        hubs.run(5);
        assertBothList("q " + FIRST);
    }

    @ParameterizedTest(name = "at hub {0}")
    @ValueSource(ints = {EAST, WEST})
    void aQueryThatOnlyAnAbsentSiteRemembersIsNotCalledUnknownByADeletion(int hub) {
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
        long id = ((RegistrationResult.Registered) hubs.put(EAST, "q", FIRST))
                .query()
                .definition()
                .id();
        hubs.cut(EAST, "s0");
        hubs.join("east", "west", "s1", "s2");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(30);

        assertThat(delete(hub, "q", id)).isEqualTo(DeletionResult.UNCONFIRMED);
        assertThat(delete(hub, "q")).isEqualTo(DeletionResult.UNCONFIRMED);
        hubs.join("s0", "east", "west");
        hubs.run(30);

        assertThat(delete(hub, "q", id)).isEqualTo(DeletionResult.DELETED);
        assertThat(delete(hub, "never")).isEqualTo(DeletionResult.UNKNOWN);
        assertBothList();
    }

    @Test
    void aWrittenOffSiteDoesNotBringBackAQueryThatWasCalledUnknown() {
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
        hubs.put(EAST, "q", FIRST);
        loseEastsDiskAndWriteOffS0();
        assertThat(delete(WEST, "q")).isEqualTo(UNKNOWN);

        hubs.join("s0", "east", "west");
        hubs.run(30);

        assertBothList();
        assertThat(hubs.status(WEST).unprovedCatalogs()).isEmpty();
    }

    @Test
    void aWrittenOffSiteDoesNotDeleteAQueryThatWasAcknowledgedSince() {
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
        assertThat(delete(EAST, "q")).isEqualTo(UNCONFIRMED);
        loseEastsDiskAndWriteOffS0();
        assertThat(hubs.put(WEST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);

        hubs.join("s0", "east", "west");
        hubs.run(30);

        assertBothList("q " + FIRST);
    }

    @Test
    void aRetiredSiteDoesNotBringBackAQueryThatWasCalledUnknown() {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(TopologyEdits.withUntil(hubs.machine(EAST).file(), "s0", TwoHubs.at(70)));
        hubs.machine(EAST).start();
        hubs.run(15);
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
        hubs.put(EAST, "q", FIRST);
        loseEastsDiskAndS0();
        assertThat(delete(WEST, "q"))
                .as("the reply before the site has handed over")
                .isEqualTo(UNCONFIRMED);

        hubs.join("s0", "east", "west");
        hubs.run(30);
        assertThat(hubs.hub(WEST).fleet().voters()).containsExactly("s1", "s2");
        assertThat(delete(WEST, "q")).isEqualTo(DELETED);
        hubs.run(30);

        assertThat(hubs.hub(WEST).queries()).as("the queries").isEmpty();
    }

    @Test
    void aHubThatIsAddedAgainBringsBackItsQueriesButNoneThatWasCalledUnknown() {
        hubs.cut(WEST, "east", "s0", "s2");
        hubs.cut(EAST, "s1");
        hubs.run(10);
        hubs.put(WEST, "q", FIRST);
        hubs.put(WEST, "other", SECOND);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", TwoHubs.at(15), now));
        assertThat(delete(EAST, "q")).isEqualTo(UNKNOWN);

        addWestAgain();
        hubs.reconnect(WEST);

        assertBothList("other " + SECOND);
    }

    @Test
    void norOneThatItTookAfterARemovalOfWhichItHadNotHeard() {
        hideAndRemoveWest();
        assertThat(hubs.put(WEST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
        hubs.run(20);
        assertThat(delete(EAST, "q")).isEqualTo(UNKNOWN);
        assertThat(delete(EAST, "later")).isEqualTo(UNKNOWN);
        hubs.put(WEST, "later", SECOND);

        addWestAgain();
        hubs.reconnect(WEST);

        assertBothList("later " + SECOND);
    }

    @Test
    @KnownBug(value = "only clocks can order the two requests", failsWith = "the queries after the 404")
    void norOneThatItTookJustBeforeThe404() {
        hideAndRemoveWest();
        assertThat(hubs.put(WEST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
        assertThat(delete(EAST, "q")).isEqualTo(UNKNOWN);

        addWestAgain();
        hubs.reconnect(WEST);

        assertThat(hubs.hub(EAST).queries()).as("the queries after the 404").isEmpty();
    }

    @Test
    void noQueryIsCalledUnknownUntilAHubThatWasAddedAgainIsHeard() {
        hideAndRemoveWest();
        hubs.put(WEST, "q", FIRST);
        addWestAgain();
        assertThat(delete(EAST, "q")).isEqualTo(UNCONFIRMED);

        hubs.reconnect(WEST);

        assertThat(delete(EAST, "q")).isEqualTo(DELETED);
        assertThat(delete(EAST, "never")).isEqualTo(UNKNOWN);
    }

    private void hideAndRemoveWest() {
        hubs.cut(WEST, "east", "s0", "s2");
        hubs.cut(EAST, "s1");
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", TwoHubs.at(15), now));
    }

    private void addWestAgain() {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(hubs.world().layout());
        hubs.machine(EAST).start();
        hubs.run(20);
    }

    @Test
    void aWrittenOffSiteIsNotAQuerysSecondMachine() {
        hubs.call(WEST, (hub, now) -> hub.writeOff("s0", TwoHubs.at(15), now));
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.run(20);

        assertThat(hubs.put(EAST, "q", FIRST)).isInstanceOf(RegistrationResult.Unconfirmed.class);
    }

    @Test
    void hubsThatHaveBothLostTheirDisksTakeTheQueriesOfAWrittenOffSite() {
        hubs.put(EAST, "q", FIRST);
        hubs.call(WEST, (hub, now) -> hub.writeOff("s0", TwoHubs.at(15), now));
        hubs.run(5);
        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(30);

        assertBothList("q " + FIRST);
    }

    private void loseEastsDiskAndS0() {
        hubs.cut(EAST, "s0");
        hubs.join("east", "west", "s1", "s2");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(30);
    }

    private void loseEastsDiskAndWriteOffS0() {
        loseEastsDiskAndS0();
        hubs.call(WEST, (hub, now) -> hub.writeOff("s0", TwoHubs.at(15), now));
        hubs.run(5);
    }

    @Test
    void aLostDiskHoldsUpNoQueryThatIsNewerAndNoneOnceEverySiteHasReplied() {
        hubs.put(EAST, "old", FIRST);
        hubs.separate("s0", "east", "west");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(20);
        hubs.put(EAST, "new", SECOND);
        assertThat(hubs.put(WEST, "new", SECOND)).isInstanceOf(RegistrationResult.Registered.class);

        hubs.join("s0", "east", "west");
        hubs.run(20);
        hubs.stopSite(0);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(20);

        assertThat(hubs.put(WEST, "old", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
    }

    @Test
    void aRepeatedPutNeedsEitherTheOtherHubOrAllSites() {
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        long id = idAt(WEST);

        hubs.cut(WEST, "s0");
        assertThat(hubs.put(WEST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
        hubs.reconnect(WEST);
        hubs.machine(EAST).kill();
        assertThat(hubs.put(WEST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);

        assertThat(idAt(WEST)).isEqualTo(id);
    }

    @Test
    void aHubAsksForNewsBeforeItSaysThatANameIsUnknownOrTaken() {
        hubs.cut(EAST, "west");
        hubs.run(10);

        hubs.put(EAST, "q", FIRST);
        assertThat(delete(WEST, "q")).isEqualTo(DELETED);
        hubs.run(5);
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        assertThat(delete(EAST, "q", idAt(EAST))).isEqualTo(DELETED);
        assertThat(hubs.put(WEST, "q", SECOND)).isInstanceOf(RegistrationResult.Registered.class);

        assertBothList("q " + SECOND);
    }

    /** The first try may only find out that the query has been deleted. */
    private void putUntilAcknowledged(int hub) {
        if (!(hubs.put(hub, "q", FIRST) instanceof RegistrationResult.Registered)) {
            assertThat(hubs.put(hub, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
        }
    }

    /** Leaves east cut off with the older query, and west with the younger. */
    private void clash() {
        hubs.cutOff(EAST);
        hubs.put(EAST, "q", FIRST);
        hubs.run(20);
        assertThat(hubs.put(WEST, "q", SECOND)).isInstanceOf(RegistrationResult.Registered.class);
    }

    private long idAt(int hub) {
        return hubs.hub(hub).query("q").orElseThrow().definition().id();
    }

    private DeletionResult delete(int hub, String name) {
        return hubs.call(hub, (it, now) -> it.delete(name, OptionalLong.empty(), now));
    }

    private DeletionResult delete(int hub, String name, long id) {
        return hubs.call(hub, (it, now) -> it.delete(name, OptionalLong.of(id), now));
    }

    private void assertBothList(String... namesAndTexts) {
        hubs.run(5);
        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.hub(hub).queries())
                    .map(query -> query.name().replace(query.definition().idText(), "") + " "
                            + query.definition().sql())
                    .containsExactly(namesAndTexts);
        }
    }
}
