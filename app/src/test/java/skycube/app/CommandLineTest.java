package skycube.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The real launcher and JVM without a locale, as under cron, against a hub that has fixed replies. */
@Timeout(120)
class CommandLineTest {
    private static final String ANSWER = """
            {"final": true, "rows": [{"path": "/café"}], "row_count": 3}""";

    private record Ran(int exitCode, String out, String err) {}

    @TempDir
    Path folder;

    private HttpServer hub;
    private final Map<String, String> replies = new ConcurrentHashMap<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();

    @BeforeEach
    void layOut() throws IOException {
        for (String script : List.of("skycube", "jdk.sh")) {
            write("bin/" + script, Files.readString(Path.of("../bin", script)));
        }
        write("jdk/release", "JAVA_VERSION=\"25.0.1\"");
        write("jdk/bin/java", """
                #!/bin/bash
                while [ "$1" != skycube.app.Main ]; do shift; done
                exec '%s/bin/java' -cp '%s' "$@"
                """.formatted(System.getProperty("java.home"), System.getProperty("java.class.path")));
        hub = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        hub.createContext("/", exchange -> {
            requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI() + " "
                    + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            byte[] reply = replies.getOrDefault(exchange.getRequestURI().getPath(), "{}")
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, reply.length);
            try (var body = exchange.getResponseBody()) {
                body.write(reply);
            }
        });
        hub.start();
    }

    @AfterEach
    void stop() {
        hub.stop(0);
    }

    @Test
    void anArgumentThatBeginsWithAnAtSignStaysText() {
        String[] arguments = {"sql", "--search", "@@babel", "SELECT 1"};

        var parsed = Main.commandLine(arguments).parseArgs(arguments);

        assertThat(parsed.subcommand().matchedOptionValue("--search", "")).isEqualTo("@@babel");
    }

    @Test
    void argumentsFileNamesAndOutputAreUtf8() throws Exception {
        replies.put("/v1/sql", ANSWER);

        Ran ran = run("echo t > jetón; bin/skycube sql \"path = '/café'\" --json --token-file jetón");

        assertThat(ran.exitCode()).as(ran.err()).isZero();
        assertThat(requests).singleElement().asString().contains("path = '/café'");
        assertThat(ran.out()).contains("/café");
    }

    @Test
    void theEnvironmentAndErrorsAreUtf8() throws Exception {
        assertThat(run("SKYCUBE_TOPOLOGY=nüll.yaml bin/skycube status").err()).contains("nüll.yaml");
    }

    @Test
    void aNamedTopologyBeatsTheVariablesOfAnotherCluster() throws Exception {
        var tokens = new CopyOnWriteArrayList<String>();
        HttpServer staging = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        staging.createContext("/", exchange -> {
            tokens.add(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(204, -1);
        });
        write("secrets/operator.token", "staging");
        write("staging.yaml", """
                secrets: secrets
                https: false
                hubs: [{name: east, http: "127.0.0.1:%d", link: "127.0.0.1:1"}]
                sites:
                  - {name: fra, region: europe, home: east, nodes: [
                      {name: fra-1, http: "127.0.0.1:2", log: "127.0.0.1:3"},
                      {name: fra-2, http: "127.0.0.1:4", log: "127.0.0.1:5"},
                      {name: fra-3, http: "127.0.0.1:6", log: "127.0.0.1:7"}]}
                """.formatted(staging.getAddress().getPort()));
        staging.start();
        try {
            Ran ran = run("bin/skycube query rm billing --topology staging.yaml");

            assertThat(requests).isEmpty();
            assertThat(tokens).as(ran.err()).containsExactly("Bearer staging");
        } finally {
            staging.stop(0);
        }
    }

    @Test
    void aHubsNameIsRefusedBesideUrls() throws Exception {
        assertThat(run("bin/skycube status --hub west").err()).contains("--hub names a hub of the topology");
        assertThat(requests).isEmpty();
    }

    @Test
    void anArgumentInAnotherEncodingIsRefused() throws Exception {
        Ran ran = run("bin/skycube sql $'caf\\xe9'");

        assertThat(ran.exitCode()).isEqualTo(2);
        assertThat(ran.err()).contains("not UTF-8");
        assertThat(requests).isEmpty();
    }

    @Test
    void rowsThatAreNotPrintedAreRemarkedOn() throws Exception {
        replies.put("/v1/sql", ANSWER);

        assertThat(run("bin/skycube sql x --json").err()).contains("Only the first 1 of 3 rows");
    }

    @Test
    void anExportRemarksOnASpanThatBeginsBeforeItsQuery() throws Exception {
        replies.put("/v1/queries/q", "{\"window\": \"1m\", \"slide\": \"1m\", \"from\": 120000}");

        assertThat(run("bin/skycube export --query q --from 0 --to 60000").err())
                .contains("no windows before 1970-01-01T00:02:00Z");
    }

    @Test
    void anExportNamesTheTimeOfADefinitionThatHasExpired() throws Exception {
        replyWithEditedQuery("ab", 120_000, "n");

        Ran ran = run("bin/skycube export --query q --from 0 --to 180000");

        assertThat(ran.out().lines()).hasSize(2);
        assertThat(ran.err()).contains("expired", "1970-01-01T00:01:00Z");
        assertThat(ran.exitCode()).isOne();
    }

    @Test
    void anArchiveGetsNoTimeTwiceFromAQueryThatWasAddedAgain() throws Exception {
        replyWithEditedQuery("ab", 60_000, "n");
        run("bin/skycube export --query q --from 0 --to 120000 --format parquet --out archive");
        replyWithEditedQuery("cd", 60_000, "n");

        Ran ran = run("bin/skycube export --query q --from 0 --to 180000 --format parquet --out archive; ls archive");

        assertThat(ran.out().lines())
                .containsExactly("q.ab.0-60000.parquet", "q.ab.60000-120000.parquet", "q.cd.120000-180000.parquet");
        assertThat(ran.err()).contains("an earlier query of that name");
    }

    @Test
    void anArchiveGoesOnAtAWindowOfAQueryThatWasAddedAgainWithLongerOnes() throws Exception {
        replyWithEditedQuery("ab", 60_000, "n");
        run("bin/skycube export --query q --from 0 --to 60000 --format parquet --out archive");
        replies.put("/v1/queries/q", """
                {"name": "q", "id": "cd", "from": 0, "window": "2m", "slide": "2m"}""");
        requests.clear();

        run("bin/skycube export --query q --from 0 --to 240000 --format parquet --out archive");

        assertThat(requests)
                .noneMatch(request -> request.contains("/windows/60000"))
                .anyMatch(request -> request.contains("/windows/120000"));
    }

    @Test
    void anExportHasOneColumnForAnAliasWhoseCapitalsWereEdited() throws Exception {
        replyWithEditedQuery("ab", 60_000, "N");

        assertThat(run("bin/skycube export --query q --from 0 --to 60000 --format csv")
                        .out()
                        .lines())
                .containsExactly("window_start,window_end,N", "0,60000,7");
    }

    /** The first definition has one window of a minute, and the column n. */
    private void replyWithEditedQuery(String id, long secondFrom, String secondColumn) {
        replies.put("/v1/queries/q", """
                {"name": "q", "id": "%s", "from": 0, "definitions": [
                  {"window": "1m", "slide": "1m", "from": 0, "until": 60000, "columns": ["n"]},
                  {"window": "1m", "slide": "1m", "from": %d, "columns": ["%s"]}]}""".formatted(id, secondFrom, secondColumn));
        for (long start = 0; start < 180_000; start += 60_000) {
            replies.put("/v1/queries/q/windows/" + start, """
                    {"final": true, "window": {"start": %d, "end": %d}, "rows": [{"n": 7}]}""".formatted(start, start + 60_000));
        }
    }

    @Test
    void aQueryIsRemovedByItsId() throws Exception {
        replies.put("/v1/queries/q", "{\"name\": \"q\", \"id\": \"00000000000000ab\"}");

        run("bin/skycube query rm q");

        assertThat(requests).last().isEqualTo("DELETE /v1/queries/q?id=00000000000000ab ");
    }

    @Test
    void aWriteOffPrintsTheTimeThatIsInForce() throws Exception {
        replies.put("/v1/sites/gru/write-off", "{\"site\": \"gru\", \"from\": 0}");

        assertThat(run("bin/skycube write-off gru --from 60000 --yes").out()).contains("after 1970-01-01T00:00:00Z");
    }

    @Test
    void aWriteOffFromATimeInSecondsIsNotSent() throws Exception {
        assertThat(run("bin/skycube write-off gru --from 1799161934 --yes").err())
                .contains("looks like seconds", "2027-01-05T15:12:14Z");
        assertThat(requests).isEmpty();
    }

    @Test
    void anAcceptedLossIsReportedAsASuccess() throws Exception {
        replies.put("/v1/sites/gru/accept-loss", "{\"data_losses\": [{\"from\": 0, \"to\": 60000}]}");

        Ran ran = run("bin/skycube accept-loss gru --yes");

        assertThat(ran.exitCode()).as(ran.err()).isZero();
        assertThat(ran.out()).contains("to 1970-01-01T00:01:00Z");
    }

    @Test
    void aFolderWithAFileThatWouldBePassedOverIsNotApplied() throws Exception {
        write("queries/a.yaml", "sql: x");
        write("queries/b.yml", "sql: x");

        assertThat(run("bin/skycube query apply queries --prune").err()).contains("b.yml");
        assertThat(requests).isEmpty();
    }

    /** The command goes through a file, so that this JVM's own locale does not matter. */
    private Ran run(String command) throws Exception {
        write("command", command);
        var builder = new ProcessBuilder("bash", "command")
                .directory(folder.toFile())
                .redirectError(folder.resolve("err").toFile());
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment()
                .putAll(Map.of(
                        "JAVA_HOME",
                        folder.resolve("jdk").toString(),
                        "SKYCUBE_TOKEN",
                        "t",
                        "SKYCUBE_URL",
                        "http://127.0.0.1:" + hub.getAddress().getPort()));
        Process process = builder.start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Ran(process.waitFor(), out, Files.readString(folder.resolve("err")));
    }

    private void write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text).toFile().setExecutable(true);
    }
}
