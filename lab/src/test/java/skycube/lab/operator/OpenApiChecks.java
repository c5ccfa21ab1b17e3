package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tokens;
import skycube.lab.client.NodeHttpClient;

/** Holds the description that a hub serves against what both kinds of node do. */
abstract class OpenApiChecks {
    private static final String BOARD = "{\"panels\": [{\"value\": \"count(*)\", \"by\": \"site\"}]}";
    private static final String DEFINITION =
            "{\"sql\": \"SELECT status, count(*) AS n FROM requests GROUP BY status\", \"window\": \"10s\"}";

    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final Set<String> succeeded = new TreeSet<>();
    private JsonNode description;

    private final Stage stage = OperatorTest.stage();

    @BeforeEach
    void readDescription() throws Exception {
        description = new YAMLMapper().readTree(stage.hub("east").open("/openapi.yaml"));
        description.findParents("properties").stream().toList().forEach(OpenApiChecks::forbidOtherMembers);
    }

    @Test
    void itNamesExactlyTheRoutesThatEachRoleServes() throws Exception {
        for (String role : List.of("hub", "site")) {
            var served = node(role)
                    .get("/nowhere")
                    .body()
                    .get("routes")
                    .valueStream()
                    .map(JsonNode::asText)
                    .filter(route -> !route.matches("GET /(console.*|openapi.yaml)?"));
            assertThat(served).containsExactlyInAnyOrderElementsOf(operations(role));
        }
    }

    @Test
    void everyOperationRefusesAllButTheTokenThatItNames() throws Exception {
        var tokens = Map.of(
                "operator",
                node("hub").token(),
                "ingest",
                SecretsFolder.read(stage.secrets().ingestToken()),
                "foreign",
                Tokens.generate(),
                "none",
                "");
        for (String role : List.of("hub", "site")) {
            for (String route : operations(role)) {
                JsonNode security = operation(route).has("security")
                        ? operation(route).get("security")
                        : description.get("security");
                for (var token : tokens.entrySet()) {
                    if (security.valueStream().noneMatch(way -> way.has(token.getKey()))) {
                        int status = send(
                                role, route, route.split(" ")[1].replaceAll("\\{\\w+}", "1"), null, token.getValue());
                        assertThat(status)
                                .as("%s with %s", route, token.getKey())
                                .isIn(security.isEmpty() ? List.of(200) : List.of(401, 403));
                    }
                }
            }
        }
    }

    @Test
    void everyOperationRepliesAsDescribed() throws Exception {
        long settled = stage.settled;
        String lookBack = "{\"sql\": \"%s\", \"from\": %d, \"to\": %d, \"timeout\": \"1m\"}"
                .formatted(Stage.SQL, settled, settled + 5_000);
        for (String role : List.of("hub", "site")) {
            expect(200, role, "GET /health", "", null);
            expect(200, role, "GET /metrics", "", null);
            expect(200, role, "POST /v1/sql?limit=1", "", lookBack);
            expect(400, role, "POST /v1/sql", "", lookBack.replace("SELECT", "SELEKT"));
            expect(410, role, "POST /v1/sql?cursor=0123456789abcdef-1", "", null);
        }
        exerciseHub(settled);
        exerciseSite(settled);

        // Neither of two sites can be drained, so DrainedSiteTest checks that reply.
        var others = operations("hub").stream()
                .filter(route -> !route.endsWith("/drain"))
                .toList();
        assertThat(succeeded).containsAll(others).containsAll(operations("site"));
    }

