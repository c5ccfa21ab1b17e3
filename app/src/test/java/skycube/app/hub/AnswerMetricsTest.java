package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.app.answers.Answers;
import skycube.app.http.Metrics;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.sql.Row;

class AnswerMetricsTest {
    @Test
    void boundsBecomeSamplesAndNoTwoRowsShareTheirLabels() {
        var open = new Row(List.of(new Row.Exact("a"), new Row.Exact(200L), new Row.Bounded(7L, 5L, null)), true);
        var twin = new Row(List.of(new Row.Exact("a"), new Row.Exact(200L), new Row.Exact(0.5)), false);
        var empty = new Row(List.of(new Row.Exact("b"), new Row.Exact(200L), new Row.Exact(null)), false);
        var answer = new Answer(
                new Span(0, 5_000),
                "r",
                false,
                false,
                List.of(new Answer.Coverage("fra", 1, true, 0, Set.of(), true, 0)),
                List.of("syd"),
                List.of("ams"),
                List.of("query", "status", "count(*)"),
                Answers.listing(open, twin, empty),
                null,
                List.of(),
                List.of());
        var metrics = new Metrics();

        new AnswerMetrics("q", List.of("query", "status"), answer).report(10, Long.MAX_VALUE, metrics);

        String labels = "{query=\"q\",group_0=\"a\",status=\"200\"";
        assertThat(new String(metrics.toBytes(), UTF_8))
                .doesNotContain("\"b\"")
                .contains(
                        "skycube_answer_sites{query=\"q\",state=\"missing\"} 1\n",
                        "skycube_answer_sites{query=\"q\",state=\"written_off\"} 1\n",
                        "skycube_answer_sites{query=\"q\",state=\"data_loss\"} 1\n",
                        "skycube_answer_maybe" + labels + "} 1\n",
                        "skycube_answer_value" + labels + ",column=\"count(*)\"} 7\n",
                        "skycube_answer_low" + labels + ",column=\"count(*)\"} 5\n",
                        "skycube_answer_high" + labels + ",column=\"count(*)\"} +Inf\n",
                        "skycube_answer_value" + labels + ",repeat=\"2\",column=\"count(*)\"} 0.5\n");
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void labelsWithEqualHashesDoNotMakeAScrapeEndless() {
        Row[] rows = IntStream.range(1 << 17, 1 << 18)
                .mapToObj(n -> Integer.toBinaryString(n).replace("0", "Aa").replace("1", "BB"))
                .map(domain -> new Row(List.of(new Row.Exact(domain)), false))
                .toArray(Row[]::new);
        var metrics = new Metrics();

        new AnswerMetrics("q", List.of("n"), Answers.of(0, "r", true, Answers.listing(rows)))
                .report(rows.length, Long.MAX_VALUE, metrics);

        assertThat(new String(metrics.toBytes(), UTF_8)).contains("skycube_answer_rows_omitted{query=\"q\"} 0");
    }

    @Test
    void aScrapeThatIsCutShortByRowsOrByLengthSaysHowManyItOmits() throws IOException {
        assertThat(scrape(Answers.of(2_500), 100_000, Long.MAX_VALUE))
                .contains("column=\"n\"} 2499\n", "skycube_answer_rows_omitted{query=\"q\"} 0\n");
        assertThat(scrape(Answers.of(2_500), 1_200, Long.MAX_VALUE))
                .contains("skycube_answer_rows_omitted{query=\"q\"} 1300\n");

        String cut = scrape(Answers.of(2_500), 100_000, 50_000);
        long shown = cut.lines()
                .filter(line -> line.startsWith("skycube_answer_value"))
                .count();
        assertThat(cut)
                .hasSizeBetween(50_000, 51_000)
                .contains("skycube_answer_rows_omitted{query=\"q\"} " + (2_500 - shown) + "\n");
    }

    @Test
    void theBoundsOfRowsThatAreNotListedAreReported() throws IOException {
        var degraded = new Answer(
                new Span(0, 5_000),
                "r",
                false,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of("n"),
                Answers.listing(),
                Map.of("n", new Row.Bounded(1L, 1L, 20L)),
                List.of(),
                List.of());

        assertThat(scrape(degraded, 10, Long.MAX_VALUE))
                .contains("skycube_answer_unlisted_high{query=\"q\",column=\"n\"} 20\n");
    }

    @Test
    void aValueWithoutAnEstimateStillHasItsBounds() throws IOException {
        var withheld = new Row(List.of(new Row.Bounded(null, 0L, 9_000L)), false);
        var answer = new Answer(
                new Span(0, 5_000),
                "r",
                false,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of("worst"),
                Answers.listing(withheld),
                null,
                List.of(),
                List.of());

        assertThat(scrape(answer, 10, Long.MAX_VALUE))
                .contains(
                        "skycube_answer_low{query=\"q\",column=\"worst\"} 0\n",
                        "skycube_answer_high{query=\"q\",column=\"worst\"} 9000\n")
                .doesNotContain("skycube_answer_value");
    }

    private static String scrape(Answer answer, int limit, long maxLength) throws IOException {
        var metrics = new Metrics();
        new AnswerMetrics("q", List.of(), answer).report(limit, maxLength, metrics);
        var text = new ByteArrayOutputStream();
        metrics.writeTo(text);
        return text.toString(UTF_8);
    }
}
