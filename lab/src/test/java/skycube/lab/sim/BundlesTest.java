package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.world.VirtualTimeScheduler.EPOCH;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.lab.sim.Fault.Kind;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Where;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.KnownBug;
import skycube.testing.Slow;
import skycube.wire.Bundle;

/** The simulator's judges check every answer. These tests add what is particular to bundles. */
class BundlesTest {
    private static final TrafficSettings LOAD = new TrafficSettings(10, 40, 0.6, false, 45);
    private static final int MEMBERS = 10;

    @Test
    void theSitesReportOneViewForAFamilyAndItsBytesAreDividedAmongTheMembers() {
        runUntil(Scenario.calm(LOAD, family(0)), 88, simulation -> {
            for (SimulatedHub simulated : simulation.world().hubs()) {
                Hub hub = simulated.serving().orElseThrow();
                assertThat(hub.status(simulated.machine().now()).views()).isEqualTo(1);
                long each = hub.query("q1").orElseThrow().bytesPerMinute().values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
                assertThat(each).isPositive().isLessThan(hub.bytesPerMinute("simulator", Set.of()) / 5);
                assertThat(hub.explain(member(1).sql()).sharedWith()).containsExactly("q1");
            }
        });
    }

    /** The first member's domain has no records here. */
    @Test
    @KnownBug(
            value = "a member's cost tells its owner of the other members' traffic",
            failsWith = "the idle member's bytes")
    void aMemberWithoutRecordsCostsFarLessThanABusyOne() {
        runUntil(Scenario.calm(LOAD, family(0)), 88, simulation -> {
            Hub hub = simulation.world().hubs().getFirst().serving().orElseThrow();
            assertThat(hub.queryCosts().getFirst().linkBytes())
                    .as("the idle member's bytes")
                    .isLessThan(hub.queryCosts().get(1).linkBytes() / 2);
        });
    }

    @Test
    void aBundleIsReplacedOnceManyMembersHaveGoneAndDeletedWithTheLast() {
        runUntil(
                Scenario.calm(LOAD, family(4)),
                88,
                simulation -> assertThat(bundlesAtASite(simulation))
                        .extracting(
                                bundle -> bundle.hub() + " " + bundle.members().size())
                        .containsExactlyInAnyOrder("east 6", "west 6"));
        runUntil(
                Scenario.calm(LOAD, family(MEMBERS)),
                88,
                simulation -> assertThat(bundlesAtASite(simulation)).isEmpty());
    }

    @Test
    void aHubThatHasLostItsDiskMakesItsBundlesAnew() {
        Scenario scenario = Scenario.calm(LOAD, family(0)).with(Kind.WIPE_HUB, 0, 45, 3, 0);

        runUntil(
                scenario,
                88,
                simulation -> assertThat(bundlesAtASite(simulation))
                        .filteredOn(bundle -> bundle.hub().equals("east"))
                        .singleElement()
                        .matches(bundle -> bundle.from() > EPOCH + 48_000));
    }

    /** It may have shown windows from the first bundle again before it hears that it had deleted that. */
    @Test
    void aHubOnAnOldDiskKeepsTheBundleThatItHadThen() {
        Scenario scenario = Scenario.calm(LOAD, family(4)).with(Kind.ROLL_BACK_HUB, 0, 90, 2, 55_000);

        runUntil(
                scenario,
                100,
                simulation -> assertThat(bundlesAtASite(simulation))
                        .filteredOn(bundle -> bundle.hub().equals("east") && bundle.from() < EPOCH + 40_000)
                        .singleElement()
                        .matches(bundle -> bundle.members().size() == MEMBERS));
    }

    /** The first member is the victim, and so is a listing that fills the thin links. */
    @Test
    @Slow
    void aFloodOfOneMemberLeavesAllMembersExact() {
        QueryModel listing =
                QueryModel.by("domain", SelectedValue.HITS).where(member(0).where());
        Scenario scenario = Scenario.calm(
                        LOAD,
                        Stream.concat(Stream.of(family(0)), Stream.of(StandingQuery.of(listing, 10)))
                                .toArray(StandingQuery[]::new))
                .with(Kind.FLOOD, 0, 45, 15, 8_000)
                .with(Kind.SQUEEZE, 0, 40, 30, 0);
        var degraded = new ArrayList<String>();

        Outcome outcome = Simulation.run(scenario, TestHooks.UNTOUCHED, (query, answer, _) -> {
            if (isInexactAfterBundling(answer)) {
                degraded.add(query);
            }
        });

        assertThat(outcome.report()).isEmpty();
        assertThat(degraded).containsOnly("q" + MEMBERS);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    @Slow
    void familiesComeAndGoAmongRandomFaults(long seed) {
        var bundled = new ArrayList<Boolean>();

        Outcome outcome = Simulation.run(
                BundleScenarios.in(Scenario.of(seed)),
                TestHooks.UNTOUCHED,
                (_, answer, _) -> bundled.add(BundleScenarios.isFromBundle(answer)));

        assertThat(outcome.report()).isEmpty();
        assertThat(bundled).contains(true);
    }

    /** The other hub deleted its bundles meanwhile, and a window went back to what the member's own view had of it. */
    @Test
    @Slow
    void aHubThatIsRemovedAndAddedAgainKeepsItsBundles() {
        assertThat(Simulation.run(BundleScenarios.in(Scenario.operated(200_008)))
                        .report())
                .isEmpty();
    }

    private static boolean isInexactAfterBundling(Answer answer) {
        return !answer.exact() && answer.window().start() >= EPOCH + 40_000;
    }

    private static void runUntil(Scenario scenario, int second, Consumer<Simulation> check) {
        Outcome outcome = Simulation.runWith(
                scenario,
                simulation -> simulation.world().timeline().after(1_000L * second, () -> check.accept(simulation)));
        assertThat(outcome.report()).isEmpty();
    }

    private static List<Bundle> bundlesAtASite(Simulation simulation) {
        return simulation.world().sites().getFirst().catalog().live().stream()
                .flatMap(entry -> entry.bundle().stream())
                .toList();
    }

    /** @param leaving so many are deleted after 40 s */
    private static StandingQuery[] family(int leaving) {
        return IntStream.range(0, MEMBERS)
                .mapToObj(number -> new StandingQuery(
                        member(number),
                        10_000,
                        10_000,
                        5_000,
                        false,
                        EPOCH,
                        OptionalLong.empty(),
                        number < leaving ? OptionalLong.of(EPOCH + 40_000) : OptionalLong.empty(),
                        number % 2 == 0))
                .toArray(StandingQuery[]::new);
    }

    private static QueryModel member(int number) {
        String parent = number == 0 ? "victim.example" : "c" + number + ".example";
        return QueryModel.by("", SelectedValue.HITS, SelectedValue.TOTAL_BYTES)
                .where(Where.records(
                        "parent_domain = '" + parent + "'",
                        hit -> hit.get("parent_domain").equals(parent)));
    }
}
