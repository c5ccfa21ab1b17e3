package skycube.lab.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;
import skycube.lab.cluster.NodeProcess;

/** Times a hub's answers about a {@link MonthOfFinals}, and compares each with DuckDB's over Parquet. */
record HistoryQuestions(NodeHttpClient hub, NodeProcess process, ParquetHistory parquet, MonthOfFinals month) {
    static final String ALL = "SELECT count(*), sum(volume) FROM answers.traffic WHERE final";

    private static final int READERS = 50;

    private static final String BILLING = """
            WITH steps AS (SELECT customer, step, sum(volume) * 8 / 300 AS rate FROM answers.traffic WHERE final GROUP BY customer, step)
            SELECT floor(list(rate ORDER BY rate DESC)[1 + %d * 288 // 20])::BIGINT AS billed, floor(max(rate))::BIGINT AS peak
            FROM steps GROUP BY customer ORDER BY customer""";

    /** Each run reads other customers. */
    void timeAll(int run) throws Exception {
        int first = run * (1 + READERS);
        compare("one customer by the minute", List.of(ofCustomer(first)));
        compare(
                READERS + " such readers at once",
                IntStream.rangeClosed(first + 1, first + READERS)
                        .mapToObj(this::ofCustomer)
                        .toList());
        checkSum();
        compare("95th-percentile billing", List.of(BILLING.formatted(month.days())));
        long start = month.from() + (100 + 300L * run) * MonthOfFinals.MINUTE_MILLIS;
        Stopwatch.print("one old window", () -> hub.read("/v1/queries/traffic/windows/" + start));
    }

    void checkSum() throws Exception {
        compare("a sum over all", List.of(ALL));
    }

    /** The hub is asked all at once, and DuckDB one after the other. Replies are parsed afterwards, since clients have their own machines. */
    private void compare(String what, List<String> questions) throws Exception {
        var replies = new ConcurrentHashMap<String, byte[]>();
        String ofHub = Stopwatch.atHub(process, () -> {
            try (var tasks = new Tasks()) {
                questions.forEach(sql -> tasks.start(() -> replies.put(sql, ask(sql))));
                tasks.join();
            }
        });
        var truths = new ArrayList<List<List<Long>>>();
        String ofParquet = Stopwatch.here(() -> {
            for (String sql : questions) {
                truths.add(parquet.ask(sql));
            }
        });
        System.out.printf("%s: %s; Parquet %s%n", what, ofHub, ofParquet);
        for (int place = 0; place < questions.size(); place++) {
            JsonNode reply = NodeHttpClient.JSON.readTree(replies.get(questions.get(place)));
            List<List<Long>> rows = reply.path("rows")
                    .valueStream()
                    .map(row -> row.valueStream().map(JsonNode::asLong).toList())
                    .toList();
            if (!rows.equals(truths.get(place))) {
                throw new IllegalStateException("the hub's answer is wrong: " + questions.get(place));
            }
        }
    }

    private String ofCustomer(int number) {
        return "SELECT epoch_ms(window_start) AS time, volume FROM answers.traffic WHERE final AND customer = '%s' ORDER BY 1"
                .formatted(MonthOfFinals.customer(number * 31 % month.customers()));
    }

    /** One page holds 69 days by the minute. */
    private byte[] ask(String sql) throws IOException, InterruptedException {
        String body =
                NodeHttpClient.JSON.writeValueAsString(Map.of("sql", sql, "from", month.from(), "to", month.to()));
        HttpRequest request = hub.request("/v1/sql?limit=100000")
                .timeout(Duration.ofMinutes(10))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<byte[]> reply = hub.transport().client().send(request, HttpResponse.BodyHandlers.ofByteArray());
        if (reply.statusCode() != 200) {
            throw new IOException(sql + " has failed: " + NodeHttpClient.JSON.readTree(reply.body()));
        }
        return reply.body();
    }
}
