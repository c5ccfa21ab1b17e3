package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.CommandFailure;
import skycube.app.Main;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.KnownBug;

abstract class CommandChecks {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";

    private final Stage stage = OperatorTest.stage();

    @Test
    void aQueryIsAddedListedShownAndRemoved() throws Exception {
        assertThat(run("query", "add", "count", COUNT, "--window=1h", "--slide=5m")
                        .out())
                .contains("is added");
        assertThat(run("query", "add", "count", COUNT, "--window=1h", "--slide=5m")
                        .out())
                .contains("already");
        assertThat(run("query", "add", "count", COUNT).exitCode()).isEqualTo(CommandFailure.REFUSED);
        assertThat(run("query", "list").out()).containsPattern("count +1h +5m +exact +operator");
        assertThat(run("query", "show", "count").out()).contains(COUNT);
        assertThat(run("query", "explain", COUNT).out()).contains("already serves count");

        assertThat(run("query", "rm", "count").exitCode()).isZero();

        assertThat(run("query", "show", "count"))
                .isEqualTo(new Stage.Ran(
                        CommandFailure.REFUSED,
                        "",
                        "skycube: there is no query named \"count\"; GET /v1/queries lists those there are\n"));
    }

    @Test
    void aMistakeIsPointedAt() {
        assertThat(run("query", "add", "bad", "SELECT sum(bites) FROM requests").err())
                .endsWith("  SELECT sum(bites) FROM requests\n             ^\n");
        assertThat(run("query", "add", "bad", COUNT, "--window=7s").err())
                .contains("window: expected a multiple of 5s");
        assertThat(run("query", "add", "bad", COUNT, "--window=1h", "--slide=5s")
                        .err())
                .contains("at most 60 times");
        assertThat(run("query", "add", "bad", COUNT, "--refresh=11s").err()).contains("refresh: expected 1s to 10s");
        assertThat(run("sql", COUNT, "--from=yesterday").exitCode()).isEqualTo(CommandFailure.MISCONFIGURED);
        assertThat(run("status", "--url=http://127.0.0.1:1").exitCode()).isEqualTo(CommandFailure.UNAVAILABLE);
    }

    @Test
    void statusGivesTheVersionOfEveryNode() throws Exception {
        Wait.until(
                "every node is heard",
                Duration.ofMinutes(1),
                () -> !run("status").out().contains("Not heard"));

        assertThat(run("status").out()).containsPattern("Version \\S+: east, s0-1, s0-2, s0-3, s1-1, s1-2, s1-3, west");
    }

    @Test
    void strangersTextCannotReachTheTerminal() {
        String shown =
                run("query", "show", Stage.QUERY, "--at=" + stage.settled).out();

        assertThat(shown)
                .contains("final; sites: 2 covered, 2 complete", "/\\u001b[2J\\u202e")
                .doesNotContain("\u001b", "\u202e");
        assertThat(shown.strip().lines()).hasSize(2 + Stage.PATHS.size());
    }

    @Test
    void aQuestionBeginsWhereItsWhereSaysOrElseFiveMinutesAgo() throws Exception {
        assertThat(millisAskedBy("ts >= now() - INTERVAL 20 SECOND")).isEqualTo(20_000);
        assertThat(millisAskedBy("ts IS NOT NULL")).isBetween(245_000L, 305_000L);
    }

    private long millisAskedBy(String condition) throws Exception {
        JsonNode window = run("sql", "SELECT count() FROM requests WHERE " + condition, "--site=s0", "--json")
                .json()
                .get("window");
        return window.get("end").asLong() - window.get("start").asLong();
    }

