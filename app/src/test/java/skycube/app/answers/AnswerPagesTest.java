package skycube.app.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.Web;
import skycube.app.http.Problem;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.outer.OneTimeQuestion;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.testing.KnownBug;

class AnswerPagesTest {
    private static final long BUDGET_BYTES = 10_000_000;

    private final AtomicLong elapsed = new AtomicLong();
    private AnswerPages pages;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        pages = new AnswerPages(() -> Schema.CDN, BUDGET_BYTES, new CursorFolder(folder, BUDGET_BYTES), elapsed::get);
    }

    @Test
    void aDegradedAnswerHasTheFormOfTheContract() throws IOException {
        var exact = new Row(
                List.of(new Row.Exact("a\"\n\u2028é"), new Row.Exact(BigInteger.TWO.pow(70)), new Row.Exact(null)),
                false);
        var bounded =
                new Row(List.of(new Row.Exact("b"), new Row.Bounded(130L, 120L, null), new Row.Exact(0.25)), true);
        var answer = new Answer(
                new Span(0, 60_000),
                "r1",
                false,
                false,
                List.of(
                        new Answer.Coverage("fra", 1042, true, 3, Set.of()),
                        new Answer.Coverage(
                                "gru", 877, false, 0, Set.of(Answer.Degradation.SKETCH, Answer.Degradation.TIME))),
                List.of("syd"),
                List.of("lax"),
                List.of("domain", "requests", "rate"),
                Answers.listing(exact, bounded),
                Map.of("requests", new Row.Bounded(1L, 1L, 20L)),
                List.of("parent_domain", "requests", "rate"),
                List.of(bounded));

        String text = text(pages.first("errors", answer, 10).orElseThrow());

        assertThat(text).doesNotContain("\n");
        assertThat(Web.json(text)).isEqualTo(Web.json("""
                {"query": "errors", "window": {"start": 0, "end": 60000}, "revision": "r1", "final": false, "exact": false,
                 "columns": ["domain", "requests", "rate"],
                 "sites": {"fra": {"through": 1042, "complete": true, "late": 3},
                           "gru": {"through": 877, "complete": false, "degraded_by": ["time", "sketch"]}},
                 "missing": ["syd"], "written_off": ["lax"],
                 "rows": [{"domain": "a\\"\\n\\u2028é", "requests": 1180591620717411303424, "rate": null},
                          {"domain": "b", "requests": 130, "rate": 0.25, "_bounds": {"requests": [120, null]}, "_maybe": true}],
                 "row_count": 2, "cursor": null, "unlisted": {"requests": [1, 20]},
                 "rollups": [{"parent_domain": "b", "requests": 130, "rate": 0.25, "_bounds": {"requests": [120, null]}, "_maybe": true}]}
                """));
    }

    @ParameterizedTest
    @ValueSource(ints = {999, 1_000, 1_001, 10_000, 10_001, 25_000, 100_000})
    void thePagesHoldEveryRowOnceAndInOrder(int limit) throws Exception {
        var seen = new ArrayList<Integer>();
        JsonNode page = json(pages.first("q", Answers.of(25_000), 0).orElseThrow());
        assertThat(page.get("rows")).isEmpty();

        while (page.hasNonNull("cursor")) {
            page = json(pages.next("q", page.get("cursor").asText(), limit, Answers::unasked));
            assertThat(page.get("rows").size()).isEqualTo(Math.min(limit, 25_000 - seen.size()));
            page.get("rows").forEach(row -> seen.add(row.get("n").asInt()));
        }

        assertThat(seen).isEqualTo(IntStream.range(0, 25_000).boxed().toList());
    }

    @Test
    void readersOfTheSameRowsShareOneRendering() throws IOException {
        var rows = new Answers.Counting(5_000);

        for (int limit : new int[] {1_000, 30, 1_000, 1}) {
            JsonNode page = json(pages.first("q" + limit, Answers.of(0, "r" + limit, false, rows), limit)
                    .orElseThrow());
            assertThat(page.get("rows")).hasSize(limit);
        }

        assertThat(rows.pagesTaken).hasValue(1);
    }

    @Test
    void aCursorLastsThirtySecondsFromEachPageAndIsThenGone() throws Exception {
        String cursor = json(pages.first("q", Answers.of(10), 1).orElseThrow())
                .get("cursor")
                .asText();
        for (int page = 0; page < 3; page++) {
            elapsed.addAndGet(30_000);
            cursor = json(pages.next("q", cursor, 1, Answers::unasked))
                    .get("cursor")
                    .asText();
        }
        String last = cursor;
        assertThatThrownBy(() -> pages.next("other", last, 1, Answers::unasked)).hasMessageContaining("another answer");

        elapsed.addAndGet(PinnedAnswers.HOLD_MILLIS + 1);

        assertThatThrownBy(() -> pages.next("q", last, 1, Answers::unasked))
                .isInstanceOfSatisfying(
                        Problem.class, gone -> assertThat(gone.status()).isEqualTo(410));
    }

    @Test
    void whenMemoryIsShortAndNothingCanMoveNewLargeAnswersWaitButNoCursorBreaksAndSmallAnswersPass()
            throws IOException {
        var cursors = new ArrayList<String>();
        for (Optional<AnswerPage> page; (page = pages.first("big", Answers.of(50_000), 1)).isPresent(); ) {
            cursors.add(json(page.get()).get("cursor").asText());
        }

        assertThat(cursors.size() * Answers.of(50_000).rows().memoryBytes()).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES);
        assertThat(pages.first("small", Answers.of(100), 1)).isPresent();
        assertThat(cursors)
                .allSatisfy(cursor -> assertThat(json(pages.next("big", cursor, 1, Answers::unasked))
                                .hasNonNull("cursor"))
                        .isTrue());
        elapsed.addAndGet(PinnedAnswers.HOLD_MILLIS + 1);
        assertThat(pages.first("giant", Answers.of(100_000_000), 1)).isPresent();
        assertThat(pages.first("giant", Answers.of(100_000_000), 1)).isEmpty();
    }

    @Test
    @KnownBug("an open revision is only on the node that made it")
    void aCursorIntoAnOpenAnswerOutlastsALostDisk(@TempDir Path emptyDisk) throws Exception {
        var restarted = new AnswerPages(
                () -> Schema.CDN, BUDGET_BYTES, new CursorFolder(emptyDisk, BUDGET_BYTES), elapsed::get);
        String cursor = json(pages.first("q", Answers.of(10), 4).orElseThrow())
                .get("cursor")
                .asText();

        assertThatCode(() -> restarted.next("q", cursor, 4, () -> Answers.of(10)))
                .doesNotThrowAnyException();
    }

    @Test
    void anotherNodeContinuesAStoredFinalAnswerAndNoOther(@TempDir Path elsewhere) throws Exception {
        var other = new AnswerPages(() -> Schema.CDN, BUDGET_BYTES, new CursorFolder(elsewhere, 0), elapsed::get);
        String cursor = json(pages.first("q", stored(7, 0, 42, List.of()), 4).orElseThrow())
                .get("cursor")
                .asText();
        Map<AnswerPages.Source, Integer> statuses = Map.of(
                () -> stored(8, 0, 42, List.of()), 410,
                () -> stored(7, 5_000, 42, List.of()), 410,
                () -> stored(7, 0, 43, List.of()), 410,
                () -> stored(7, 0, 42, List.of("lax")), 410,
                () -> {
                            throw new Problem(404, "deleted");
                        },
                        410,
                () -> {
                            throw new Problem(503, "catching up");
                        },
                        503,
                () -> Answers.of(10), 503);

        statuses.forEach((source, status) -> assertThatThrownBy(() -> other.next("q", cursor, 4, source))
                .isInstanceOfSatisfying(
                        Problem.class, refusal -> assertThat(refusal.status()).isEqualTo(status)));

        assertThat(text(other.next("q", cursor, 4, () -> stored(7, 0, 42, List.of()))))
                .contains("[{\"n\":4},")
                .isEqualTo(text(pages.next("q", cursor, 4, Answers::unasked)));
    }

    @Test
    void aStoredFinalsCursorOutlastsARestartThoughItsQueryIsGoneOrItsBodyIsLeftOut(@TempDir Path folder)
            throws Exception {
        var first =
                new AnswerPages(() -> Schema.CDN, BUDGET_BYTES, new CursorFolder(folder, BUDGET_BYTES), elapsed::get);
        Answer answer = stored(7, 5_000, 42, List.of());
        String cursor =
                json(first.first("q", answer, 4).orElseThrow()).get("cursor").asText();
        String expected = text(first.next("q", cursor, 4, Answers::unasked));
        AnswerPages.LookBackSource store = question -> {
            assertThat(question)
                    .isEqualTo(new OneTimeQuestion(sqlOf(7), answer.window(), SqlRequestParser.DEFAULT_TIMEOUT_MILLIS));
            return answer;
        };

        for (AnswerPages.Source source : List.<AnswerPages.Source>of(
                () -> {
                    throw new Problem(404, "deleted");
                },
                () -> {
                    throw new Problem(400, "no body");
                },
                () -> stored(8, 5_000, 42, List.of()),
                () -> Answers.of(10))) {
            var restarted = new AnswerPages(
                    () -> Schema.CDN, BUDGET_BYTES, new CursorFolder(folder, BUDGET_BYTES), elapsed::get);
            assertThat(text(restarted.next("q", cursor, PageRequest.first(4), source, store)))
                    .isEqualTo(expected);
        }
    }

    @Test
    void aTokenWithAConditionCanUseItsOwnCursorsAndNoOthers(@TempDir Path folder) throws Exception {
        for (Answer answer : List.of(Answers.of(10), stored(7, 5_000, 42, List.of()))) {
            var node = new AnswerPages(
                    () -> Schema.CDN, BUDGET_BYTES, new CursorFolder(folder, BUDGET_BYTES), elapsed::get);
            for (PageRequest other : List.of(PageRequest.first(4), ofCustomer("rival"))) {
                String cursor = json(node.first("q", answer, other).orElseThrow())
                        .get("cursor")
                        .asText();
                AnswerPages.Source hidden = () -> {
                    throw new Problem(404, "not this token's");
                };

                assertThat(json(node.next("q", cursor, other, hidden, _ -> hidden.get()))
                                .get("rows"))
                        .hasSize(4);
                assertThatThrownBy(() -> node.next("q", cursor, ofCustomer("shop"), hidden, _ -> answer))
                        .hasMessageContaining("gone");
                var restarted = new AnswerPages(
                        () -> Schema.CDN, BUDGET_BYTES, new CursorFolder(folder, BUDGET_BYTES), elapsed::get);
                assertThatThrownBy(() -> restarted.next("q", cursor, ofCustomer("shop"), hidden, _ -> answer))
                        .hasMessageContaining("gone");
            }
        }
    }

    @Test
    void aTokenThatTakesAllTheCursorsThatItCanLeavesMemoryAndDiskForAnother(@TempDir Path folder) throws Exception {
        var node = new AnswerPages(() -> Schema.CDN, 200_000, new CursorFolder(folder, 20_000, _ -> {}), elapsed::get);
        Answer answer = stored(7, 50, 42, List.of());
        int taken = 0;
        while (node.first("q" + taken, answer, ofCustomer("rival")).isPresent()) {
            taken++;
        }
        int files = folder.toFile().list().length;

        assertThat(node.first("the other query", answer, ofCustomer("shop"))).isPresent();
        assertThat(folder.toFile().list()).hasSizeGreaterThan(files);
    }

    private static PageRequest ofCustomer(String owner) {
        var scope = new ReaderScope(owner, Optional.of("status = 7"), List.of(), Quota.UNLIMITED);
        return new PageRequest(4, 0, RowSelection.ALL, HeadingDetailLevel.FULL, scope);
    }

    @Test
    void aCursorIntoOpenRowsOfOuterSqlOutlastsARestart(@TempDir Path folder) throws Exception {
        List<Row> all = IntStream.range(0, 5_000)
                .mapToObj(n -> new Row(
                        List.of(
                                new Row.Exact(n % 2 == 0 ? Boolean.TRUE : new Row.Json("[" + n + "]")),
                                new Row.Bounded(n + 0.5, (long) n, null)),
                        n % 3 == 0))
                .toList();
        var answer = new Answer(
                new Span(0, 5_000),
                "r",
                false,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of("a", "b"),
                new OfOuterSql(all),
                null,
                List.of(),
                List.of());
        pages = new AnswerPages(() -> Schema.CDN, BUDGET_BYTES, new CursorFolder(folder, BUDGET_BYTES), elapsed::get);
        String cursor = json(pages.first("q", answer, 2_000).orElseThrow())
                .get("cursor")
                .asText();
        String before = text(pages.next("q", cursor, 100, () -> answer));

        var restarted =
                new AnswerPages(() -> Schema.CDN, BUDGET_BYTES, new CursorFolder(folder, BUDGET_BYTES), elapsed::get);

        assertThat(text(restarted.next("q", cursor, 100, () -> answer)))
                .isEqualTo(before)
                .contains("{\"a\":[2099],\"b\":2099.5,\"_bounds\":{\"b\":[2099,null]}}");
    }

    private record OfOuterSql(List<Row> all) implements Rows {
        @Override
        public int count() {
            return all.size();
        }

        @Override
        public long memoryBytes() {
            return 1_000;
        }

        @Override
        public OptionalLong fingerprint() {
            return OptionalLong.of(7);
        }

        @Override
        public List<Row> page(int offset, int limit) {
            return all.subList(offset, Math.min(all.size(), offset + limit));
        }
    }

    private static String sqlOf(long plan) {
        return "SELECT count(*) AS n FROM requests WHERE status = " + plan;
    }

    private static Answer stored(long plan, long start, long through, List<String> writtenOff) {
        var rows = new Answers.Counting(10) {
            @Override
            public Optional<Plan> storedUnder() {
                return Optional.of(Plan.compile(Schema.CDN, sqlOf(plan)));
            }
        };
        return new Answer(
                new Span(start, start + 5_000),
                "r",
                true,
                true,
                List.of(new Answer.Coverage("fra", through, true, 0, Set.of())),
                List.of(),
                writtenOff,
                List.of("n"),
                rows,
                null,
                List.of(),
                List.of());
    }

    private static JsonNode json(AnswerPage page) throws IOException {
        return Web.json(text(page));
    }

    private static String text(AnswerPage page) throws IOException {
        var out = new ByteArrayOutputStream();
        page.writeTo(out);
        return out.toString(UTF_8);
    }
}
