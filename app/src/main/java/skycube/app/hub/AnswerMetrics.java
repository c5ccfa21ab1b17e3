package skycube.app.hub;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Metrics;
import skycube.hub.model.Answer;
import skycube.sql.Row;

/**
 * One answer as Prometheus samples: a row's group columns become labels, and each other value a sample with its bounds.
 */
record AnswerMetrics(String query, List<String> keyColumns, Answer answer) {
    /** The rows that are read at a time. */
    static final int PAGE_ROWS = 1_000;

    /** Reports rows until there are that many, or until the text is that long, and then says how many are left out. */
    void report(int limit, long maxLength, Metrics metrics) {
        String[] labels = {"query", query};
        reportHeading(labels, metrics);
        reportSites(metrics);
        // Labels come from records, so an attacker could give them all one hash. A sorted map stays fast.
        var seen = new TreeMap<String[], Integer>(Arrays::compare);
        int wanted = Math.min(limit, answer.rows().count());
        int reported = 0;
        while (reported < wanted && metrics.length() < maxLength) {
            for (Row row : answer.rows().portion(reported, Math.min(PAGE_ROWS, wanted - reported))) {
                if (metrics.length() < maxLength) {
                    report(row, seen, metrics);
                    reported++;
                }
            }
        }
        metrics.gauge(
                "skycube_answer_rows_omitted",
                "Rows of the answer that this scrape leaves out.",
                answer.rows().count() - reported,
                labels);
        if (answer.unlisted() != null) {
            answer.unlisted().forEach((column, bounds) -> reportUnlisted(column, bounds, metrics));
        }
    }

    private void reportHeading(String[] labels, Metrics metrics) {
        metrics.gauge(
                "skycube_answer_window_end_timestamp_seconds",
                "When the answer's window ends.",
                answer.window().end() / 1e3,
                labels);
        metrics.flag("skycube_answer_final", "Whether the answer is final.", answer.isFinal(), labels);
        metrics.flag(
                "skycube_answer_exact",
                "Whether the answer is exact for the sites that it covers.",
                answer.exact(),
                labels);
        metrics.gauge(
                "skycube_answer_rows",
                "Rows in the answer, those beyond the limit included.",
                answer.rows().count(),
                labels);
    }

    private void reportUnlisted(String column, Row.Bounded bounds, Metrics metrics) {
        String[] labels = {"query", query, "column", column};
        metrics.gauge(
                "skycube_answer_unlisted_low",
                "A row that the degraded answer does not list has at least this.",
                or(bounds.low(), Double.NEGATIVE_INFINITY),
                labels);
        metrics.gauge(
                "skycube_answer_unlisted_high",
                "A row that the degraded answer does not list has at most this.",
                or(bounds.high(), Double.POSITIVE_INFINITY),
                labels);
    }

    private void reportSites(Metrics metrics) {
        String help =
                "Sites that the answer covers, covers completely, misses, leaves out, or has after a loss of data or with silent producers.";
        ObjLongConsumer<String> sites =
                (state, count) -> metrics.gauge("skycube_answer_sites", help, count, "query", query, "state", state);
        sites.accept("covered", answer.sites().size());
        sites.accept(
                "complete",
                answer.sites().stream().filter(Answer.Coverage::complete).count());
        sites.accept("missing", answer.missing().size());
        sites.accept("written_off", answer.writtenOff().size());
        sites.accept(
                "data_loss",
                answer.sites().stream().filter(Answer.Coverage::dataLoss).count());
        sites.accept(
                "silent_producers",
                answer.sites().stream()
                        .filter(site -> site.silentProducers() > 0)
                        .count());
    }

    private void report(Row row, Map<String[], Integer> seen, Metrics metrics) {
        List<String> labels = labels(row, seen);
        if (row.maybe()) {
            metrics.flag(
                    "skycube_answer_maybe",
                    "Marks a row that may not belong to the truth.",
                    true,
                    labels.toArray(String[]::new));
        }
        for (int i = 0; i < answer.columns().size(); i++) {
            if (!keyColumns.contains(answer.columns().get(i))) {
                var column = Stream.concat(
                        labels.stream(), Stream.of("column", answer.columns().get(i)));
                report(row.values().get(i), column.toArray(String[]::new), metrics);
            }
        }
    }

    private static void report(Row.Value value, String[] labels, Metrics metrics) {
        switch (value) {
            case Row.Bounded bounded -> report(bounded, labels, metrics);
            case Row.Exact(Number number) -> report(new Row.Bounded(number, number, number), labels, metrics);
            case Row.Exact(Boolean flag) -> report(new Row.Exact(flag ? 1L : 0L), labels, metrics);
            case Row.Exact _ -> {}
        }
    }

    /** A value has no estimate while all that bears on it is withheld, and its bounds matter most then. */
    private static void report(Row.Bounded bounded, String[] labels, Metrics metrics) {
        if (bounded.estimate() instanceof Number estimate) {
            metrics.gauge(
                    "skycube_answer_value", "A value of the answer, or its estimate.", estimate.doubleValue(), labels);
        }
        metrics.gauge(
                "skycube_answer_low",
                "The truth is at least this.",
                or(bounded.low(), Double.NEGATIVE_INFINITY),
                labels);
        metrics.gauge(
                "skycube_answer_high",
                "The truth is at most this.",
                or(bounded.high(), Double.POSITIVE_INFINITY),
                labels);
    }

    /** Rows that would have equal labels, as when SELECT leaves out a group column, are told apart by a number. */
    private List<String> labels(Row row, Map<String[], Integer> seen) {
        var labels = new LinkedHashMap<String, String>(Map.of("query", query));
        for (int i = 0; i < answer.columns().size(); i++) {
            if (keyColumns.contains(answer.columns().get(i)) && row.values().get(i) instanceof Row.Exact exact) {
                String name = answer.columns().get(i);
                boolean isFree = name.matches("[A-Za-z]\\w*") && !name.matches("query|column|repeat|group_\\d+");
                labels.put(isFree ? name : "group_" + i, String.valueOf(exact.value()));
            }
        }
        int repeat = seen.merge(labels.values().toArray(String[]::new), 1, Integer::sum);
        if (repeat > 1) {
            labels.put("repeat", Integer.toString(repeat));
        }
        return labels.entrySet().stream()
                .flatMap(label -> Stream.of(label.getKey(), label.getValue()))
                .toList();
    }

    private static double or(@Nullable Number end, double open) {
        return end == null ? open : end.doubleValue();
    }
}
