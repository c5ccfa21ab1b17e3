package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.Fault.Kind.STARVE;
import static skycube.lab.sim.judge.QueryModel.Order.ASC;
import static skycube.lab.sim.judge.QueryModel.Order.DESC;
import static skycube.lab.sim.judge.SelectedValue.ERROR_BYTES;
import static skycube.lab.sim.judge.SelectedValue.HITS;
import static skycube.lab.sim.judge.SelectedValue.P50;
import static skycube.lab.sim.judge.SelectedValue.TOTAL_BYTES;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.QueryModel;
import skycube.sql.Row;
import skycube.testing.Slow;

/** The traffic and faults of the usual seeds, with responses so large that a few dozen of them pass 2^63. */
class LargeSumsTest {
    private static final List<QueryModel> QUESTIONS = List.of(
            QueryModel.by("", TOTAL_BYTES, ERROR_BYTES),
            QueryModel.by("domain", TOTAL_BYTES, HITS),
            QueryModel.by("domain", TOTAL_BYTES).first(100, DESC),
            QueryModel.by("region domain", TOTAL_BYTES, ERROR_BYTES).first(3, DESC),
            QueryModel.by("domain", HITS, TOTAL_BYTES).first(10, DESC),
            QueryModel.by("section site", TOTAL_BYTES).first(3, ASC),
            QueryModel.by("domain", TOTAL_BYTES).havingAtLeast(0x1p64));

    @Test
    @Slow
    void everyPromiseHoldsForSumsBeyondALongThroughRandomFaults() {
        List<Outcome> outcomes = LongStream.rangeClosed(1, Integer.getInteger("seeds", 84))
                .parallel()
                .mapToObj(seed -> Simulation.run(withLargeSums(Scenario.of(seed))))
                .toList();

        assertThat(outcomes.stream().flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
        assertThat(outcomes.stream().mapToLong(Outcome::degradedAnswers).sum()).isGreaterThan(1_000);
    }

    /** A starved link leaves large groups behind, while chains break and the hubs learn from each other. */
    @Test
    @Slow
    void largeSumsThatAreWithheldHaveBoundsThatHoldAndNeverRegress() {
        long bounded = LongStream.rangeClosed(1, 12)
                .parallel()
                .mapToObj(storm -> Recording.of(starved(Scenario.of(4 * storm))))
                .flatMap(run -> run.seen().stream())
                .flatMap(seen -> seen.answer().rows().page(0, 10_000).stream())
                .filter(row -> row.values().get(1) instanceof Row.Bounded(var _, BigInteger _, BigInteger _))
                .count();

        assertThat(bounded).isGreaterThan(100);
    }

    @Test
    @Slow
    void aFloodsVictimHasItsLargeSumInTheRollups() {
        var load = new TrafficSettings(20, 300, 1.1, true, 45).withHugeResponses();
        var run = Recording.of(Scenario.calm(load, StandingQuery.of(QueryModel.by("domain", TOTAL_BYTES, HITS), 30))
                .with(FLOOD, 0, 10, 50, 30)
                .with(STARVE, 0, 10, 50, 1_000));

        assertThat(run.seen().stream().flatMap(seen -> seen.answer().rollups().stream()))
                .anyMatch(row -> row.values().get(1) instanceof Row.Exact(BigInteger _));
    }

    private static Scenario starved(Scenario storm) {
        var listing =
                StandingQuery.of(QueryModel.by("domain", TOTAL_BYTES, HITS), 60).refreshedEvery(1);
        var load = new TrafficSettings(200, 600, 0, false, 45).withHugeResponses();
        List<Fault> pressure = Scenario.calm(load)
                .with(STARVE, 0, 20, 60, 2_000)
                .with(FLOOD, 0, 20, 60, 50)
                .faults();
        Stream<Fault> others =
                storm.faults().stream().filter(fault -> pressure.stream().noneMatch(fault::clashesWith));
        return new Scenario(
                storm.seed(),
                storm.sites(),
                load,
                64 << 20,
                List.of(listing),
                List.of(),
                Stream.concat(pressure.stream(), others).toList());
    }

    private static Scenario withLargeSums(Scenario usual) {
        QueryModel question = QUESTIONS.get((int) (usual.seed() % QUESTIONS.size()));
        List<StandingQuery> queries = List.of(
                Tampering.replace(usual.queries().getFirst(), QueryModel.class, question),
                StandingQuery.of(QueryModel.by("domain", TOTAL_BYTES, HITS, P50), 30)
                        .asBounded(),
                // Sites send the groups with large sums at once, unless a query ranks by something else.
                StandingQuery.of(QueryModel.by("domain", HITS, ERROR_BYTES).first(3, DESC), 20)
                        .refreshedEvery(1));
        return new Scenario(
                usual.seed(),
                usual.sites(),
                usual.load().withHugeResponses(),
                usual.memoryBytes(),
                queries,
                usual.lookBacks().isEmpty() ? List.of() : List.of(question),
                usual.faults());
    }
}
