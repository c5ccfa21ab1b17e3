package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.LostMessages.hasEntries;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.RegistrationResult.Registered;
import skycube.hub.model.RegistrationResult.Unconfirmed;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.CatalogMessage;
import skycube.wire.Fleet;
import skycube.wire.VoteRequest;

/** A change of the catalog is acknowledged once a quorum of the sites has it, and a change of the fleet then cannot miss it. */
@Execution(CONCURRENT)
class CatalogQuorumTest {
    @ParameterizedTest(name = "{0} sites, of which {1} are stopped; the other hub runs: {2}; acknowledged: {3}")
    @CsvSource({
        "1, 0, false, true",
        "1, 1, true, false",
        "2, 0, false, true",
        "2, 1, true, true",
        "2, 1, false, false",
        "2, 2, true, false",
        "3, 1, false, true",
        "3, 2, true, false",
        "5, 1, false, true",
        "5, 2, true, false"
    })
    @Slow
    void aChangeTakesAQuorum(int sites, int stopped, boolean doesWestRun, boolean isAcknowledged) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, sites);
        hubs.put(EAST, "old", COUNT);
        IntStream.range(0, stopped).forEach(hubs::stopSite);
        if (!doesWestRun) {
            hubs.machine(WEST).kill();
        }
        hubs.run(20);

        assertThat(hubs.put(EAST, "new", COUNT) instanceof Registered).isEqualTo(isAcknowledged);
        assertThat(delete(hubs, EAST, "old"))
                .isEqualTo(isAcknowledged ? DeletionResult.DELETED : DeletionResult.UNCONFIRMED);
        assertThat(hubs.hub(EAST).definitions()).containsOnlyKeys(isAcknowledged ? "new" : "old");
    }

    @ParameterizedTest(name = "{0} sites")
    @ValueSource(ints = {1, 3})
    @Slow
    void aHubThatHearsNoSiteReachesThemThroughTheOtherHub(int sites) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, sites);
        hubs.cut(EAST, "s0", "s1", "s2");
        hubs.run(30);

        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Registered.class);
        assertThat(hubs.world().sites())
                .filteredOn(site -> !site.catalog().live().isEmpty())
                .hasSizeGreaterThan(sites / 2);
        assertThat(delete(hubs, EAST, "q")).isEqualTo(DeletionResult.DELETED);
    }

    @Test
    void aSiteThatOnlyTheOtherHubReachesCountsOnlyOnceItHasStoredTheChange() {
        var losses = new LostMessages();
        var hubs = new TwoHubs(losses, 1);
        hubs.cut(EAST, "s0");
        hubs.run(30);
        losses.lose((from, message) -> from.equals("west") && hasEntries(message));

        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Unconfirmed.class);
    }

    @Test
    void aHubAndOneSiteOfThreeAcknowledgeNothing() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.cut(EAST, "west", "s0", "s2");
        hubs.cut(WEST, "s1");
        hubs.run(10);

        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Unconfirmed.class);
    }

    @ParameterizedTest(name = "{0} hubs lose their disks")
    @ValueSource(ints = {1, 2})
    @Slow
    void aNewQueryOutlastsTheHubsDisksAndTheWriteOffOfASiteThatHadIt(int lostDisks) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.cut(EAST, "west", "s2");
        hubs.cut(WEST, "s0", "s1");
        hubs.run(10);
        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Registered.class);

        hubs.stopSite(1);
        IntStream.range(0, lostDisks).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));
        hubs.reconnect(EAST);
        hubs.reconnect(WEST);

        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(hubs.hub(EAST).query("q")).isPresent();
    }

    @Test
    void noChangeIsAcknowledgedWhileTheSitesVoteOnTheFleet() {
        var motions = new LostMotions();
        var hubs = new TwoHubs(motions);
        motions.lose(VoteRequest.Accept.class);
        var _ = hubs.hub(WEST)
                .writeOff("s1", at(15), hubs.machine(WEST).machine().now());
        hubs.run(5);

        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Unconfirmed.class);
        motions.loseNone();
        hubs.run(10);
        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Registered.class);
    }

    @Test
    void aWriteOffWaitsUntilTheSitesThatDecideItHaveTheHubsQueries() {
        var losses = new LostMessages();
        var hubs = new TwoHubs(losses, 2);
        hubs.separate("s0", "east", "west");
        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Registered.class);
        hubs.run(20);
        hubs.stopSite(1);
        losses.lose((from, message) -> !from.startsWith("s") && hasEntries(message));
        hubs.join("s0", "east", "west");
        hubs.run(20);

        writeOff(hubs, "s1");
        assertThat(hubs.hub(EAST).fleet().voters()).contains("s1");
    }

    @Test
    void aWriteOffWaitsUntilTheHubHasTheQueriesOfTheSitesThatDecideIt() {
        var losses = new LostMessages();
        var hubs = new TwoHubs(losses, 2);
        hubs.stopSite(1);
        losses.lose((from, message) -> from.equals("s0") && message instanceof CatalogMessage.ChangesSent);

        writeOff(hubs, "s1");
        assertThat(hubs.hub(EAST).fleet().voters()).contains("s1");
        losses.lose((_, _) -> false);
        hubs.run(60);
        assertThat(hubs.hub(EAST).fleet().voters()).containsExactly("s0");
    }

    @Test
    @Slow
    void tenChangesASecondHoldUpNeitherAWriteOffNorFinalsNorEachOther() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 7);
        hubs.put(EAST, "all", COUNT);
        var replies = new ArrayList<CompletableFuture<RegistrationResult>>();
        hubs.world().timeline().every(100, () -> replies.add(register(hubs, replies.size() % 2, "q" + replies.size())));
        hubs.runUntil(30);
        hubs.stopSite(1);

        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(hubs.world().timeline().now()).isLessThan(at(40));
        hubs.runUntil(55);
        assertThat(hubs.isFinal(WEST, "all", 40)).isTrue();
        assertThat(replies.subList(0, replies.size() - 30)).allMatch(reply -> reply.getNow(null) instanceof Registered);
    }

    @Test
    void changesThatComeTogetherShareTheirClaims() {
        var claims = new AtomicInteger();
        var hubs = new TwoHubs(new TestHooks() {
            @Override
            public void onSend(String from, String to, byte[] message, long now) {
                LostMotions.requestIn(message)
                        .filter(VoteRequest.Claim.class::isInstance)
                        .ifPresent(_ -> claims.incrementAndGet());
            }
        });
        claims.set(0);

        var replies = IntStream.range(0, 200)
                .mapToObj(number -> register(hubs, EAST, "q" + number))
                .toList();
        hubs.run(2);

        assertThat(replies).allMatch(reply -> reply.getNow(null) instanceof Registered);
        assertThat(claims).hasValueBetween(2, 3);
    }

    @Test
    void aClientsQuotaIsCheckedWhenItsQueryIsAddedAndNotWhenItsRequestBeginsToWait() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.machine(WEST).kill();
        hubs.run(20);
        Runnable allowsOne = () -> assertThat(hubs.hub(EAST).definitions()).isEmpty();

        List.of("a", "b").forEach(name -> {
            var _ = hubs.hub(EAST)
                    .register(
                            request(name),
                            allowsOne,
                            _ -> false,
                            hubs.machine(EAST).machine().now());
        });
        hubs.run(5);

        assertThat(hubs.hub(EAST).definitions()).hasSize(1);
    }

    @Test
    void aOneTimeQuestionWaitsForNoQuorum() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.run(20);

        assertThat(hubs.hub(EAST)
                        .awaitCatalogChanges(3_000, hubs.machine(EAST).machine().now()))
                .isCompletedWithValue(false);
        AnswerReply reply = hubs.call(EAST, (hub, now) -> hub.lookBack(COUNT, new Span(at(5), at(10)), 3_000, now));
        assertThat(((AnswerReply.Found) reply).answer().sites()).hasSize(1);
    }

    @Test
    @Slow
    void hubsThatHaveHeardNoSiteNeitherTakeAQueryNorCallOneUnknown() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.put(EAST, "old", COUNT);
        IntStream.range(0, 3).forEach(hubs::stopSite);
        List.of(EAST, WEST).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));
        hubs.run(20);

        assertThat(hubs.put(EAST, "new", COUNT)).isInstanceOf(Unconfirmed.class);
        assertThat(delete(hubs, EAST, "old")).isEqualTo(DeletionResult.UNCONFIRMED);
    }

    @Test
    void aQueryThatSuchHubsAcknowledgeOutlastsAnotherLossOfTheirDisks() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        IntStream.range(0, 3).forEach(hubs::stopSite);
        List.of(EAST, WEST).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));
        hubs.run(20);
        boolean isAcknowledged = hubs.put(EAST, "new", COUNT) instanceof Registered;

        List.of(EAST, WEST).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));
        hubs.world().sites().forEach(site -> site.nodes().forEach(SimulatedNode::start));
        hubs.run(30);

        assertThat(hubs.hub(EAST).query("new").isPresent())
                .as("the acknowledged query")
                .isEqualTo(isAcknowledged);
    }

    @Test
    @Slow
    void oneOfTwoSitesIsNotEnoughForHubsThatHaveBothLostTheirDisks() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2);
        hubs.separate("s1", "east", "west");
        assertThat(hubs.put(EAST, "q", COUNT)).isInstanceOf(Registered.class);
        hubs.stopSite(0);
        List.of(EAST, WEST).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));
        hubs.join("s1", "east", "west");
        hubs.run(40);

        assertThat(delete(hubs, EAST, "q")).isEqualTo(DeletionResult.UNCONFIRMED);
    }

    /** A hub of the last release acknowledges a query that only one site has. */
    @Test
    @Slow
    void untilAnUpgradeIsConfirmedAChangeAlsoTakesTheOtherHubOrEverySite() {
        var hubs = new TwoHubs(fleetOfFormat9());
        hubs.separate("s0", "east", "west");
        assertThat(hubs.put(EAST, "with-the-other-hub", COUNT)).isInstanceOf(Registered.class);
        hubs.machine(WEST).kill();
        assertThat(hubs.put(EAST, "with-neither", COUNT)).isInstanceOf(Unconfirmed.class);
        hubs.join("s0", "east", "west");
        hubs.run(20);
        assertThat(hubs.put(EAST, "with-every-site", COUNT)).isInstanceOf(Registered.class);
    }

    private static TestHooks fleetOfFormat9() {
        Set<String> started = new HashSet<>();
        return new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                if (started.add(parts.name())) {
                    Fleet file = parts.draft();
                    var out = new ByteWriter();
                    new Fleet(1, at(-60), file.schema(), file.hubs(), file.sites(), file.finalsMillis(), file.history())
                            .withFormat(9)
                            .write(out);
                    parts.store().write(List.of(new Store.Put(StoreTable.FLEET.prefix(), out.toArray())));
                }
                return parts;
            }
        };
    }

    private static QueryRequest request(String name) {
        return new QueryRequest(name, COUNT, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
    }

    private static CompletableFuture<RegistrationResult> register(TwoHubs hubs, int hub, String name) {
        return hubs.hub(hub).register(request(name), hubs.machine(hub).machine().now());
    }

    private static DeletionResult delete(TwoHubs hubs, int at, String name) {
        return hubs.call(at, (hub, now) -> hub.delete(name, OptionalLong.empty(), now));
    }

    private static ChangeOutcome writeOff(TwoHubs hubs, String site) {
        return hubs.call(EAST, (hub, now) -> hub.writeOff(site, at(20), now));
    }
}
