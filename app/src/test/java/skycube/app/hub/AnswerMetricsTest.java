package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.app.answers.Answers;
import skycube.app.http.Metrics;
import skycube.cube.Span;
import skycube.hub.Answer;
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
                List.of(),
                List.of("syd"),
                List.of(),
                List.of("query", "status", "count(*)"),
                Answers.listing(open, twin, empty),
                null,
                List.of(),
                List.of());
        var metrics = new Metrics();

        new AnswerMetrics("q", List.of("query", "status"), answer).report(10, metrics);

        String labels = "{query=\"q\",group_0=\"a\",status=\"200\"";
        assertThat(new String(metrics.toBytes(), UTF_8))
                .doesNotContain("\"b\"")
                .contains(
                        "skycube_answer_sites{query=\"q\",state=\"missing\"} 1\n",
                        "skycube_answer_maybe" + labels + "} 1\n",
                        "skycube_answer_value" + labels + ",column=\"count(*)\"} 7\n",
                        "skycube_answer_low" + labels + ",column=\"count(*)\"} 5\n",
                        "skycube_answer_high" + labels + ",column=\"count(*)\"} +Inf\n",
                        "skycube_answer_value" + labels + ",repeat=\"2\",column=\"count(*)\"} 0.5\n");
    }
}
