package skycube.lab.sim;

import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.judge.SelectedValue.HITS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Row;
import skycube.testing.Slow;

/** Hubs are asked for log lines, of sealed spans and open ones, beside the usual seeds' standing queries and faults. */
class LogLinesTest {
    private static final Comparator<LoggedRequest> TIES =
            comparing(LoggedRequest::booked).thenComparing(hit -> hit.place().site());

    private record Search(String clauses, Predicate<LoggedRequest> test, Comparator<LoggedRequest> order, int limit) {
        String sql() {
            return "SELECT ts, event_ts, site, domain, path, latency_us FROM requests " + clauses + " LIMIT " + limit;
        }

        List<List<Object>> truth(List<LoggedRequest> hits) {
            return hits.stream()
                    .filter(test)
                    .sorted(order.thenComparing(TIES))
                    .limit(limit)
                    .map(hit -> List.<Object>of(
                            hit.booked(), hit.time(), hit.place().site(), hit.domain(), hit.path(), hit.latency()))
                    .toList();
        }
    }

    private static final Search NEWEST = new Search(
            "ORDER BY ts DESC", _ -> true, comparing(LoggedRequest::booked).reversed(), 300);

    private static final List<Search> SEARCHES = List.of(
            NEWEST,
            new Search("", _ -> true, TIES, 5),
            new Search("WHERE status >= 500", hit -> hit.status() >= 500, TIES, 10_000),
            new Search(
                    "WHERE region = 'r0' OR status = 404 ORDER BY status DESC, site DESC",
                    hit -> hit.place().region().equals("r0") || hit.status() == 404,
                    comparing(LoggedRequest::status)
                            .thenComparing(hit -> hit.place().site())
                            .reversed(),
                    40),
            new Search(
                    "ORDER BY path, 6 DESC",
                    _ -> true,
                    comparing(LoggedRequest::path).thenComparing(hit -> -hit.latency()),
                    100));

    @Test
    @Slow
    void everyAnswerHasTheFirstLinesOfWhatItCoversThroughRandomFaults() {
        var exact = new AtomicInteger();
        var open = new AtomicInteger();
        List<Outcome> outcomes = LongStream.rangeClosed(1, Integer.getInteger("seeds", 24))
                .parallel()
                .mapToObj(seed -> Simulation.runWith(
                        Scenario.of(seed),
                        simulation -> askAtRandom(simulation, seed, answer -> {
                            exact.addAndGet(answer.exact() && answer.rows().count() > 0 ? 1 : 0);
                            open.addAndGet(answer.sites().stream().anyMatch(site -> !site.complete()) ? 1 : 0);
                        })))
                .toList();

        assertThat(outcomes.stream().flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
        assertThat(exact).hasValueGreaterThan(100);
        assertThat(open).hasValueGreaterThan(30);
    }

    /** The question is asked in the 41st second, and may take a minute. */
    @ParameterizedTest(name = "a span that ends in second {0}")
    @CsvSource({"20, true", "40, true", "50, false", "3600, false"})
    @Slow
    void noMoreThanTheLimitCrossesAndTheAnswerDoesNotWaitForAFarSeal(int endSecond, boolean isFinal) {
        Scenario calm = Scenario.calm(
                new TrafficSettings(500, 300, 1.1, false, 45), StandingQuery.of(QueryModel.by("", HITS), 30));
        var span = new Span(VirtualTimeScheduler.EPOCH, VirtualTimeScheduler.EPOCH + 1_000L * endSecond);
        var answers = new ArrayList<Answer>();

        Outcome asked = Simulation.runWith(calm, simulation -> {
            VirtualTimeScheduler timeline = simulation.world().timeline();
            timeline.after(41_000, () -> ask(simulation, 0, NEWEST, span, 60_000, answers::add));
            timeline.after(47_000, () -> assertThat(answers).hasSize(1));
        });

        assertThat(asked.report()).isEmpty();
        assertThat(answers.getFirst().isFinal()).isEqualTo(isFinal);
        assertThat(answers.getFirst().missing()).isEmpty();
        assertThat(answers.getFirst().rows().count()).isEqualTo(NEWEST.limit);
        long more = asked.uplinkBytes().getFirst()
                - Simulation.run(calm).uplinkBytes().getFirst();
        assertThat(more).isLessThan(15L * NEWEST.limit);
    }

    @Test
    @Slow
    void aHubOfManySitesListsTheLinesOfAnOpenSpan() {
        var many = new Scenario(
                1, 60, new TrafficSettings(20, 300, 1.1, false, 45), 64 << 20, List.of(), List.of(), List.of());
        var span = new Span(VirtualTimeScheduler.EPOCH, VirtualTimeScheduler.EPOCH + 3_600_000);
        var search = new Search("", _ -> true, TIES, 1_000);
        var answers = new ArrayList<Answer>();

        Outcome outcome = Simulation.runWith(
                many,
                simulation -> simulation
                        .world()
                        .timeline()
                        .after(60_000, () -> ask(simulation, 0, search, span, 10_000, answers::add)));

        assertThat(outcome.report()).isEmpty();
        assertThat(answers)
                .singleElement()
                .matches(answer -> answer.exact() && answer.sites().size() == 60);
    }

    private static void askAtRandom(Simulation simulation, long seed, Consumer<Answer> audience) {
        var random = new SplittableRandom(seed);
        VirtualTimeScheduler timeline = simulation.world().timeline();
        for (long at = 10_000; at < 100_000; at += random.nextInt(12_000)) {
            timeline.after(at, () -> {
                long end = Span.sliceOf(timeline.now() + random.nextInt(-30_000, 30_000));
                var span = new Span(Math.min(end, Span.sliceOf(timeline.now())) - 5_000L * random.nextInt(1, 8), end);
                Search search = SEARCHES.get(random.nextInt(SEARCHES.size()));
                ask(simulation, random.nextInt(2), search, span, random.nextBoolean() ? 10_000 : 40_000, audience);
            });
        }
    }

    private static void ask(
            Simulation simulation, int hubNumber, Search search, Span span, long timeout, Consumer<Answer> audience) {
        SimulatedHub hub = simulation.world().hubs().get(hubNumber);
        hub.serving()
                .ifPresent(serving -> simulation.whenDone(
                        serving.lookBack(
                                search.sql(), span, timeout, hub.machine().now()),
                        lookup -> {
                            if (lookup instanceof AnswerReply.Found(Answer answer)) {
                                check(search, answer, simulation.histories());
                                audience.accept(answer);
                            }
                        }));
    }

    private static void check(Search search, Answer answer, List<SiteReceiptHistory> histories) {
        var hits = new ArrayList<LoggedRequest>();
        for (SiteReceiptHistory site : histories) {
            var coverage = answer.sites().stream()
                    .filter(one -> one.site().equals(site.name()))
                    .findAny();
            assertThat(coverage.isPresent() || answer.missing().contains(site.name()))
                    .isTrue();
            coverage.ifPresent(covered -> hits.addAll(site.hits(answer.window(), covered.through())));
        }
        List<List<Object>> sure = answer.rows().page(0, Integer.MAX_VALUE).stream()
                .filter(row -> !row.maybe())
                .map(row -> row.values().stream()
                        .map(value -> ((Row.Exact) value).value())
                        .toList())
                .toList();
        if (answer.exact()) {
            assertThat(sure).as("%s over %s", search.sql(), answer.sites()).isEqualTo(search.truth(hits));
        } else {
            assertThat(sure).as("%s over %s", search.sql(), answer.sites()).isSubsetOf(search.truth(hits));
        }
    }
}