    private void exerciseHub(long settled) throws Exception {
        expect(201, "hub", "PUT /v1/queries/{name}", "statuses", DEFINITION);
        expect(200, "hub", "PUT /v1/queries/{name}", "statuses", DEFINITION);
        expect(409, "hub", "PUT /v1/queries/{name}", "statuses", DEFINITION.replace("10s", "20s"));
        expect(200, "hub", "PUT /v1/queries/{name}?replace=true", "statuses", DEFINITION.replace("10s", "20s"));
        expect(200, "hub", "POST /v1/explain", "", DEFINITION);
        expect(201, "hub", "PUT /v1/lookups/{name}", "meanings", "status,meaning\n200,fine\n");
        expect(400, "hub", "PUT /v1/lookups/{name}", "meanings", "status,meaning\n200\n");
        expect(200, "hub", "GET /v1/lookups", "", null);
        expect(200, "hub", "GET /v1/lookups/{name}", "meanings", null);
        expect(204, "hub", "DELETE /v1/lookups/{name}", "meanings", null);
        expect(404, "hub", "DELETE /v1/lookups/{name}", "meanings", null);
        expect(201, "hub", "PUT /v1/boards/{name}", "incident", BOARD);
        expect(200, "hub", "POST /v1/check-board", "", BOARD);
        expect(400, "hub", "PUT /v1/boards/{name}", "incident", "[]");
        expect(200, "hub", "GET /v1/boards", "", null);
        expect(200, "hub", "GET /v1/boards/{name}", "incident", null);
        expect(204, "hub", "DELETE /v1/boards/{name}", "incident", null);
        expect(404, "hub", "GET /v1/boards/{name}", "incident", null);
        expect(200, "hub", "GET /v1/queries", "", null);
        expect(200, "hub", "GET /v1/queries/{name}", "statuses", null);
        expect(204, "hub", "DELETE /v1/queries/{name}", "statuses", null);
        expect(404, "hub", "DELETE /v1/queries/{name}", "statuses", null);
        expect(404, "hub", "GET /v1/queries/{name}/stream", "statuses", null);
        expect(200, "hub", "GET /v1/queries/{name}/stream", Stage.QUERY, null);
        expect(400, "hub", "GET /v1/queries/{name}/stream?after=nonsense", Stage.QUERY, null);
        expect(200, "hub", "GET /v1/queries/{name}/metrics", Stage.QUERY, null);
        expect(200, "hub", "GET /v1/queries/{name}/windows/{start}?limit=2", Stage.QUERY + " " + settled, null);
        expect(400, "hub", "GET /v1/queries/{name}/windows/{start}?limit=100001", Stage.QUERY + " " + settled, null);
        expect(400, "hub", "GET /v1/queries/{name}/windows/{start}?after=%25", Stage.QUERY + " " + settled, null);
        expect(404, "hub", "GET /v1/queries/{name}/windows/{start}", Stage.QUERY + " " + (settled + 1), null);
        expect(404, "hub", "GET /v1/queries/{name}/windows/{start}", Stage.QUERY + " 999999999990000", null);
        expect(200, "hub", "GET /v1/queries/{name}/windows/{start}?heading=short", Stage.QUERY + " " + settled, null);
        expect(400, "hub", "GET /v1/queries/{name}/windows/{start}?heading=none", Stage.QUERY + " " + settled, null);
        expect(200, "hub", "GET /v1/stream?queries=" + Stage.QUERY, "", null);
        expect(400, "hub", "GET /v1/stream?queries=a,a", "", null);
        expect(404, "hub", "GET /v1/stream?queries=" + Stage.QUERY + ",statuses", "", null);
        expect(404, "hub", "GET /v1/stream?queries=" + Stage.QUERY + ":0123456789abcdef", "", null);
        expect(200, "hub", "GET /v1/status", "", null);
        expect(200, "hub", "GET /v1/schema", "", null);
        expect(200, "hub", "PUT /v1/schema", "", node("hub").read("/v1/schema").toString());
        expect(409, "hub", "PUT /v1/schema", "", "{\"measures\": [\"bytes\"]}");
        expect(
                200,
                "hub",
                "PUT /v1/sites/{site}",
                "s0",
                "{\"region\": " + node("hub").read("/v1/status").at("/sites/0/region") + "}");
        expect(409, "hub", "PUT /v1/sites/{site}", "new", "{\"region\": \"asia\"}");
        expect(200, "hub", "GET /v1/nodes", "", null);
        expect(200, "hub", "POST /v1/confirm-release", "", null);
        expect(200, "hub", "GET /v1/alerts?limit=1", "", null);
        expect(200, "hub", "POST /v1/sites/{site}/accept-loss", "s0", null);
        expect(409, "hub", "POST /v1/sites/{site}/drain", "s0", "{\"for\": \"1h\"}");
        expect(404, "hub", "POST /v1/sites/{site}/write-off", "nowhere", "{\"from\": 0}");
        expect(400, "hub", "POST /v1/sites/{site}/write-off", "s0", "{\"from\": 1799161934}");
        // A site stops voting at its write-off, and TroubleChecks needs the vote of s0.
        expect(200, "hub", "POST /v1/sites/{site}/write-off", "s1", "{\"from\": 9999999990000}");
        expect(409, "hub", "POST /v1/sites/{site}/write-off", "s1", "{\"from\": 9999999995000}");
    }

