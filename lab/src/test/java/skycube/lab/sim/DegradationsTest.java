package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.Fault.Kind.STARVE;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Degradation;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.Report;

/** Each degradation is chosen when it should be, and saves what it should. */
class DegradationsTest {
    private static final TrafficSettings LOAD = new TrafficSettings(200, 20_000, 1.1, false, 45);
    private static final QueryModel LISTING = QueryModel.by("domain", SelectedValue.HITS, SelectedValue.ERROR_RATE);
    private static final int FLOOD_KEYS_PER_SECOND = 500;

    @Test
    @Execution(CONCURRENT)
    @Slow
    void timeASiteThatCannotKeepUpReportsLessOften() {
        var everySecond = new StandingQuery(
                LISTING,
                30_000,
                30_000,
                1_000,
                false,
                VirtualTimeScheduler.EPOCH,
                OptionalLong.empty(),
                OptionalLong.empty(),
                true);
        var flooded = Scenario.calm(LOAD, everySecond).with(FLOOD, 0, 10, 50, FLOOD_KEYS_PER_SECOND);

        var free = Recording.of(flooded);
        var pressed = Recording.of(flooded.with(STARVE, 0, 10, 50, 10_000));

        assertThat(free.seen()).noneMatch(seen -> seen.isDegradedBy("s0", Degradation.TIME));
        assertThat(pressed.live("q0", 30, 40)).anyMatch(seen -> seen.isDegradedBy("s0", Degradation.TIME));
        assertThat(reportsOfFirstSite(pressed)).isPositive().isLessThan(reportsOfFirstSite(free) / 3);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void dimensionsOneRollupNamesTheVictimOfAFloodWhoseKeysCannotCross() {
        var run = Recording.of(Scenario.calm(LOAD, StandingQuery.of(LISTING, 30))
                .with(FLOOD, 0, 10, 50, FLOOD_KEYS_PER_SECOND)
                .with(STARVE, 0, 10, 50, 5_000));

        Recording.Seen last = run.live("q0", 50, 60).getLast();
        List<Row.Value> largest = last.answer().rollups().getFirst().values();

        assertThat(last.isDegradedBy("s0", Degradation.DIMENSIONS)).isTrue();
        assertThat(largest.getFirst()).isEqualTo(new Row.Exact("victim.example"));
        long floodKeys = (Long) ((Row.Exact) largest.get(1)).value();
        long listedKeys = last.answer().rows().page(0, 100_000).stream()
                .filter(row -> row.values().getFirst().toString().contains("victim"))
                .count();
        assertThat(floodKeys).isGreaterThan(Math.max(5_000, 3 * listedKeys));
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void sketchATopListSendsItsHeavyKeysAndACap() {
        var bytes = QueryModel.by("domain", SelectedValue.TOTAL_BYTES);

        var whole = Recording.of(Scenario.calm(LOAD, StandingQuery.of(bytes, 30)));
        var statuses = new ArrayList<Report.Status>();
        var top = Recording.of(
                Scenario.calm(LOAD, StandingQuery.of(bytes.first(10, QueryModel.Order.DESC), 30)), new TestHooks() {
                    @Override
                    public HubDependencies hub(HubDependencies parts) {
                        return Tampering.decoding(parts, report -> {
                            statuses.addAll(report.statuses());
                            return report;
                        });
                    }
                });

        // The caps are low enough to prove the list exact, so only the frames show them.
        assertThat(statuses)
                .filteredOn(status -> status.sealedAt() != Report.Status.OPEN)
                .isNotEmpty()
                .allMatch(status -> status.withheld() != null);
        assertThat(top.outcome().uplinkBytes().getFirst())
                .isLessThan(whole.outcome().uplinkBytes().getFirst() / 4);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void sketchAPercentileSendsBucketsAndIsExactInTheEndForUnderAByteARecord() {
        var load = new TrafficSettings(2_000, 10, 1.1, false, 0);
        var run = Recording.of(Scenario.calm(
                load, StandingQuery.of(QueryModel.by("region", SelectedValue.P50, SelectedValue.P99), 30)));

        long records = load.recordsPerSecond() * (run.outcome().endedAt() - VirtualTimeScheduler.EPOCH) / 1_000;
        assertThat(run.live("q0", 40, 60)).isNotEmpty().allMatch(seen -> seen.isDegradedBy("s0", Degradation.SKETCH));
        assertThat(run.outcome().uplinkBytes().getFirst()).isLessThan(records);
    }

    /** From when the site has had time to learn its link's rate. */
    private static long reportsOfFirstSite(Recording run) {
        return run.live("q0", 39, 60).stream()
                .flatMap(seen -> seen.answer().sites().stream())
                .filter(site -> site.site().equals("s0"))
                .mapToLong(Answer.Coverage::through)
                .distinct()
                .count();
    }
}
