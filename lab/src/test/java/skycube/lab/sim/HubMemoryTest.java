package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.Fault.Kind.KILL_HUB;
import static skycube.lab.sim.Fault.Kind.KILL_LEADER;
import static skycube.lab.sim.judge.QueryModel.Order.DESC;

import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.NumberedKeySet;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Store;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.ListedGroups;
import skycube.testing.Slow;

/**
 * Floods at hubs with little memory. The simulator checks every answer against the records, and that every window
 * becomes final. An answer that is not final keeps all its board's keys, so those show how far the board has grown.
 */
class HubMemoryTest {
    /** All three sites get 100 new names a second, from second 60 to second 120. */
    private static final int FLOOD_NAMES = 18_000;

    private static final QueryModel LISTING = QueryModel.by("domain", SelectedValue.HITS, SelectedValue.ERROR_RATE);
    private static final QueryModel HAVING = LISTING.havingAtLeast(1);
    private static final QueryModel PERCENTILES =
            QueryModel.by("domain", SelectedValue.P99, SelectedValue.P50, SelectedValue.P90_ERROR_BYTES);
    private static final HubCapacity FEW_GROUPS = new HubCapacity(5_000, 2_000_000);
    private static final HubCapacity NO_BOARD_FITS = new HubCapacity(6_000_000, 2_000_000, 600);

    static Stream<QueryModel> plans() {
        return Stream.of(
                new QueryModel(
                        LISTING.keys(), LISTING.values(), LISTING.where(), Optional.empty(), DESC, OptionalInt.empty()),
                HAVING,
                QueryModel.by("site domain", SelectedValue.HITS),
                PERCENTILES,
                QueryModel.by("domain region", SelectedValue.P50, SelectedValue.HITS)
                        .first(9_000, DESC));
    }

