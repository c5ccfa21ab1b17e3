package skycube.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.app.Web;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tokens;
import skycube.cube.Schema;
import skycube.sql.Plan;

@Timeout(60)
class HttpServerTest {
    private SmallCluster cluster;
    private HttpServer server;
    private Web operator;
    private Web producer;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, true);
        NodeSetup node = cluster.open("fra-1");
        server = node.serve(new Routes()
                .health(() -> {
                    throw new Problem(503, "waiting for fra-2");
                })
                .metrics(node, metrics -> metrics.counter("things_total", "Things.", 3, "name", "a\"b\\c\n"))
                .add(
                        "GET",
                        "/read/{what}",
                        Routes.Access.OPERATOR,
                        call -> call.reply(
                                200,
                                Json.object()
                                        .put(call.segment("what"), call.bearer())
                                        .put("n", call.number("n").orElse(0))),
                        "n")
                .add(
                        "POST",
                        "/save",
                        Routes.Access.INGEST,
                        call -> call.reply(200, Json.object().put("size", call.body(1 << 20).length)))
                .add(
                        "POST",
                        "/json",
                        Routes.Access.OPERATOR,
                        call -> call.reply(200, call.json("a").value()))
                .add(
                        "POST",
                        "/sql",
                        Routes.Access.OPERATOR,
                        call -> Plan.compile(Schema.CDN, new String(call.body(1 << 20), UTF_8)))
                .add("GET", "/broken", Routes.Access.OPERATOR, call -> {
                    call.stream("text/plain").write(new byte[100_000]);
                    throw new Problem(503, "midway");
                }));
        operator = Web.of(cluster, "fra-1");
        producer = operator.as(SecretsFolder.read(cluster.secrets().ingestToken()));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void eachTokenOpensItsOwnRoutesAlone() {
        assertThat(operator.get("/read/x").statusCode()).isEqualTo(200);
        assertThat(producer.send("POST", "/save", "").statusCode()).isEqualTo(200);
        assertThat(producer.get("/read/x").statusCode()).isEqualTo(403);
        assertThat(operator.send("POST", "/save", "").statusCode()).isEqualTo(403);
        for (String wrong :
                Arrays.asList(null, "", Tokens.generate(), operator.token().substring(1), operator.token() + "0")) {
            assertThat(operator.as(wrong).get("/read/x").statusCode()).isEqualTo(401);
            assertThat(operator.as(wrong).send("POST", "/save", "").statusCode())
                    .isEqualTo(401);
        }
    }

    @Test
    void aNamedTokenWorksUntilItsFileIsGone() throws Exception {
        Web ada = operator.as(Tokens.generate());
        SecretsFolder.write(Tokens.fileOf(cluster.secrets(), "ada"), ada.token());
        while (ada.get("/read/who").statusCode() == 401) {
            Thread.sleep(50);
        }
        assertThat(Web.json(ada.get("/read/who")).get("who").asText()).isEqualTo("ada");

        Files.delete(Tokens.fileOf(cluster.secrets(), "ada"));
        Thread.sleep(1_001);

        assertThat(ada.get("/read/who").statusCode()).isEqualTo(401);
    }

    @Test
    void aUrlParameterIsObeyedOrRefusedByName() {
        assertThat(Web.json(operator.get("/read/x?n=7")).get("n").asLong()).isEqualTo(7);
        Map.of("n=7&m=1", "m", "N=7", "N", "flag", "flag", "n=7&n=8", "n").forEach((parameters, culprit) -> {
            var reply = operator.get("/read/x?" + parameters);
            assertThat(reply.statusCode()).isEqualTo(400);
            assertThat(Web.json(reply).get("detail").asText()).contains('"' + culprit + '"');
        });
    }

    @Test
    void healthAndMetricsNeedNoToken() {
        var health = operator.as(null).get("/health");

        assertThat(health.statusCode()).isEqualTo(503);
        assertThat(health.headers().firstValue("Retry-After")).isPresent();
        assertThat(Web.json(health).get("detail").asText()).isEqualTo("waiting for fra-2");
        assertThat(operator.as(null).get("/metrics").body())
                .contains("# TYPE things_total counter\nthings_total{name=\"a\\\"b\\\\c\\n\"} 3\n")
                .doesNotContain(operator.token());
    }

    @Test
    void everyMistakeGetsAProblemThatSaysWhat() {
        assertProblem(operator.get("/nowhere"), 404, "/nowhere");
        assertProblem(operator.send("PUT", "/read/x", ""), 405, "takes GET");
        assertProblem(operator.get("/read/x?n=-1"), 400, "n: expected a whole number");
        assertProblem(operator.get("/read/x?n=%ff"), 400, "parameters");
        assertProblem(operator.get("/read/a%2fb"), 400, "not valid HTTP");
        assertProblem(operator.send("POST", "/json", "{\"a\":"), 400, "not JSON");
        assertProblem(operator.send("POST", "/json", "[1]"), 400, "expected keys");
        assertProblem(operator.send("POST", "/json", "{\"b\":1}"), 400, "b: unknown key");
    }

    @Test
    void aQueryThatIsValidButTooCostlyIs422() {
        String costly = "SELECT count(*) FROM requests WHERE path LIKE '%" + "a_".repeat(8_000) + "%'";

        assertProblem(operator.send("POST", "/sql", costly), 422, "251 passes");
        assertProblem(operator.send("POST", "/sql", "SELECT"), 400, "line 1");
    }

    @Test
    void aBodyIsReadWholeUpToItsLimitWithOrWithoutALength() throws Exception {
        assertThat(producer.send("POST", "/save", "x".repeat(1 << 20)).body()).isEqualTo("{\"size\":1048576}");
        assertProblem(producer.send("POST", "/save", "x".repeat((1 << 20) + 1)), 413, "at most");
        for (int size : new int[] {1 << 20, (1 << 20) + 1}) {
            var chunked = HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[size]));
            var reply = producer.client()
                    .send(producer.request("/save").POST(chunked).build(), HttpResponse.BodyHandlers.ofString());
            assertThat(reply.statusCode()).isEqualTo(size > 1 << 20 ? 413 : 200);
        }
    }

    @Test
    void aReplyThatFailsMidwayDoesNotPassForWhole() {
        assertThatThrownBy(() -> operator.get("/broken")).hasCauseInstanceOf(IOException.class);
    }

    private static void assertProblem(HttpResponse<String> reply, int status, String detail) {
        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(reply.headers().firstValue("Content-Type")).contains("application/problem+json");
        assertThat(Web.json(reply).get("detail").asText()).contains(detail);
    }
}