    @Test
    void aFinalAnswerALookBackAndTheExportedRecordsAgree() throws Exception {
        String from = "--from=" + stage.settled;
        String to = "--to=" + (stage.settled + Stage.WINDOW_MILLIS);
        long exported = run("export", "--site=s0", from, to).out().lines().count();
        JsonNode rows = stage.answer(stage.hub("west"), stage.settled).get("rows");

        assertThat(run("sql", COUNT, "--site=s0", from, to, "--json")
                        .json()
                        .at("/rows/0/n")
                        .asLong())
                .isEqualTo(exported)
                .isPositive();
        assertThat(run("sql", Stage.SQL, from, to, "--timeout=1m", "--json")
                        .json()
                        .get("rows"))
                .isEqualTo(rows);
        assertThat(exported + run("export", "--site=s1", from, to).out().lines().count())
                .isEqualTo(rows.valueStream()
                        .mapToLong(row -> row.get("requests").asLong())
                        .sum());
        assertThat(run("export", "--query=" + Stage.QUERY, "--format=csv", from, to)
                        .out())
                .startsWith("window_start,window_end,domain,path,requests,total\n" + stage.settled)
                .contains(",plain.example,\"" + Stage.CONTROLS.replace("\"", "\"\"") + "\",");
    }

    @Test
    void aParquetExportThatIsResumedHasTheRowsOfAPrintedOneOnce(@TempDir Path folder) throws Exception {
        String from = "--from=" + stage.settled;
        String to = "--to=" + (stage.settled + Stage.WINDOW_MILLIS);
        for (String source : List.of("--site=s0", "--query=" + Stage.QUERY)) {
            Path out = Files.createTempDirectory(folder, "it's");
            for (String end : List.of("--to=" + (stage.settled + 5_000), to, to)) {
                assertThat(run("export", source, from, end, "--format=parquet", "--out=" + out)
                                .exitCode())
                        .isZero();
            }

            assertThat(rowsOfParquetIn(out))
                    .isNotEmpty()
                    .containsExactlyElementsOf(
                            rowsOf(run("export", source, from, to).out()));
        }
        assertThat(run(
                                "export",
                                "--site=s0",
                                "--from=now",
                                "--to=" + (System.currentTimeMillis() + 300_000),
                                "--format=parquet",
                                "--out=" + folder)
                        .exitCode())
                .isEqualTo(CommandFailure.NOT_FINAL);
    }

    @Test
    void aQuestionForOneSiteIsRefusedWhereItsUrlLeadsElsewhere() {
        String from = "--from=" + stage.settled;
        String hub = "--url=" + stage.hub("east").address();
        String otherSite = "--url=" + stage.hub("s0-1").address();

        assertThat(run("sql", COUNT, "--site=s1", from, hub).err()).contains("is a hub");
        assertThat(run("sql", COUNT, "--site=s1", from, otherSite).err()).contains("belongs to s0");
        assertThat(run("export", "--site=s1", from, otherSite).err()).contains("belongs to s0");
    }

    @Test
    void anExportMarksItsEndOnAConnectionThatCloses() throws Exception {
        assertThat(headOfExport("HTTP/1.1")).contains(" 200 ", "Transfer-Encoding: chunked");
        assertThat(headOfExport("HTTP/1.0")).contains(" 505 ");
    }

    @Test
    void aStreamSaysFromWhereItsWindowsAreNotFinal() throws Exception {
        String head = head("east", "/v1/queries/" + Stage.QUERY + "/stream HTTP/1.1");

        assertThat(Long.parseLong(head.replaceFirst("(?s).*Skycube-Unfinished-From: (\\d+).*", "$1")))
                .isPositive()
                .isLessThanOrEqualTo(System.currentTimeMillis() + Stage.WINDOW_MILLIS);
    }

    @Test
    void aReaderWhoNamesAnIdGetsNoAnswersOfAnotherQuery() throws Exception {
        String path = "/v1/queries/" + Stage.QUERY;
        String id = run("query", "show", Stage.QUERY, "--json").json().get("id").asText();

        for (String below : List.of("/windows/" + stage.settled, "/stream", "/metrics")) {
            assertThat(head("east", path + below + "?id=" + id + " HTTP/1.1")).contains(" 200 ");
            assertThat(head("east", path + below + "?id=00000000000000ab HTTP/1.1"))
                    .contains(" 404 ");
        }
    }