    @ParameterizedTest
    @MethodSource("plans")
    @Execution(CONCURRENT)
    @Slow
    void aFloodStaysOffTheBoardWhateverThePlanAndIsAllInTheFinalAnswer(QueryModel plan) {
        var run = Recording.of(flooded(StandingQuery.of(plan, 60)), hubsOf(FEW_GROUPS));

        assertThat(mostKeys(run)).isLessThan(FLOOD_NAMES / 2);
        assertThat(mostFinalRows(run)).isGreaterThanOrEqualTo(plan.limit().orElse(FLOOD_NAMES * 9 / 10));
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void percentilesThatAreMergedOnDiskOutlastAHubsCrashAndAChangeOfLeader() {
        Scenario scenario = flooded(StandingQuery.of(PERCENTILES, 60))
                .with(KILL_LEADER, 0, 135, 5, 0)
                .with(KILL_HUB, 0, 140, 5, 0);

        var run = Recording.of(scenario, hubsOf(new HubCapacity(5_000, 6_000)));

        assertThat(mostFinalRows(run)).isGreaterThan(FLOOD_NAMES * 9 / 10);
    }

    /** A plan with many aggregates meets that limit before the one on groups. The simulator demands fresh answers. */
    @Test
    @Execution(CONCURRENT)
    @Slow
    void aBoardIsFullBeforeItIsTooLargeToEvaluateSoItsAnswersOnlyDegrade() {
        var run = Recording.of(
                flooded(StandingQuery.of(HAVING, 60)), hubsOf(new HubCapacity(6_000_000, 2_000_000, 6 << 20)));

        assertThat(run.live("q0", 112, 120)).isNotEmpty();
        assertThat(mostFinalRows(run)).isGreaterThan(FLOOD_NAMES * 9 / 10);
    }

    /** As a hub does that an earlier version let grow until it died at each start. */
    @ParameterizedTest
    @ValueSource(strings = {"count(*)", "percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes)"})
    @Slow
    void aHubThatStartsOnABoardTooLargeToEvaluateRefusesThatWindowUntilItHasMergedIt(String value) {
        var capacity = new AtomicReference<>(HubCapacity.USUAL);
        var hubs = new TwoHubs(hubs(parts -> Tampering.replace(parts, HubCapacity.class, capacity.get())));
        String sql = "SELECT domain, " + value + " AS v FROM requests GROUP BY domain ORDER BY v";
        putByTheMinute(hubs, sql);
        hubs.run(10);
        assertThat(read(hubs, TwoHubs.EAST)).isInstanceOf(AnswerReply.Found.class);

        capacity.set(NO_BOARD_FITS);
        hubs.machine(TwoHubs.EAST).kill();
        hubs.machine(TwoHubs.EAST).start();
        hubs.run(15);
        assertThat(read(hubs, TwoHubs.EAST)).isInstanceOf(AnswerReply.NotYet.class);

        hubs.run(40); // Less than it takes to ask the other hub for a copy.
        Answer merged = ((AnswerReply.Found) read(hubs, TwoHubs.EAST)).answer();
        Answer evaluated = ((AnswerReply.Found) read(hubs, TwoHubs.WEST)).answer();
        assertThat(merged.isFinal()).isTrue();
        assertThat(merged.rows().page(0, 10))
                .isNotEmpty()
                .isEqualTo(evaluated.rows().page(0, 10));
    }

    @Test
    @Slow
    void theTimeToFinalCountsAMergeThatIsStillUnderWay() {
        Executor neverDone = _ -> {};
        var hubs = new TwoHubs(hubs(parts -> Tampering.replace(
                Tampering.replace(parts, HubCapacity.class, NO_BOARD_FITS), Executor.class, neverDone)));
        putByTheMinute(hubs, "SELECT domain, count(*) FROM requests GROUP BY domain");

        hubs.runUntil(95);

        assertThat(hubs.status(TwoHubs.EAST).sites()).allSatisfy(site -> {
            assertThat(site.windowsOwed()).isZero();
            assertThat(site.millisToFinal()).isPositive();
        });
    }

    @Test
    @Slow
    void aQueryWhoseMergeGoesOnFailingIsSuspendedUntilAMergeSucceeds() {
        var fails = new AtomicBoolean(true);
        var hubs = new TwoHubs(hubs(parts -> {
            Store store = Tampering.around(Store.class, parts.store(), "get", (arguments, get) -> {
                if (fails.get() && ((byte[]) arguments[0])[0] == 't') {
                    throw new IllegalStateException("a bug in merging");
                }
                return get.get();
            });
            return Tampering.replace(Tampering.replace(parts, Store.class, store), HubCapacity.class, NO_BOARD_FITS);
        }));
        hubs.world().hubs().forEach(hub -> hub.onWindowFailure((_, _) -> {}));
        putByTheMinute(hubs, "SELECT domain, count(*) AS n FROM requests GROUP BY domain ORDER BY n");

        hubs.runUntil(150);
        assertThat(hubs.hub(TwoHubs.EAST)
                        .query("q")
                        .orElseThrow()
                        .suspension()
                        .orElseThrow()
                        .reason())
                .contains("a bug in merging");

        fails.set(false);
        hubs.run(60);
        assertThat(hubs.hub(TwoHubs.EAST).query("q").orElseThrow().suspension()).isEmpty();
        assertThat(hubs.answer(TwoHubs.EAST, "q", 0).isFinal()).isTrue();
    }

    private static void putByTheMinute(TwoHubs hubs, String sql) {
        var request = new QueryRequest(
                "q", sql, 60_000, 60_000, 5_000, false, OptionalLong.of(VirtualTimeScheduler.EPOCH), "test");
        hubs.call(TwoHubs.EAST, (hub, now) -> hub.register(request, now));
    }

    private static AnswerReply read(TwoHubs hubs, int at) {
        return hubs.call(at, (hub, now) -> hub.answer("q", VirtualTimeScheduler.EPOCH, null, now));
    }

    private static Scenario flooded(StandingQuery query) {
        return Scenario.calm(new TrafficSettings(20, 30, 1.1, false, 12), query)
                .with(FLOOD, 0, 60, 60, 100)
                .with(FLOOD, 1, 60, 60, 100)
                .with(FLOOD, 2, 60, 60, 100);
    }

    private static TestHooks hubsOf(HubCapacity capacity) {
        return hubs(parts -> Tampering.replace(parts, HubCapacity.class, capacity));
    }

    private static TestHooks hubs(UnaryOperator<HubDependencies> change) {
        return new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return change.apply(parts);
            }
        };
    }

    private static int mostKeys(Recording run) {
        return run.seen().stream()
                .flatMap(seen -> seen.answer().rows().listing().stream())
                .map(ListedGroups::keys)
                .mapToInt(NumberedKeySet::size)
                .max()
                .orElseThrow();
    }

    private static int mostFinalRows(Recording run) {
        return run.seen().stream()
                .map(Recording.Seen::answer)
                .filter(Answer::isFinal)
                .mapToInt(answer -> answer.rows().count())
                .max()
                .orElseThrow();
    }
}
