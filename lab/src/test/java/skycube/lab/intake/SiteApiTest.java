package skycube.lab.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnknownFieldSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.NodeHttpClient.Reply;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Traffic;
import skycube.testing.UsesProcesses;

/** A site's HTTP port, on three real nodes that are cut off from both hubs throughout. */
@UsesProcesses
class SiteApiTest {
    private static final String NDJSON = "application/x-ndjson";

    @TempDir
    private static Path folder;

    private static Cluster cluster;
    private static List<NodeHttpClient> producers;
    private static List<NodeHttpClient> operators;

    @BeforeAll
    static void start() throws Exception {
        cluster = Cluster.start(TopologyBuilder.local(1), folder);
        cluster.link("s0").cut(true);
        producers = cluster.clients().ingestAt("s0");
        operators = cluster.clients().nodesOf("s0");
    }

    @AfterAll
    static void stop() throws IOException {
        try (Cluster stopping = cluster) {
            assertThat(stopping.crashes()).isEmpty();
        }
    }

    @Test
    void aRetryAtAnyNodeInAnyEncodingGetsTheSameReceiptAndAnythingOlderIsAConflict() throws Exception {
        byte[] body = (line(now(), "/once") + line(now(), "/x").replace("200", "\"\\ud800é\"")).getBytes(UTF_8);

        Reply first = post(0, body, named("retrier", 7));

        assertThat(first.body().toString())
                .contains("\"saved\":1,", "[{\"line\":2,\"error\":\"status: expected an integer");
        assertThat(post(1, gzip(body), named("retrier", 7, "Content-Encoding", "gzip")))
                .isEqualTo(first);
        assertThat(post(2, Zstd.compress(body), named("retrier", 7, "Content-Encoding", "zstd")))
                .isEqualTo(first);
        for (Reply conflict :
                List.of(post(1, body, named("retrier", 6)), post(2, bytes("oops"), named("retrier", 7)))) {
            assertThat(conflict.status()).isEqualTo(409);
            assertThat(conflict.body().path("newest_sequence").asLong()).isEqualTo(7);
        }
        assertThat(post(1, bytes(line(now(), "/once") + "oops"), named("retrier", 7))
                        .body()
                        .toString())
                .contains("\"status\":409", "\"rejected\":[{\"line\":2,", "\"rejected_count\":1");
        assertThat(exported(0, first, "/once")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.1", "1.0"})
    void aBodyWithoutANameIsARetryIfItsSenderGaveUpWaitingAndANewBatchIfItGotA200(String httpVersion) throws Exception {
        String path = "/unnamed-" + httpVersion;
        String body = line(now(), path);
        NodeProcess slow = cluster.node(producers.getFirst().name());
        slow.pause();
        try (Socket impatient = connect(0)) {
            impatient.getOutputStream().write(rawPost(httpVersion, body));
        } finally {
            slow.resume();
        }
        Wait.until("the first is saved", Duration.ofMinutes(1), () -> saved(path) == 1);

        assertThat(post(1, bytes(body), "Content-Type", NDJSON).status()).isEqualTo(200);
        assertThat(saved(path)).isEqualTo(1);
        assertThat(post(2, bytes(body), "Content-Type", NDJSON).status()).isEqualTo(200);
        assertThat(saved(path)).isEqualTo(2);
    }

    @Test
    void aSenderThatClosesOnlyItsOwnSideGetsIts200SoAnEqualBodyIsANewBatch() throws Exception {
        String body = line(now(), "/half-closed");

        assertThat(exchange(body)).startsWith("HTTP/1.1 200").contains("\"saved\":1");
        assertThat(post(1, bytes(body), "Content-Type", NDJSON).status()).isEqualTo(200);
        assertThat(saved("/half-closed")).isEqualTo(2);
    }

    @Test
    void anEqualBodyIsANewBatchAfterASenderHasReadNothingButItsStatus() throws Exception {
        String body = line(now(), "/status-only");
        try (Socket socket = connect(0)) {
            socket.getOutputStream().write(rawPost("1.1", body));
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
        }

        assertThat(post(1, bytes(body), "Content-Type", NDJSON).status()).isEqualTo(200);
        assertThat(saved("/status-only")).isEqualTo(2);
    }

    @Test
    void anEqualBodyUnderAnotherMappingIsNoRetry() throws Exception {
        String body = line(now(), "/unmapped").replace("{", "{\"uri\":\"/remapped\",");
        try (Socket impatient = connect(0)) {
            impatient.getOutputStream().write(rawPost("1.1", body));
        }
        Wait.until("the first is saved", Duration.ofMinutes(1), () -> saved("/unmapped") == 1);

        NodeHttpClient api = producers.getFirst();
        Reply mapped = api.send(api.request("/v1/records?map=path=target+uri")
                .header("Content-Type", NDJSON)
                .POST(BodyPublishers.ofString(body)));

        assertThat(mapped.status()).isEqualTo(200);
        assertThat(saved("/remapped")).isEqualTo(1);
    }

    @Test
    void aReplyToAProducerWithoutANameIsUnder4096BytesWhateverItsBadLines() throws Exception {
        String good = line(now(), "/short");
        for (String status : List.of("null", '"' + "\\u0001😀".repeat(2_000) + '"')) {
            String bad = good.replace(":200", ":" + status).repeat(200);
            for (String body : List.of(bad, good + bad)) {
                String reply = exchange(body);

                assertThat(bytes(reply).length).isLessThan(4_096);
                assertThat(reply).contains("\"rejected_count\":200", "\"error\":\"status: ");
            }
        }
    }

    @Test
    void aNamedProducerIsToldWhereAllItsBadLinesAreAlsoOnARetry() throws Exception {
        String good = line(now(), "/among");
        byte[] body = bytes(good + "{}\n".repeat(150) + "\n{}\n" + good + "{}\n");

        Reply first = post(0, body, named("keeper", 1));

        assertThat(first.body().path("rejected_lines")).hasToString("[[2,153],[155,155]]");
        assertThat(post(1, body, named("keeper", 1))).isEqualTo(first);
        assertThat(post(2, bytes("{}\n".repeat(101)), named("keeper", 2)).body().path("rejected_lines"))
                .hasToString("[[1,101]]");
    }

    @Test
    void anExportAtAnyNodeHasTheBatchWhoseReceiptHasJustCome() throws Exception {
        for (int i = 0; i < 30; i++) {
            Reply receipt = post(i % 3, bytes(line(now(), "/fresh" + i)), named("hasty", i));

            assertThat(exported(i / 3 % 3, receipt, "/fresh" + i)).hasSize(1);
        }
    }

    @Test
    void aRetryGetsItsReceiptEvenAfterItsOnlyRecordHasGrownTooOld() throws Exception {
        long tooOldAt = now() + 8_000;
        byte[] body = bytes(line(tooOldAt - Duration.ofDays(7).toMillis(), "/old"));
        Reply first = post(0, body, named("slow", 1));
        Wait.until(tooOldAt + 1_000);

        assertThat(first.body().path("late").asInt()).isEqualTo(1);
        assertThat(post(1, body, named("slow", 1))).isEqualTo(first);
        assertThat(post(1, body, named("slow", 2)).status()).isEqualTo(400);
        assertThat(exported(0, first, "/old").getFirst().path("booked"))
                .isEqualTo(first.body().path("sealed_before"));
    }

    @Test
    void aBatchThatIsMeantForAnotherSiteIsNotSaved() throws Exception {
        Reply refused = post(0, bytes(line(now(), "/misdirected")), named("moved", 1, "Skycube-Site", "elsewhere"));
        assertProblem(421, "belongs to", refused);

        String site = refused.body().path("site").asText();
        Reply anotherBody = post(0, bytes(line(now(), "/directed")), named("moved", 1, "Skycube-Site", site));
        assertThat(anotherBody.status()).isEqualTo(200);
    }

    @Test
    void eachKindOfBadRequestGetsItsStatusAndAReason() throws Exception {
        byte[] good = bytes(line(now(), "/refused"));

        assertProblem(400, "no records", post(0, new byte[0], "Content-Type", NDJSON));
        assertProblem(400, "line 1: ts: missing", post(0, bytes("{}"), "Content-Type", NDJSON));
        assertProblem(400, "both", post(0, good, "Content-Type", NDJSON, "Skycube-Producer", "p"));
        assertProblem(400, "Skycube-Sequence", post(0, good, named("p", -1)));
        assertProblem(400, "Skycube-Producer", post(0, good, named("p".repeat(129), 1)));
        assertProblem(400, "needs both", post(0, good, "Content-Type", NDJSON, "Skycube-Sent-Through", "" + now()));
        assertProblem(400, "milliseconds", post(0, good, named("p", 1, "Skycube-Sent-Through", "" + now() / 1_000)));
        assertProblem(400, "any of /", post(0, good, named("a/b", 1, "Skycube-Sent-Through", "" + now())));
        assertProblem(400, "not valid gzip", post(0, good, named("p", 1, "Content-Encoding", "gzip")));
        assertProblem(400, "one array", post(0, bytes("[{}"), "Content-Type", "application/json"));
        assertProblem(413, "16 MiB", post(0, new byte[20 << 20], "Content-Type", NDJSON));
        assertProblem(
                413, "16 MiB", post(0, Zstd.compress(new byte[64 << 20]), named("p", 1, "Content-Encoding", "zstd")));
        assertProblem(415, "Content-Type", post(0, good, "Content-Type", "text/plain"));
        assertProblem(415, "Content-Encoding", post(0, good, named("p", 1, "Content-Encoding", "br")));
        assertProblem(400, "to: missing", operators.getFirst().get("/v1/records?from=0"));
        assertProblem(400, "nothing", sql(0, "SELECT nothing FROM requests", new Span(0, 5_000)));
        assertThat(operators.getFirst().read("/v1/rejected").toString())
                .contains("\"error\":\"ts: missing\",\"text\":\"{}\"");
    }

    @Test
    void anAgentsObjectCountsAsItIsAndAServersLineThroughItsFormat() throws Exception {
        String event = line(now() / 1_000, "/agent")
                .replace("\"ts\"", "\"@timestamp\"")
                .replace(":200", ":\"200\"");
        String logged =
                "[%s] \"GET /agent HTTP/2\" 200 - 0 9 7 - \"-\" \"-\" \"-\" \"a\" \"-\"".formatted(Instant.now());

        assertThat(post(0, bytes(event), "Content-Type", "application/json").status())
                .isEqualTo(200);
        assertThat(postText("?format=envoy&map=bytes=number+code;domain=default+b", logged)
                        .status())
                .isEqualTo(200);
        assertProblem(400, "found numbr", postText("?format=envoy&map=bytes=numbr+code", logged));
        assertThat(saved("/agent")).isEqualTo(2);
    }

    @Test
    void aBatchOfAShieldsLinesIsTakenAndSavesNothing() throws Exception {
        String line = """
                {"timestamp":%d,"host":"a.b","url":"/shield","response_status":200,"fastly_is_edge":false}""".formatted(now() / 1_000);

        assertThat(postText("?format=fastly", line).status()).isEqualTo(200);
        assertProblem(400, "no line is good", postText("?format=fastly", line + "\njunk"));
        assertThat(saved("/shield")).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    POST | /v1/logs             | Accept           | */*        | 400 | 3  | no line is good; line 1: ts: missing
    POST | /v1/logs?fromat=json | Accept           | */*        | 400 | 3  | unknown URL parameter
    POST | /v1/logs             | Authorization    | Bearer old | 401 | 16 | token
    POST | /v1/logs             | Content-Encoding | deflate    | 415 | 3  | Content-Encoding
    PUT  | /v1/logs             | Accept           | */*        | 405 | 3  | takes POST
    """)
    void anErrorOfOtlpIsAStatusMessageInTheEncodingOfItsRequest(
            String method, String path, String header, String value, int status, long code, String reason)
            throws Exception {
        byte[] oneEmptyRecord = HexFormat.of().parseHex("0a0412021200");
        String sameInJson = "{\"resourceLogs\": [{\"scopeLogs\": [{\"logRecords\": [{}]}]}]}";
        var request = producers.getFirst().request(path).setHeader(header, value);

        try (var http = HttpClient.newHttpClient()) {
            request.setHeader("Content-Type", "application/x-protobuf")
                    .method(method, BodyPublishers.ofByteArray(oneEmptyRecord));
            var binary = http.send(request.build(), BodyHandlers.ofByteArray());
            request.setHeader("Content-Type", "application/json").method(method, BodyPublishers.ofString(sameInJson));
            var json = http.send(request.build(), BodyHandlers.ofString());

            assertThat(List.of(binary.statusCode(), json.statusCode())).containsOnly(status);
            assertThat(binary.headers().firstValue("Content-Type")).hasValue("application/x-protobuf");
            var message = UnknownFieldSet.parseFrom(binary.body());
            assertThat(message.getField(1).getVarintList()).containsExactly(code);
            assertThat(message.getField(2).getLengthDelimitedList().getFirst().toStringUtf8())
                    .contains(reason);
            assertThat(json.headers().firstValue("Content-Type")).hasValue("application/json");
            assertThat(json.body())
                    .startsWith("{\"code\":" + code + ",\"message\":")
                    .contains(reason);
        }
    }

    @Test
    void aLogThatIsFlushedEveryEightSecondsIsPunctualFromItsSecondFlushOn() throws Exception {
        Wait.until(
                "the seal to catch up",
                Duration.ofMinutes(2),
                () -> flush(now()).path("sealed_before").asLong() > now() - 9_000);
        flush(now() - 8_000);
        long oldestUnflushed = now();
        Wait.until(oldestUnflushed + 8_000);

        assertThat(flush(oldestUnflushed).path("late").asInt()).isZero();
    }

    @Test
    void farMoreThanANodesHeapAtOnceIsSavedOrPutOffAndNothingElse() throws Exception {
        byte[] body = new Traffic(Profile.DEFAULT, "s0").lines(30_000, now(), now() + 1, 500);
        var replies = new ArrayList<FutureTask<Reply>>();
        for (int i = 0; i < 60; i++) {
            replies.add(new FutureTask<>(() -> post(0, body, "Content-Type", NDJSON)));
            Thread.ofVirtual().start(replies.getLast());
        }

        var statuses = new HashSet<Integer>();
        for (var reply : replies) {
            statuses.add(reply.get().status());
        }
        assertThat(statuses).contains(200).isSubsetOf(200, 429, 503);
    }

    @Test
    void sqlAtEveryNodeIsWhatDuckDbMakesOfTheRecordsThatWereSent() throws Exception {
        // Ahead of the other tests' records, and so still open.
        var span = new Span(Span.sliceOf(now()) + 400_000, Span.sliceOf(now()) + 420_000);
        byte[] body = new Traffic(Profile.DEFAULT.withDomains(300), "s0")
                .lines(40_000, span.start() - 2_000, span.end() + 2_000);
        Reply receipt = post(0, body, "Content-Type", NDJSON);
        Path sent = Files.write(folder.resolve("sent.ndjson"), body);
        String median = "percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes)";
        String tail = "percentile_disc(0.99) WITHIN GROUP (ORDER BY latency_us) FILTER (WHERE status = 200)";
        List<String> queries = List.of(
                "SELECT domain, count(*) AS n, max(bytes) AS most FROM requests GROUP BY domain ORDER BY domain",
                "SELECT %s AS m, %s AS t FROM requests".formatted(median, tail),
                "SELECT status, site, domain, %s AS t FROM requests GROUP BY status, site, domain ORDER BY status, domain"
                        .formatted(tail),
                "SELECT region, domain, %s AS m FROM requests GROUP BY region, domain HAVING count(*) > 20 ORDER BY m DESC, domain LIMIT 5"
                        .formatted(median),
                "SELECT count(*) AS n FROM requests WHERE site = 'elsewhere'");

        for (int query = 0; query < queries.size(); query++) {
            awaitApplied(query % 3, receipt);
            JsonNode answer = sql(query % 3, queries.get(query), span).body();

            assertThat(answer.path("exact").asBoolean()).as(answer.toString()).isTrue();
            assertThat(answer.path("rows")
                            .valueStream()
                            .map(row -> row.valueStream().map(JsonNode::asText).toList()))
                    .isEqualTo(duckDb(sent, span, queries.get(query)));
        }
    }

    @Test
    void anAnswerAboutASealedSpanIsFinalAndTheSameAtEveryNode() throws Exception {
        long time = now() + 1_000;
        var span = new Span(Span.sliceOf(time), Span.sliceOf(time) + 5_000);
        String query = "SELECT count(*) AS n FROM requests WHERE path = '/sealed'";
        assertThat(post(0, bytes(line(time, "/sealed")), "Content-Type", NDJSON)
                        .body()
                        .path("late")
                        .asInt())
                .isZero();

        var answers = new HashSet<JsonNode>();
        for (int node : List.of(0, 1, 2)) {
            Wait.until(
                    "the seal",
                    Duration.ofMinutes(2),
                    () -> sql(node, query, span).body().path("final").asBoolean());
            answers.add(sql(node, query, span).body());
        }
        assertThat(answers).singleElement().asString().contains("\"rows\":[{\"n\":1}]", "\"complete\":true");
    }

    private static List<List<String>> duckDb(Path records, Span span, String query) throws SQLException {
        try (var duck = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duck.createStatement()) {
            statement.execute(
                    "CREATE VIEW requests AS SELECT *, 's0' AS site, 'europe' AS region FROM read_ndjson('%s') WHERE ts >= %d AND ts < %d"
                            .formatted(records, span.start(), span.end()));
            var rows = new ArrayList<List<String>>();
            for (ResultSet results = statement.executeQuery(query); results.next(); ) {
                rows.add(new ArrayList<>());
                for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
                    rows.getLast().add(String.valueOf(results.getObject(column)));
                }
            }
            return rows;
        }
    }

    /** The records with that path among those that the node exports for the minute that the receipt left open. */
    private static List<JsonNode> exported(int node, Reply receipt, String path) throws Exception {
        long from = receipt.body().path("sealed_before").asLong();
        try (InputStream in = operators.get(node).open("/v1/records?from=%d&to=%d".formatted(from, now() + 60_000))) {
            var found = new ArrayList<JsonNode>();
            NodeHttpClient.JSON
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(in)
                    .forEachRemaining(record -> {
                        if (record.path("path").asText().equals(path)) {
                            assertThat(record.path("position"))
                                    .isEqualTo(receipt.body().path("position"));
                            found.add(record);
                        }
                    });
            return found;
        }
    }

    private static void awaitApplied(int node, Reply receipt) throws IOException, InterruptedException {
        var open = new Span(Span.sliceOf(now()) + 900_000, Span.sliceOf(now()) + 905_000);
        Wait.until(
                "the node to apply " + receipt,
                Duration.ofMinutes(1),
                () -> sql(node, "SELECT count(*) AS n FROM requests", open)
                                .body()
                                .at("/sites/s0/through")
                                .asLong()
                        >= receipt.body().required("position").asLong());
    }

    @Test
    void aQuestionThatRulesOutTheSiteIsNotFinalBeforeItsSpanHasEnded() throws Exception {
        String sql = "SELECT count(*) AS n FROM requests WHERE site = 'elsewhere'";
        long now = Span.sliceOf(System.currentTimeMillis());

        assertThat(sql(0, sql, new Span(now, now + 600_000)).body().get("final").asBoolean())
                .isFalse();
        assertThat(sql(0, sql, new Span(0, 5_000)).body().get("final").asBoolean())
                .isTrue();
    }

    private static void assertProblem(int status, String detail, Reply reply) {
        assertThat(reply.body().path("detail").asText()).contains(detail);
        assertThat(reply.status()).isEqualTo(status);
    }

    private static Reply sql(int node, String sql, Span span) throws IOException, InterruptedException {
        var question = Map.of("sql", sql, "from", span.start(), "to", span.end(), "timeout", "50s");
        NodeHttpClient api = operators.get(node);
        return api.send(api.request("/v1/sql?limit=100000")
                .POST(BodyPublishers.ofByteArray(NodeHttpClient.JSON.writeValueAsBytes(question))));
    }

    private static Reply post(int node, byte[] body, String... headers) throws IOException, InterruptedException {
        NodeHttpClient api = producers.get(node);
        return api.send(api.request("/v1/records").headers(headers).POST(BodyPublishers.ofByteArray(body)));
    }

    private static Reply postText(String parameters, String body) throws IOException, InterruptedException {
        NodeHttpClient api = producers.getFirst();
        return api.send(api.request("/v1/records" + parameters)
                .header("Content-Type", "text/plain")
                .POST(BodyPublishers.ofString(body)));
    }

    private static JsonNode flush(long time) throws IOException, InterruptedException {
        return post(1, bytes(line(time, "/flushed")), "Content-Type", NDJSON).body();
    }

    private static long saved(String path) throws IOException, InterruptedException {
        var span = new Span(Span.sliceOf(now()) - 600_000, Span.sliceOf(now()) + 60_000);
        String count = "SELECT count(*) AS n FROM requests WHERE path = '" + path + "'";
        return sql(0, count, span).body().requiredAt("/rows/0/n").asLong();
    }

    /** Posts without a name, closes its side of the connection, and returns the whole reply as it was sent. */
    private static String exchange(String body) throws IOException {
        try (Socket socket = connect(0)) {
            socket.getOutputStream().write(rawPost("1.1", body));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static Socket connect(int node) throws IOException {
        URI address = producers.get(node).address();
        return new Socket(address.getHost(), address.getPort());
    }

    private static byte[] rawPost(String httpVersion, String body) {
        return bytes(
                "POST /v1/records HTTP/%s\r\nHost: site\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(httpVersion, producers.getFirst().token(), NDJSON, bytes(body).length, body));
    }

    private static String[] named(String producer, long sequence, String... more) {
        return Stream.concat(
                        Stream.of(
                                "Content-Type",
                                NDJSON,
                                "Skycube-Producer",
                                producer,
                                "Skycube-Sequence",
                                "" + sequence),
                        Stream.of(more))
                .toArray(String[]::new);
    }

    private static String line(long time, String path) {
        return "{\"status\":%s,\"ts\":%d,\"domain\":\"a.example\",\"path\":\"%s\",\"bytes\":1,\"latency_us\":1}\n"
                .formatted(200, time, path);
    }

    private static byte[] gzip(byte[] body) throws IOException {
        var encoded = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(encoded)) {
            gzip.write(body);
        }
        return encoded.toByteArray();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static long now() {
        return System.currentTimeMillis();
    }
}
