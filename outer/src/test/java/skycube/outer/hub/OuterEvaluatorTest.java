package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.duckdb.DuckDbPool;
import skycube.hub.model.Answer;
import skycube.hub.model.ResultStore;
import skycube.outer.Lookups;
import skycube.outer.Oracle;
import skycube.outer.PlainSites;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.QueryDefinition;

class OuterEvaluatorTest implements ResultStore {
    private static final String MANY_GROUPS =
            "SELECT bytes || '', latency_us, count(*) AS n FROM requests GROUP BY bytes, latency_us ORDER BY n DESC";

    private final Map<Address, List<byte[]>> disk = new HashMap<>();
    private long nanos;

    @Test
    void aFinalIsReadFromTheDiskAfterARestartAndNeedsNoChild() throws Exception {
        CompiledQuery query = compile(
                "SELECT bytes, repeat('x', 99) AS filler, [count(*)] AS list, count(*) > 1 AS again, avg(status) AS mean,"
                        + " sum(bytes) * sum(bytes) AS square, nullif(count(*), 1) AS n FROM requests GROUP BY bytes");
        List<Answer> parts = partsOf(query, 2_000);
        Answer before = evaluator(Oracle.POOL).answer(query, parts).answer();

        Answer after = evaluator(new DuckDbPool(DuckDbPool.Limits.of(0)))
                .answer(query, parts)
                .answer();

        assertThat(disk.values()).singleElement().matches(blocks -> blocks.size() > 1);
        assertThat(after.isFinal()).isTrue();
        assertThat(rowsOf(after)).hasSize(parts.getFirst().rows().count()).isEqualTo(rowsOf(before));
        assertThat(after.rows().fingerprint()).isEqualTo(before.rows().fingerprint());
    }

    @Test
    void aStoredFinalOfSeveralReadsCanBeReadAgain() throws Exception {
        CompiledQuery query =
                compile("SELECT path, count(*) / (SELECT count(*) FROM requests) FROM requests GROUP BY path");
        List<Answer> parts = partsOf(query, 50);
        Answer before = evaluator(Oracle.POOL).answer(query, parts).answer();

        assertThat(rowsOf(evaluator(Oracle.POOL).answer(query, parts).answer())).isEqualTo(rowsOf(before));
    }

    @Test
    @Slow
    void aWindowThatIsTooLargeHasItsFirstRowsAndIsNotFinal() throws Exception {
        CompiledQuery query = compile(MANY_GROUPS);
        List<Answer> parts = partsOf(query, 200_000);
        try (var small = new DuckDbPool(new DuckDbPool.Limits(1, 512 << 20, 1 << 20))) {
            OuterEvaluator evaluator = evaluator(small);

            Answer answer = evaluator.answer(query, parts).answer();

            assertThat(answer.isFinal() || answer.exact()).isFalse();
            assertThat(answer.unlisted()).containsKey("n");
            assertThat(disk).isEmpty();
            assertThat(evaluator.suspensionOf(query.definition())).isPresent();
            assertThat(rowsOf(answer))
                    .isEqualTo(evaluator(Oracle.POOL)
                            .answer(query, parts)
                            .answer()
                            .rows()
                            .page(0, 1_000));
        }
    }

    @Test
    @Slow
    void aWindowThatHasGrownTooLargeNeverRegresses() throws Exception {
        CompiledQuery query = compile(MANY_GROUPS);
        List<Answer> flooded = partsOf(query, 200_000);
        Answer early = PlainSites.covering(
                partsOf(query, 1_200).getFirst(), new Answer.Coverage("fra", 3, false, 0, Set.of()));
        try (var small = new DuckDbPool(new DuckDbPool.Limits(1, 512 << 20, 1 << 20))) {
            OuterEvaluator evaluator = evaluator(small);
            Answer before = evaluator.answer(query, List.of(early)).answer();

            WholeAnswer after = evaluator.answer(query, flooded);

            assertThat(after).isEqualTo(new WholeAnswer(before.withMissing(List.of("fra")), true));
            assertThatThrownBy(() -> evaluator(small, PlainSites.SPAN.end()).answer(query, flooded))
                    .as("after a restart")
                    .hasMessageContaining("too costly");
        }
    }

    @Test
    @Slow
    void aWindowThatAlwaysFailsKeepsNoLaterOneFromItsFinal() throws Exception {
        CompiledQuery query = compile(MANY_GROUPS);
        List<Answer> costly = partsOf(query, 50_000);
        var later = new Span(PlainSites.SPAN.start() + 60_000, PlainSites.SPAN.end());
        List<Answer> cheap = new PlainSites(50, 1).answer(query.plans(), later, 0, () -> false);

        try (var small = new DuckDbPool(new DuckDbPool.Limits(1, 512 << 20, 1 << 18))) {
            OuterEvaluator evaluator = evaluator(small);
            assertThatThrownBy(() -> evaluator.answer(query, costly)).hasMessageContaining("too costly");
            nanos += Duration.ofMinutes(2).toNanos();
            assertThatThrownBy(() -> evaluator.answer(query, costly)).hasMessageContaining("too costly");

            assertThat(evaluator.answer(query, cheap).answer().isFinal()).isTrue();
        }
    }

    @Override
    public Optional<List<byte[]>> get(Address address) {
        return Optional.ofNullable(disk.get(address));
    }

    @Override
    public void put(Address address, List<byte[]> blocks) {
        disk.put(address, blocks);
    }

    private OuterEvaluator evaluator(DuckDbPool pool) {
        return evaluator(pool, 0);
    }

    private OuterEvaluator evaluator(DuckDbPool pool, long startedAt) {
        return new OuterEvaluator(
                pool, new Lookups(() -> null), new OuterResultCache(this, 1 << 20), startedAt, () -> nanos);
    }

    private static List<Answer> partsOf(CompiledQuery query, int records) {
        return new PlainSites(records, 1).answer(query.plans(), PlainSites.SPAN, 0, () -> false);
    }

    private static List<Row> rowsOf(Answer answer) {
        return answer.rows().page(0, answer.rows().count());
    }

    private static CompiledQuery compile(String sql) throws InterruptedException {
        var cut = Optional.of(CutQueryCodec.store(Oracle.cut(sql), List.of()));
        return CompiledQuery.of(
                Schema.CDN,
                new QueryDefinition(
                        1,
                        "q",
                        sql,
                        WindowSeries.once(PlainSites.SPAN),
                        5_000,
                        false,
                        "",
                        0,
                        0,
                        QueryDefinition.NEVER,
                        Optional.empty(),
                        cut,
                        Optional.empty()));
    }
}
