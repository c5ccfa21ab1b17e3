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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** A request that is repeated touches no query but the one that it was meant for. */
class QueryNamesTest {
    private static final String FIRST = "SELECT count(*) AS n FROM requests";
    private static final String SECOND = "SELECT max(bytes) AS n FROM requests";

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @Test
    void aDeletionByNameThatIsRepeatedAfterAThousandOthersSparesANewerQuery() {
        hubs.put(EAST, "q0", FIRST);
        assertThat(delete(EAST, "q0")).isEqualTo(DELETED);
        hubs.putAndDelete(
                IntStream.rangeClosed(1, 1_000).mapToObj(number -> "q" + number).toList());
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
    @Slow
    void theYoungerQueryDoesNotInheritTheNameOfTheOlder() {
        clash();
        hubs.reconnect(EAST);

        hubs.interruptDeletion("q", "s0", "s1", "s2");
        assertThat(delete(EAST, "q")).as("while no quorum has it").isEqualTo(UNCONFIRMED);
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
    @Slow
    void aDeletionByNameThatIsRepeatedAfterAnHourSparesANewerQueryToo() {
        hubs.put(EAST, "q", FIRST);
        delete(EAST, "q");
        var hourly = new QueryRequest("q", SECOND, 3_600_000, 3_600_000, 10_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(hourly, now));

        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.run(3_620);
        hubs.world().sites().get(1).nodes().forEach(SimulatedNode::start);
        hubs.run(10);

        assertThat(delete(EAST, "q")).isEqualTo(AMBIGUOUS);
        assertThat(delete(EAST, "q", idAt(EAST))).isEqualTo(DELETED);
    }

    @Test
    void aDeletionByNameThatIsRepeatedAtAHubThatIsApartSparesItsQuery() {
        hubs.cutOff(EAST);
        var older = new QueryRequest("q", FIRST, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        var _ = hubs.hub(WEST).register(older, hubs.machine(WEST).machine().now());
        hubs.run(1);
        hubs.put(EAST, "q", SECOND);

        assertThat(delete(EAST, "q")).isEqualTo(UNCONFIRMED);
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
        long deleted = idAt(EAST);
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

        assertThat(reply.getNow(null))
                .matches(result -> result instanceof RegistrationResult.Unconfirmed
                        || (result instanceof RegistrationResult.Registered registered && registered.isNew()));
        assertThat(hubs.put(EAST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
        assertThat(idAt(EAST)).isNotEqualTo(deleted);
        assertBothList("q " + FIRST);
    }

    @Test
    @Slow
    void aQueryThatIsAddedAgainAtOnceAtTheOtherHubLivesOn() {
        hubs.put(EAST, "q", FIRST);
        hubs.run(5);
        hubs.cut(EAST, "west");
        hubs.run(10);
        assertThat(delete(EAST, "q")).isEqualTo(DELETED);

        assertThat(hubs.put(WEST, "q", FIRST)).isInstanceOf(RegistrationResult.Registered.class);
        hubs.reconnect(EAST);

        assertBothList("q " + FIRST);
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