    private void exerciseSite(long settled) throws Exception {
        String record =
                "{\"ts\": %d, \"domain\": \"d\", \"path\": \"/\", \"status\": 200, \"bytes\": 1, \"latency_us\": 1}"
                        .formatted(System.currentTimeMillis() + 540_000);
        expect(200, "site", "POST /v1/records", "", "[" + record + ", {}]");
        expect(400, "site", "POST /v1/records", "", "[{}]");
        expect(200, "site", "POST /v1/logs", "", "{\"resourceLogs\": []}");
        expect(200, "site", "GET /v1/records?from=" + settled + "&to=" + (settled + 5_000), "", null);
        expect(200, "site", "GET /v1/rejected", "", null);
        expect(200, "site", "PUT /v1/leases/{name}", "described", null);
        expect(200, "site", "GET /v1/leases", "", null);
        expect(200, "site", "DELETE /v1/leases/{name}", "described", null);
    }

    /** @param segments what stands for the template's braces, with spaces between */
    private void expect(int status, String role, String request, String segments, String body) throws Exception {
        String route = request.split("\\?")[0];
        String path = request.split(" ")[1];
        for (String segment : segments.split(" ")) {
            path = path.replaceFirst("\\{\\w+}", segment);
        }
        boolean ingests = operation(route).at("/security/0").has("ingest");
        String token = ingests
                ? SecretsFolder.read(stage.secrets().ingestToken())
                : node(role).token();
        assertThat(send(role, route, path, body, token)).as(request).isEqualTo(status);
    }

    private int send(String role, String route, String path, String body, String token) throws Exception {
        var request = HttpRequest.newBuilder(node(role).address().resolve(path))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(
                        route.split(" ")[0],
                        body == null ? HttpRequest.BodyPublishers.noBody() : HttpRequest.BodyPublishers.ofString(body));
        if (route.contains("/v1/leases/")) {
            request.header("Skycube-Sequence", "1")
                    .header("Skycube-Sent-Through", Long.toString(System.currentTimeMillis()));
        }
        var reply = client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream content = reply.body()) {
            JsonNode described =
                    operation(route).at("/responses/" + (reply.statusCode() < 300 ? reply.statusCode() : "default"));
            assertThat(described.isObject())
                    .as("%s gave %d", route, reply.statusCode())
                    .isTrue();
            String type = reply.headers().firstValue("Content-Type").orElse("").split(";")[0];
            check(
                    described.has("$ref")
                            ? description.at(described.get("$ref").asText().substring(1))
                            : described,
                    type,
                    content);
        }
        if (reply.statusCode() < 300) {
            succeeded.add(route);
        }
        return reply.statusCode();
    }

    private void check(JsonNode response, String type, InputStream content) throws IOException {
        assertThat(
                        type.isEmpty()
                                ? !response.has("content")
                                : response.path("content").has(type))
                .as(type)
                .isTrue();
        if (response.path("content").path(type).get("schema") instanceof ObjectNode schema) {
            String whole = schema.deepCopy()
                    .set("components", description.get("components"))
                    .toString();
            String text = new String(content.readAllBytes(), UTF_8);
            var registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
            assertThat(registry.getSchema(whole, InputFormat.JSON).validate(text, InputFormat.JSON))
                    .as(text)
                    .isEmpty();
        }
    }

    /** Clients must allow for new members, but this version must describe all of its own. */
    private static void forbidOtherMembers(JsonNode schema) {
        ((ObjectNode) schema).putIfAbsent("additionalProperties", NodeHttpClient.JSON.valueToTree(false));
        schema.get("properties").findParents("properties").forEach(OpenApiChecks::forbidOtherMembers);
    }

    private List<String> operations(String role) {
        return description
                .get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .filter(method -> method.getValue()
                                .path("tags")
                                .valueStream()
                                .anyMatch(tag -> tag.asText().equals(role)))
                        .map(method -> method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey()))
                .toList();
    }

    private JsonNode operation(String route) {
        return description.get("paths").get(route.split(" ")[1]).get(route.split(" ")[0].toLowerCase(Locale.ROOT));
    }

    private NodeHttpClient node(String role) {
        return stage.hub(role.equals("hub") ? "east" : "s0-1");
    }
}