    @Test
    void aCursorIsRefusedAtAnotherWindow() throws Exception {
        String windows = "/v1/queries/" + Stage.QUERY + "/windows/";
        NodeHttpClient east = stage.hub("east");
        String cursor = "?cursor="
                + east.read(windows + stage.settled + "?limit=0").get("cursor").asText();

        assertThat(east.get(windows + stage.settled + cursor).status()).isEqualTo(200);
        assertThat(east.get(windows + (stage.settled + Stage.WINDOW_MILLIS) + cursor)
                        .status())
                .isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "s0-1"})
    void aCursorIsRefusedWithAnotherQuestion(String name) throws Exception {
        NodeHttpClient node = stage.hub(name);
        long to = stage.settled + 5_000;
        Wait.until(
                name + " to have a row",
                Duration.ofMinutes(1),
                () -> ask(node, "limit=0", COUNT, to).body().hasNonNull("cursor"));
        String cursor =
                "cursor=" + ask(node, "limit=0", COUNT, to).body().get("cursor").asText();

        assertThat(ask(node, cursor, COUNT.toLowerCase(Locale.ROOT), to).status())
                .isEqualTo(200);
        assertThat(ask(node, cursor, COUNT, to + 5_000).status()).isEqualTo(400);
        assertThat(ask(node, cursor, COUNT + " WHERE status = 500", to).status())
                .isEqualTo(400);
    }

    private NodeHttpClient.Reply ask(NodeHttpClient node, String parameters, String sql, long to)
            throws IOException, InterruptedException {
        String body = NodeHttpClient.JSON.writeValueAsString(Map.of("sql", sql, "from", stage.settled, "to", to));
        return node.send(node.request("/v1/sql?" + parameters).POST(BodyPublishers.ofString(body)));
    }

    private String headOfExport(String version) throws IOException {
        return head("s0-1", "/v1/records?from=%d&to=%d %s".formatted(stage.settled, stage.settled + 5_000, version));
    }

    private String head(String node, String request) throws IOException {
        URI address = stage.hub(node).address();
        try (var socket = new Socket(address.getHost(), address.getPort())) {
            socket.getOutputStream()
                    .write("GET %s\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n"
                            .formatted(
                                    request,
                                    Files.readString(stage.secrets().operatorToken())
                                            .strip())
                            .getBytes(UTF_8));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .collect(Collectors.joining("\n"));
        }
    }

    @Test
    void anExportIsRefusedIfAColumnWouldOverwriteTheWindowsStart() throws Exception {
        String sql = "SELECT count(*) AS window_start FROM requests";
        String window = "--window=" + Stage.WINDOW_MILLIS / 1_000 + "s";
        assertThat(run("query", "add", "clash", sql, window, "--since=" + stage.settled)
                        .exitCode())
                .isZero();
        String[] export = {
            "export", "--query=clash", "--from=" + stage.settled, "--to=" + (stage.settled + Stage.WINDOW_MILLIS)
        };
        Wait.until(
                "a final",
                Stage.PATIENCE,
                () -> !List.of(CommandFailure.NOT_FINAL, CommandFailure.UNAVAILABLE)
                        .contains(run(export).exitCode()));

        Stage.Ran refused = run(export);
        run("query", "rm", "clash");

        assertThat(refused.exitCode()).isEqualTo(CommandFailure.REFUSED);
        assertThat(refused.err()).contains("another alias");
    }

    @Test
    void aFolderIsAppliedUnderItsOperatorsNameAndOnlyTheyCanRemoveIt(@TempDir Path folder) throws Exception {
        String ada = newToken("ada");
        String bob = newToken("bob");
        String[] apply = {"query", "apply", folder.toString(), ada, "--prune"};
        Files.writeString(folder.resolve("a.yaml"), "sql: " + COUNT);
        Files.writeString(folder.resolve("b.yaml"), "sql: " + COUNT + "\nwindow: 7s");
        assertThat(run(apply)).matches(ran -> ran.out().isEmpty() && ran.err().contains("b.yaml: window"));

        Files.writeString(folder.resolve("b.yaml"), "sql: " + COUNT);
        assertThat(run(apply).out()).isEqualTo("added     a\nadded     b\n");
        assertThat(run("query", "rm", "a", bob).err()).contains("belongs to ada");
        assertThat(run("write-off", "s0", "--from=now", "--yes", bob).err()).contains("needs operator.token");

        Files.writeString(folder.resolve("a.yaml"), "sql: " + COUNT + "\nwindow: 1h");
        Files.delete(folder.resolve("b.yaml"));
        assertThat(run(apply))
                .matches(ran ->
                        ran.exitCode() == CommandFailure.REFUSED && ran.out().equals("differs   a\nremoved   b\n"));
        assertThat(run("query", "apply", folder.toString(), ada, "--replace", "--dry-run")
                        .out())
                .isEqualTo("replaced  a\n");
        assertThat(run("query", "show", "a").out()).contains("window   1m");
        assertThat(run("query", "apply", folder.toString(), ada, "--replace").out())
                .isEqualTo("replaced  a\n");
        assertThat(run("query", "rm", "a").exitCode()).isZero();
    }

    @Test
    void aDryRunRefusesAnEditThatDropsAColumnWhichAnotherQueryReads(@TempDir Path folder) throws Exception {
        Files.writeString(folder.resolve("calls.yaml"), "sql: SELECT count(*) AS n FROM requests");
        Files.writeString(folder.resolve("calls_sum.yaml"), "sql: SELECT sum(n) FROM answers.calls");
        assertThat(run("query", "apply", folder.toString()).exitCode()).isZero();
        Files.writeString(folder.resolve("calls.yaml"), "sql: SELECT count(*) AS m FROM requests");

        var dry = run("query", "apply", folder.toString(), "--replace", "--dry-run");

        assertThat(run("query", "rm", "calls_sum").exitCode()).isZero();
        assertThat(run("query", "rm", "calls").exitCode()).isZero();
        assertThat(dry.exitCode()).isEqualTo(CommandFailure.REFUSED);
        assertThat(dry.err()).contains("reads the column \"n\"");
    }

    @Test
    void aLookupsNewVersionReplacesAQueryThatFollowsItAndAnotherOnceItIsApplied(@TempDir Path folder) throws Exception {
        NodeHttpClient east = stage.hub("east");
        String definition = "sql: SELECT max(label) AS label FROM requests, editions\nwindow: 5s\n";
        Files.writeString(folder.resolve("follows.yaml"), definition + "lookups: latest");
        Files.writeString(folder.resolve("pinned.yaml"), definition);
        putEditions(east, "label\nfirst\n");
        assertThat(run("query", "apply", folder.toString()).out()).isEqualTo("added     follows\nadded     pinned\n");
        JsonNode before = east.read("/v1/queries/follows");

        putEditions(east, "label\nsecond\n");
        Wait.until(
                "the replacement",
                Stage.PATIENCE,
                () -> east.read("/v1/queries/follows").has("replaced_from"));
        JsonNode after = east.read("/v1/queries/follows");
        String window = "/windows/" + after.get("replaced_from");
        Wait.until(
                "a final",
                Stage.PATIENCE,
                () -> east.get("/v1/queries/follows" + window)
                                .body()
                                .path("final")
                                .asBoolean()
                        && east.get("/v1/queries/pinned" + window)
                                .body()
                                .path("final")
                                .asBoolean());

        assertThat(List.of(after.get("id"), after.get("from"))).containsExactly(before.get("id"), before.get("from"));
        assertThat(east.read("/v1/queries/follows" + window).at("/rows/0/label").asText())
                .isEqualTo("second");
        assertThat(east.read("/v1/queries/pinned" + window).at("/rows/0/label").asText())
                .isEqualTo("first");
        var again = run("query", "apply", folder.toString(), "--replace");
        assertThat(again.out()).isEqualTo("unchanged follows\nunchanged pinned\n");
        assertThat(again.err()).contains("pinned keeps an older version of a lookup");
        putEditions(east, "other\nthird\n");
        assertThat(east.read("/v1/queries/follows").path("has_outdated_lookup").asBoolean())
                .isTrue();
        run("query", "rm", "follows", "pinned");
        east.send(east.request("/v1/lookups/editions").DELETE());
    }

    @Test
    void anExportHasTheWindowsAndColumnsOfAllDefinitions(@TempDir Path folder) throws Exception {
        NodeHttpClient east = stage.hub("east");
        run("query", "add", "edited", COUNT, "--window=5s", "--since=" + stage.settled);
        Files.writeString(
                folder.resolve("edited.yaml"),
                "sql: SELECT min(status) AS least, count(*) AS n FROM requests\nwindow: 10s");
        run("query", "apply", folder.toString(), "--replace");
        long replacedFrom = east.read("/v1/queries/edited").get("replaced_from").asLong();
        String[] export = {
            "export",
            "--query=edited",
            "--format=csv",
            "--from=" + (replacedFrom - 10_000),
            "--to=" + (replacedFrom + 10_000)
        };
        Wait.until("the finals", Stage.PATIENCE, () -> run(export).exitCode() == 0);

        assertThat(run(export).out())
                .matches("window_start,window_end,n,least\n%d,%d,\\d+,\n%2$d,%d,\\d+,\n%3$d,%d,\\d+,\\d+\n"
                        .formatted(replacedFrom - 10_000, replacedFrom - 5_000, replacedFrom, replacedFrom + 10_000));
        run("query", "rm", "edited");
    }

    private static void putEditions(NodeHttpClient hub, String csv) throws Exception {
        assertThat(hub.send(hub.request("/v1/lookups/editions").PUT(BodyPublishers.ofString(csv)))
                        .isOk())
                .isTrue();
    }

    @Test
    void aQueryIsNotReplacedByOneThatTheCatalogHasNoRoomFor(@TempDir Path folder) throws Exception {
        String[] apply = {"query", "apply", folder.toString(), "--replace"};
        List<String> costly = List.of("costly0", "costly1", "costly2", "costly3");
        for (String name : costly) {
            Files.writeString(folder.resolve(name + ".yaml"), "sql: " + withMostSearches(name));
        }
        Files.writeString(folder.resolve("kept.yaml"), "sql: " + COUNT);
        assertThat(run(apply).exitCode()).isZero();

        Files.writeString(folder.resolve("kept.yaml"), "sql: " + withMostSearches("kept"));
        Stage.Ran refused = run(apply);
        Stage.Ran shown = run("query", "show", "kept");
        Stream.concat(costly.stream(), Stream.of("kept")).forEach(name -> run("query", "rm", name));

        assertThat(shown.out()).contains(COUNT).doesNotContain("LIKE");
        assertThat(refused.exitCode()).isEqualTo(CommandFailure.REFUSED);
        assertThat(refused.err()).contains("kept was not replaced");
    }

    @Test
    void aFolderWithAQueryThatTheCatalogHasNoRoomForChangesNothing(@TempDir Path folder) throws Exception {
        List<String> costly = List.of("costly0", "costly1", "costly2", "costly3");
        costly.forEach(name -> run("query", "add", name, withMostSearches(name)));
        Files.writeString(folder.resolve("cheap.yaml"), "sql: " + COUNT);
        Files.writeString(folder.resolve("dear.yaml"), "sql: " + withMostSearches("dear"));

        Stage.Ran refused = run("query", "apply", folder.toString());
        Stream.concat(costly.stream(), Stream.of("cheap")).forEach(name -> run("query", "rm", name));

        assertThat(refused.out()).isEmpty();
        assertThat(refused.exitCode()).isEqualTo(CommandFailure.REFUSED);
        assertThat(refused.err()).contains("dear was not added");
    }

    @Test
    @KnownBug(value = "a reader is checked only after its source has been applied", failsWith = "what was applied")
    void aFolderWithAnInvalidReaderOfANewQueryChangesNothing(@TempDir Path folder) throws Exception {
        Files.writeString(folder.resolve("unread.yaml"), "sql: " + COUNT);
        Files.writeString(folder.resolve("reader.yaml"), "sql: SELECT sum(missing) FROM answers.unread");

        Stage.Ran refused = run("query", "apply", folder.toString());
        run("query", "rm", "unread");

        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.out()).as("what was applied").isEmpty();
    }

    @Test
    void aFolderThatWouldReplaceAnotherOperatorsQueryChangesNothing(@TempDir Path folder) throws Exception {
        String[] apply = {"query", "apply", folder.toString(), "--replace", newToken("cy")};
        run("query", "add", "theirs", COUNT);
        Files.writeString(folder.resolve("mine.yaml"), "sql: " + COUNT);
        Files.writeString(folder.resolve("theirs.yaml"), "sql: " + COUNT + "\nwindow: 1h");

        Stage.Ran refused = run(apply);
        Files.writeString(folder.resolve("theirs.yaml"), "sql: " + COUNT);
        Stage.Ran accepted = run(apply);
        Stream.of("mine", "theirs").forEach(name -> run("query", "rm", name));

        assertThat(refused.out()).isEmpty();
        assertThat(refused.err()).contains("belongs to operator");
        assertThat(accepted.out()).isEqualTo("added     mine\nunchanged theirs\n");
    }

    /** A query with as many LIKE patterns as one may have. The catalog has room for four of them. */
    private static String withMostSearches(String text) {
        return IntStream.range(0, 128)
                .mapToObj(n -> "path LIKE '%" + text + n + "%'")
                .collect(Collectors.joining(" OR ", COUNT + " WHERE domain = 'unused.example' AND (", ")"));
    }

    @Test
    void revokingATokenEndsItsStream() throws Exception {
        String eve = newToken("eve");
        var out = new StringWriter();
        var watching = CompletableFuture.supplyAsync(
                () -> stage.run(out, "query", "watch", Stage.QUERY, eve), Thread::startVirtualThread);
        Wait.until("an answer", Stage.PATIENCE, () -> !out.toString().isEmpty());

        run("token", "rm", "eve");

        assertThat(watching.get().err()).contains("send an operator's token");
        assertThat(run("token", "list").out()).doesNotContain("eve");
    }

    @Test
    void watchFollowsSeveralQueriesWithShortHeadings() throws Exception {
        run("query", "add", "beside", Stage.SQL, "--window=5s", "--since=" + stage.settled);

        var queries = new TreeSet<String>();
        for (String line : run("query", "watch", Stage.QUERY, "beside", "--short", "--count=3")
                .out()
                .lines()
                .toList()) {
            JsonNode answer = NodeHttpClient.JSON.readTree(line);
            queries.add(answer.get("query").asText());
            assertThat(answer.has("sites")).isFalse();
            assertThat(answer.at("/coverage/complete").asInt())
                    .isBetween(answer.get("final").asBoolean() ? 2 : 0, 2);
        }

        run("query", "rm", "beside");
        assertThat(queries).containsExactlyInAnyOrder(Stage.QUERY, "beside");
    }

    @Test
    void theCompletionScriptIsValidAndKnowsTheSubcommands() throws Exception {
        var script = new StringWriter();
        Main.commandLine("completion").setOut(new PrintWriter(script, true)).execute("completion");

        Programs.succeeds(script.toString(), "bash", "-n");
        assertThat(script.toString()).contains("write-off", "--final");
    }

    private String newToken(String name) throws Exception {
        Path file = Files.writeString(
                stage.folder.resolve(name + ".token"), run("token", "add", name).out());
        Wait.until(
                "the token to be taken",
                Stage.PATIENCE,
                () -> Stream.of("east", "west")
                        .allMatch(hub -> run("query", "list", "--hub=" + hub, "--token-file=" + file)
                                        .exitCode()
                                == 0));
        return "--token-file=" + file;
    }

    private Stage.Ran run(String... arguments) {
        return stage.run(arguments);
    }

    private static List<JsonNode> rowsOfParquetIn(Path folder) throws Exception {
        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
                var query = duckDb.prepareStatement("SELECT to_json(saved)::VARCHAR FROM read_parquet(?) AS saved")) {
            query.setString(1, folder + "/*.parquet");
            var lines = new StringBuilder();
            for (var rows = query.executeQuery(); rows.next(); ) {
                lines.append(rows.getString(1));
            }
            return rowsOf(lines.toString());
        }
    }

    private static List<JsonNode> rowsOf(String lines) throws Exception {
        return NodeHttpClient.JSON
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(lines)
                .readAll();
    }
}
