package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.judge.QueryModel.Order.ASC;
import static skycube.lab.sim.judge.QueryModel.Order.DESC;
import static skycube.lab.sim.judge.SelectedValue.CORRELATION;
import static skycube.lab.sim.judge.SelectedValue.ERROR_RATE;
import static skycube.lab.sim.judge.SelectedValue.HITS;
import static skycube.lab.sim.judge.SelectedValue.LEAST_SLACK;
import static skycube.lab.sim.judge.SelectedValue.MEAN_SPEED;
import static skycube.lab.sim.judge.SelectedValue.MEDIAN;
import static skycube.lab.sim.judge.SelectedValue.MEDIAN_REST;
import static skycube.lab.sim.judge.SelectedValue.NEWEST;
import static skycube.lab.sim.judge.SelectedValue.OLDEST_EVENT;
import static skycube.lab.sim.judge.SelectedValue.P99;
import static skycube.lab.sim.judge.SelectedValue.SMOOTH_P95_ERROR_BYTES;
import static skycube.lab.sim.judge.SelectedValue.SPREAD;
import static skycube.lab.sim.judge.SelectedValue.TOP_SPEED;
import static skycube.lab.sim.judge.SelectedValue.TOTAL_BYTES;
import static skycube.lab.sim.judge.SelectedValue.TOTAL_SLACK;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.Where;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;

/** The traffic and faults of the usual seeds, under queries with times, many keys, continuous percentiles and formulas. */
class TimesAndMoreKeysTest {
    private static final long FROM = VirtualTimeScheduler.EPOCH + 22_222;
    private static final long UNTIL = VirtualTimeScheduler.EPOCH + 70_000;

    private static final Where FOR_A_WHILE = Where.records(
            "ts >= epoch_ms(%d) AND event_ts < epoch_ms(%d)".formatted(FROM, UNTIL),
            hit -> hit.booked() >= FROM && hit.time() < UNTIL);

    private static final List<QueryModel> QUESTIONS = List.of(
            QueryModel.by("date_trunc('second',ts)", HITS, ERROR_RATE),
            QueryModel.by("date_trunc('minute',event_ts) domain", HITS, TOTAL_BYTES),
            QueryModel.by("domain date_trunc('second',event_ts) site", TOTAL_BYTES)
                    .first(10, DESC),
            QueryModel.by("date_trunc('minute',ts) region date_trunc('minute',event_ts)", P99, HITS),
            QueryModel.by("domain", HITS, NEWEST, OLDEST_EVENT).where(FOR_A_WHILE),
            QueryModel.by("domain", NEWEST).first(3, DESC),
            QueryModel.by("path", OLDEST_EVENT).first(3, ASC),
            QueryModel.by("region", MEDIAN, SMOOTH_P95_ERROR_BYTES),
            QueryModel.by("domain", MEDIAN, HITS).first(3, DESC),
            QueryModel.by("domain", SMOOTH_P95_ERROR_BYTES).havingAtLeast(9_000),
            QueryModel.by("site domain path status bytes latency_us ts", HITS).first(10, DESC));

    private static final List<QueryModel> OF_FORMULAS = List.of(
            QueryModel.by("region", MEAN_SPEED, SPREAD, CORRELATION, TOP_SPEED),
            QueryModel.by("domain", SPREAD, TOTAL_SLACK, LEAST_SLACK, MEAN_SPEED),
            QueryModel.by("domain", HITS, SPREAD, MEAN_SPEED, TOP_SPEED, TOTAL_SLACK)
                    .first(10, DESC),
            QueryModel.by("path domain", TOTAL_BYTES, CORRELATION, LEAST_SLACK).first(3, DESC),
            QueryModel.by("domain", HITS, SPREAD, TOTAL_SLACK).havingAtLeast(5),
            QueryModel.by("domain", MEDIAN_REST, SPREAD, MEAN_SPEED),
            QueryModel.by("domain", MEAN_SPEED, HITS).first(3, DESC),
            QueryModel.by("path", TOP_SPEED).first(1, DESC),
            QueryModel.by("domain", LEAST_SLACK).first(3, ASC),
            QueryModel.by("domain", SPREAD).havingAtLeast(3_000),
            QueryModel.by("domain site", CORRELATION, TOTAL_SLACK).first(10, DESC));

    @Test
    @Slow
    void everyPromiseHoldsThroughRandomFaults() {
        checkThroughRandomFaults(QUESTIONS, 44);
    }

    @Test
    @Slow
    void everyPromiseHoldsForTotalsOfFormulasThroughRandomFaults() {
        checkThroughRandomFaults(OF_FORMULAS, 22);
    }

    private static void checkThroughRandomFaults(List<QueryModel> questions, int seeds) {
        List<Outcome> outcomes = LongStream.rangeClosed(1, Integer.getInteger("seeds", seeds))
                .parallel()
                .mapToObj(seed -> Simulation.run(withOtherQueries(Scenario.of(seed), questions)))
                .toList();

        assertThat(outcomes.stream().flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
        assertThat(outcomes.stream().mapToLong(Outcome::degradedAnswers).sum()).isGreaterThan(500);
    }

    private static Scenario withOtherQueries(Scenario usual, List<QueryModel> questions) {
        QueryModel question = questions.get((int) (usual.seed() % questions.size()));
        QueryModel other = questions.get((int) (usual.seed() / 2 % questions.size()));
        return new Scenario(
                usual.seed(),
                usual.sites(),
                usual.load(),
                usual.memoryBytes(),
                List.of(
                        Tampering.replace(usual.queries().getFirst(), QueryModel.class, question),
                        StandingQuery.of(other, 30).asBounded()),
                usual.lookBacks().isEmpty() ? List.of() : questions,
                usual.faults());
    }
}
