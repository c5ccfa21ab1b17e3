package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Tampering.around;
import static skycube.lab.sim.Tampering.decoding;
import static skycube.lab.sim.Tampering.replace;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.HistogramBuckets;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.SpanValues;
import skycube.hub.model.Answer;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.RankReply;
import skycube.wire.Report.Status;

/** Percentiles of so many groups that the hubs find them by rank. {@code skycube simulate --ranks} runs more seeds. */
@Slow
class RankSearchTest {
    private static final TrafficSettings MANY_DOMAINS = new TrafficSettings(80, 600, 0.3, false, 45);
    private static final QueryModel LISTING = QueryModel.by("domain", SelectedValue.P99, SelectedValue.MEDIAN);

    private final LongAdder replies = new LongAdder();
    private final LongAdder splits = new LongAdder();

    @ParameterizedTest
    @ValueSource(longs = {3, 8})
    void everyPromiseHoldsThroughRandomFaults(long seed) {
        Outcome outcome = Simulation.run(RankSearchScenarios.in(Scenario.of(seed)), counting(), (_, _, _) -> {});

        assertThat(outcome.report()).isEmpty();
        assertThat(replies.sum()).isPositive();
    }

    @Test
    void theJudgeCatchesASiteThatCountsEachValueAsItsBucketsLeast() {
        TestHooks bug = new TestHooks() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return replace(parts, Cube.class, around(Cube.class, parts.cube(), "withValues", (arguments, real) -> {
                    @SuppressWarnings("unchecked")
                    var work = (Function<SpanValues, Object>) arguments[2];
                    arguments[2] = (Function<SpanValues, Object>) values -> work.apply(new RoundedValues(values));
                    return real.get();
                }));
            }
        };

        Outcome outcome =
                Simulation.run(Scenario.calm(MANY_DOMAINS, StandingQuery.of(LISTING, 10)), bug, (_, _, _) -> {});

        assertThat(outcome.violation().map(Violation::promise)).contains(Promise.EXACT_IS_THE_TRUTH);
    }

    @Test
    void aWindowWhoseRepliesMakeNoSenseBecomesFinalByAMergeOnDisk() {
        var hubs = new TwoHubs(changingStatuses(status -> withReplies(status, _ -> new byte[9])), 3, MANY_DOMAINS);
        var queries = new JudgedQueries(hubs);
        queries.put("listing", LISTING, 10, 10);

        hubs.runUntil(110);

        queries.assertFinalAndRightUpTo(80);
    }

    @Test
    void aSearchGoesOnAfterBothHubsAndEverySiteHaveRestartedInTheMiddleOfIt() {
        var hubs = new TwoHubs(counting(), 3, MANY_DOMAINS);
        var queries = new JudgedQueries(hubs);
        queries.put("listing", LISTING, 10, 10);
        hubs.runUntil(70);
        hubs.runWhile(() -> replies.sum() < 12);
        assertThat(hubs.isFinal(EAST, "listing", 60)).isFalse();

        List.of(EAST, WEST).forEach(hub -> hubs.restartOn(hub, hubs.machine(hub).disk()));
        for (int site = 0; site < 3; site++) {
            hubs.stopSite(site);
            hubs.world().sites().get(site).nodes().forEach(node -> node.start());
        }
        hubs.run(45);

        queries.assertFinalAndRightUpTo(80);
        assertThat(splits.sum()).isZero();
    }

    @Test
    void anAnswerWithoutAnAbsentSiteIsExactAndBecomesFinalThoughTheSitesAreNeverAllInReach() {
        var hubs = new TwoHubs(counting(), 4, MANY_DOMAINS);
        var queries = new JudgedQueries(hubs);
        queries.put("listing", LISTING, 10, 10);
        hubs.separate("s0", "east", "west");
        hubs.runUntil(100);
        Answer withoutOne = hubs.answer(EAST, "listing", 60);
        assertThat(withoutOne.exact()).isTrue();
        assertThat(withoutOne.missing()).containsExactly("s0");
        var _ = queries.check("listing", withoutOne);

        for (int turn = 0; turn < 8; turn++) {
            hubs.separate("s" + (turn + 1) % 2, "east", "west");
            hubs.join("s" + turn % 2, "east", "west");
            hubs.run(25);
        }
        hubs.run(10);

        queries.assertFinalAndRightUpTo(70);
    }

    @Test
    void dozensOfSearchesOfOneWindowGoOnSideBySide() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2, MANY_DOMAINS);
        List<String> names = IntStream.range(1, 60).mapToObj(Integer::toString).toList();
        names.forEach(percent -> hubs.call(EAST, (hub, now) -> hub.register(percentileOfMinute(percent), now)));

        hubs.runUntil(128);

        assertThat(names).allMatch(percent -> hubs.isFinal(EAST, "p" + percent, 60));
    }

    @Test
    void aSearchThatOutlastsADozenNewerWindowsStillEnds() {
        var timeline = new AtomicReference<VirtualTimeScheduler>();
        TestHooks slowRounds = new TestHooks() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return replace(parts, Cube.class, around(Cube.class, parts.cube(), "withValues", (_, real) -> {
                    var turn = new CompletableFuture<Void>();
                    timeline.get().after(40_000, () -> turn.complete(null));
                    return turn.thenCompose(_ -> (CompletableFuture<?>) real.get());
                }));
            }
        };
        var hubs = new TwoHubs(slowRounds, 2, new TrafficSettings(120, 600, 0.3, false, 45));
        timeline.set(hubs.world().timeline());
        var queries = new JudgedQueries(hubs);
        queries.put("listing", LISTING, 5, 5);

        hubs.runUntil(300);

        queries.assertFinalAndRightUpTo(70);
    }

    private static QueryRequest percentileOfMinute(String percent) {
        String sql = "SELECT domain, quantile_disc(latency_us, %s) AS p FROM requests GROUP BY domain"
                .formatted(Integer.parseInt(percent) / 100.0);
        return new QueryRequest(
                "p" + percent, sql, 60_000, 60_000, 5_000, false, OptionalLong.of(TwoHubs.at(60)), "test");
    }

    @Test
    void largeGroupsHaveBoundsWithinAQuarterWhileTheirWindowIsOpen() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2, new TrafficSettings(600, 600, 0.9, false, 45));
        var queries = new JudgedQueries(hubs);
        queries.put("listing", QueryModel.by("domain", SelectedValue.P99), 30, 30);
        List<Answer> answers = hubs.follow(EAST, "listing", OptionalLong.empty());
        hubs.runUntil(115);

        Answer open = answers.getLast();
        var _ = queries.check("listing", open);
        List<Double> widths = open.rows().page(0, 1_000).stream()
                .filter(RankSearchTest::isLarge)
                .map(row -> (Row.Bounded) row.values().getLast())
                .map(bounds -> bounds.high().doubleValue() / bounds.low().doubleValue())
                .toList();
        assertThat(widths)
                .hasSizeGreaterThan(15)
                .allMatch(width -> width < 1.25)
                .anyMatch(width -> width > 1.1)
                .anyMatch(width -> width < 1.03);
    }

    private record RoundedValues(SpanValues real) implements SpanValues {
        @Override
        public <T> T gather(Supplier<T> empty, BiConsumer<T, byte[]> add) {
            return real.gather(empty, add);
        }

        @Override
        public <T extends Reader> T read(ViewShape shape, Supplier<T> empty) {
            T reader = empty.get();
            real.read(shape, () -> new Reader() {
                @Override
                public boolean enter(int distribution, byte[] key, int keyLength, int bucket) {
                    return reader.enter(distribution, key, keyLength, bucket);
                }

                @Override
                public void add(long value, long count) {
                    reader.add(HistogramBuckets.low(HistogramBuckets.of(value)), count);
                }
            });
            return reader;
        }
    }

    private static boolean isLarge(Row row) {
        return row.values().getFirst() instanceof Row.Exact(String domain) && domain.matches("d[0-2]?[0-9][.].*");
    }

    private TestHooks counting() {
        return changingStatuses(status -> {
            replies.add(status.ranks().stream()
                    .filter(part -> part.bytes().length > 0)
                    .count());
            splits.add(status.splits().size());
            return status;
        });
    }

    private static Status withReplies(Status status, UnaryOperator<byte[]> change) {
        return replace(
                status,
                "ranks",
                status.ranks().stream()
                        .map(part -> new RankReply(
                                part.key(),
                                part.isLast(),
                                change.apply(part.bytes().clone())))
                        .toList());
    }

    private static TestHooks changingStatuses(UnaryOperator<Status> change) {
        return new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return decoding(
                        parts,
                        report -> replace(
                                report,
                                "statuses",
                                report.statuses().stream().map(change).toList()));
            }
        };
    }
}
