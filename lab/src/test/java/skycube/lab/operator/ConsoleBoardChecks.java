package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;

/** Boards are kept, linked to and checked, and are reached from alerts and by customers. */
abstract class ConsoleBoardChecks {
    private static final String SHOP = """
            title: "%s"
            span: 10m
            filters:
              - {column: status, value: 200}
              - {column: domain, value: "007", excludes: true}
            panels:
              - {title: Volume, value: sum(bytes), unit: bytes, by: domain, limit: 3}
              - {show: lines, where: "bytes > 0"}
            """.formatted(Stage.MARKUP.replace("\"", "\\\""));

    private final Stage stage = OperatorTest.stage();

    @Test
    void aSavedBoardIsTheSameAtTheOtherHubAndItsLinkCarriesWhatWasChangedSince() throws Exception {
        try (Browser browser = stage.consoleAt(
                "board=&edited={\"from\":%d,\"to\":%d}".formatted(stage.settled, stage.settled + 5_000))) {
            browser.press("#panel-6 tr:has([title='plain.example']) .only");
            browser.await("#board-filters", "domain = plain.example");
            browser.press("#board-edit");
            browser.press("#panel-7-remove");
            browser.await("#panels:not(:has(#panel-7))", "");
            browser.type("board-name", "plain\n");
            browser.await("#board-list :checked", "plain");
            browser.click("#board-column [value=site]");
            browser.type("board-value", "s0\n");
            browser.await("#board-edited", "not saved");
            browser.await("#panel-0-state", "final1 of 1 site");
            double expected = RawRecords.of(stage, stage.settled, stage.settled + 5_000)
                    .by("site")
                    .get("s0")
                    .by("domain")
                    .get("plain.example")
                    .count();
            String link = String.valueOf(browser.driver().getCurrentUrl());

            browser.driver()
                    .get(stage.hub("west").address() + "/console/" + link.substring(link.indexOf('#')) + "&token="
                            + stage.hub("west").token());

            browser.await("#hub", "hub west");
            browser.await("#panel-0-state", "final1 of 1 site");
            assertThat(RawRecords.number(browser.titles(".figure").getFirst()))
                    .isEqualTo(expected)
                    .isPositive();
            assertThat(browser.texts(".panel")).hasSize(7);
            browser.press("#board-edit");
            browser.click("#board-remove");
            browser.driver().switchTo().alert().accept();
            browser.await("#board-list :checked", "Ready-made");
            assertThat(stage.hub("west").get("/v1/boards/plain").status()).isEqualTo(404);
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void aBoardReachesBackThirtyDays() throws Exception {
        try (Browser browser =
                stage.consoleAt("board=&edited={\"span\":\"720h\",\"panels\":[{\"value\":\"count(*)\"}]}")) {
            browser.await("#board-span :checked", "The last");
            assertThat(browser.texts("#board-span :checked")).containsExactly("The last 30 days");
            assertThat(browser.texts("#board-span option")).doesNotHaveDuplicates();

            browser.awaitPaintedLine("panel-0-chart");

            assertThat(browser.texts("#panel-0 .window")).as("steps of 12 h").hasSizeBetween(60, 61);
        }
    }

    @Test
    void theKeyboardGoesFromAChartToItsLegendAndStaysWithAPanelThatItMoves() throws Exception {
        try (Browser browser = stage.consoleAt(
                "board=&edited={\"from\":%d,\"to\":%d}".formatted(stage.settled, stage.settled + 5_000))) {
            browser.await("#panel-3-state .final", "");
            browser.driver().executeScript("document.querySelector('#panel-3 .window').focus()");

            new Actions(browser.driver()).sendKeys(Keys.TAB).perform();

            assertThat(browser.texts("#panel-3-series :focus"))
                    .singleElement()
                    .asString()
                    .startsWith("s0");
            browser.press("#board-edit");
            browser.pressEnterOn("#panel-0-later");
            browser.await("#panel-1 h3", "Requests");
            new Actions(browser.driver()).sendKeys(Keys.ENTER).perform();
            browser.await("#panel-1:not(:has([aria-label$=Requests])) h3", "");
            assertThat(browser.texts(".total-panel h3")).containsExactly("Error rate", "Volume", "Requests");
        }
    }

    @Test
    void boardsAreKeptInFilesAndOneInvalidFileChangesNothing(@TempDir Path folder) throws Exception {
        Files.writeString(folder.resolve("shop.yaml"), SHOP);
        Files.writeString(folder.resolve("typo.yaml"), "panels: [{value: count(*), by: domian}]");
        assertThat(stage.run("board", "apply", folder.toString()).err())
                .contains("typo.yaml: panels[0].by: expected one of", "domian");
        assertThat(stage.run("board", "list").out()).doesNotContain("shop");
        Files.writeString(folder.resolve("typo.yaml"), "panels: [{value: count(*)}]");
        assertThat(stage.run("board", "apply", folder.toString()).out()).contains("added     shop", "added     typo");

        Files.writeString(
                folder.resolve("shop.yaml"),
                stage.run("board", "show", "shop", "--hub=west").out());
        Files.delete(folder.resolve("typo.yaml"));

        assertThat(stage.run("board", "apply", folder.toString(), "--prune").out())
                .contains("unchanged shop", "removed   typo");
        try (Browser browser = stage.consoleAt("board=shop")) {
            browser.await("#panel-0-series", Stage.MARKUP);
            browser.await("#panel-1 td", Stage.SCRIPT);
            assertThat(browser.texts("#board-title, #board-filters .chip"))
                    .containsExactly(Stage.MARKUP, "status = 200 ✕", "domain ≠ 007 ✕");
            assertThat(browser.texts("main img, main script")).isEmpty();
            assertThat(browser.complaints()).isEmpty();
        }
        assertThat(stage.run("board", "rm", "shop").out()).contains("removed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            []                                                                | a board is a JSON object
            {}                                                                | panels: expected a list of 1 to 24
            {"panels": [null]}                                                | panels[0]: expected keys and values
            {"panels": [{"valeu": "count(*)"}]}                               | panels[0].valeu: unknown key
            {"panels": [{"value": "sum(byte)"}]}                              | panels[0].value:
            {"panels": [{"value": "bytes"}]}                                  | panels[0].value:
            {"panels": [{"value": "count(*)", "show": "top"}]}                | panels[0].by: is missing
            {"panels": [{"value": "count(*)", "by": "site", "limit": 9}]}     | panels[0].limit: expected 1 to 8
            {"panels": [{"show": "lines", "where": "status >"}]}              | panels[0].where:
            {"span": "7s"}                                                    | span: expected a multiple of 5s
            {"span": "5m", "from": 1799000000000}                             | span: a board has either
            {"from": 1799000000000, "to": 1799000000000}                      | to: expected a time
            {"filters": [{"column": "status", "value": "ok"}]}                | filters[0].value: expected a whole number
            {"filters": [{"column": "domain"}]}                               | filters[0].value: is missing
            """)
    void aDamagedBoardIsRefusedWithTheKeyThatIsWrong(String board, String complaint) throws Exception {
        NodeHttpClient.Reply reply = stage.hub("east").put("/v1/boards/damaged", NodeHttpClient.JSON.readTree(board));

        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body().get("detail").asText()).startsWith(complaint);
    }

    @Test
    void aDamagedLinkSaysWhatIsWrongWithIt() throws Exception {
        try (Browser browser = stage.console(Stage.QUERY + "&search=plain.example")) {
            browser.await("#rest", "1 row with");
            String link = String.valueOf(browser.driver().getCurrentUrl());
            Map<String, String> complaints = Map.of(
                    link.substring(link.indexOf('#') + 1, link.indexOf(".example")),
                    "probably cut short",
                    "query=paths&series=[\"abc\"]",
                    "“series” should be a list",
                    "records={\"filters\":[{\"colu",
                    "“records” should be",
                    "quer=paths",
                    "no part called “quer”",
                    "board=gone",
                    "no board named \"gone\"",
                    "board=&edited={\"span\":\"soon\"}",
                    "span: expected a duration");
            for (var damaged : complaints.entrySet()) {
                browser.driver().executeScript("location.hash = arguments[0]", damaged.getKey());

                browser.await("#link-trouble:not([hidden]), #board-trouble", damaged.getValue());
            }
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void onAPhoneAnAlertOpensItsBoardInSightAndOneMoreTapItsLines() throws Exception {
        String sql =
                "SELECT path, countif(status = 404) / count(*) AS share FROM requests WHERE domain = 'tapped.example' GROUP BY 1 HAVING share > 0.1";
        stage.run(
                        "query",
                        "add",
                        "tapped",
                        sql,
                        "--window=1h",
                        "--slide=10m",
                        "--refresh=1s",
                        "--alert",
                        "--since=-2h",
                        "--json")
                .json();
        try (Browser browser = stage.consoleAt("")) {
            browser.driver().manage().window().setSize(new Dimension(390, 700));
            long now = System.currentTimeMillis();
            stage.save(Stage.line(now, "tapped.example", "/a", 404)
                    + Stage.line(now, "tapped.example", "/a", 500)
                    + Stage.line(now, "other.example", "/a", 404));

            browser.press("#alerts tr:has([title='path=/a']) .to-board");

            browser.await("#board-alert:not([hidden])", "tapped path=/a");
            assertThat(browser.isInSight("board-alert")).isTrue();
            assertThat(browser.timeIn("board-from"))
                    .as("the start of a window of an hour")
                    .isLessThan(now - 45 * 60_000);
            browser.press("#alert-lines-0");
            browser.await("#panel-8 td", "404");
            assertThat(browser.isInSight("panel-8")).isTrue();
            assertThat(browser.texts("#panel-8 tbody tr"))
                    .singleElement()
                    .asString()
                    .contains("tapped.example");
            assertThat(browser.driver().executeScript("return document.documentElement.scrollWidth <= innerWidth"))
                    .isEqualTo(true);
            browser.picture("phone-lines");

            browser.press("#alerts tr:has([title='path=/a']) .to-rule");
            browser.await("#answer-name", "tapped");
            assertThat(browser.isInSight("answer-name")).isTrue();
        } finally {
            assertThat(stage.run("query", "rm", "tapped").exitCode()).isZero();
        }
    }

    @Test
    void onAPhoneAllOfAnAlertsTextIsInSight() throws Exception {
        try (Browser browser = Browser.open(stage.hub("east").address() + "/console/")) {
            browser.driver().manage().window().setSize(new Dimension(390, 700));

            Object hiddenPixels = browser.driver().executeAsyncScript("""
                    const done = arguments[0];
                    const alert = {labels: {alertname: 'wordy', domain: 'x'.repeat(90)}, annotations: {description: 'Many words. '.repeat(20)}, state: 'firing', since: 0};
                    window.fetch = async () => Response.json({alerts: [alert], rules: [{firing: 1, pending: 0, undecided: 0}], more: 0});
                    document.getElementById('main').hidden = false;
                    import('./alerts.js').then(({showAlerts}) => showAlerts({time: 0, alertmanagers: []})).then(() =>
                        done([...document.querySelectorAll('#alerts, #alerts td')].map(part => part.scrollWidth - part.clientWidth).join()));""");

            assertThat(hiddenPixels).isEqualTo("0,0,0,0,0,0,0");
        }
    }

    @Test
    void aCustomerSeesItsOwnRowsAndNoFleet() throws Exception {
        String token = stage.run("token", "add", "plain", "--where=domain = 'plain.example'")
                .out()
                .strip();
        var customer = new NodeHttpClient("east", stage.hub("east").address(), token);
        Wait.until(
                "the token to be taken",
                Stage.PATIENCE,
                () -> customer.get("/v1/status").isOk());
        try (Browser browser = Browser.open(customer.address() + "/#token=" + token)) {
            browser.await("#panel-6 td", "plain.example");
            assertThat(browser.texts("#panel-6 tbody tr")).hasSize(1);

            browser.press("#to-overview");

            browser.await("#costliest", "There is no query yet");
            assertThat(
                            browser.texts(
                                    "#queries button, .site, #alerts tr, #sites-card:not([hidden]), #fleet-overview:not([hidden])"))
                    .isEmpty();
            checkASharedQuery(browser);
            assertThat(browser.complaints()).isEmpty();
        } finally {
            assertThat(stage.run("token", "rm", "plain").exitCode()).isZero();
        }
    }

    private void checkASharedQuery(Browser customer) throws Exception {
        stage.run("query", "add", "usage", Stage.SQL, "--window=5s", "--refresh=1s", "--shared", "--json")
                .json();
        try {
            customer.press("#queries button");

            customer.await("#rows td", "plain.example");
            assertThat(customer.texts("#rows td:first-child")).containsOnly("plain.example");
            assertThat(customer.texts("#queries button")).as("no cost of 0 B").containsExactly("usageshared with you");
            assertThat(customer.texts("#remove:not([hidden])")).isEmpty();
        } finally {
            assertThat(stage.run("query", "rm", "usage").exitCode()).isZero();
        }
    }

    @Test
    void theHubSearchesSortsAndCutsTheListOfQueries() throws IOException, InterruptedException {
        NodeHttpClient hub = stage.hub("east");
        stage.run("query", "add", "a-free", "SELECT count(*) AS n FROM requests WHERE site = 'none'", "--json")
                .json();
        try {
            JsonNode byCost = hub.read("/v1/queries?sort=cost&limit=1");

            assertThat(byCost.get("matching").asInt()).isGreaterThan(1);
            assertThat(namesIn(byCost)).hasSize(1).doesNotContain("a-free");
            assertThat(namesIn(hub.read("/v1/queries?limit=1"))).containsExactly("a-free");
            assertThat(namesIn(hub.read("/v1/queries?search=-FREE"))).containsExactly("a-free");
            assertThat(namesIn(hub.read("/v1/queries?state=suspended"))).isEmpty();
            assertThat(hub.get("/v1/queries?sort=size").status()).isEqualTo(400);
        } finally {
            assertThat(stage.run("query", "rm", "a-free").exitCode()).isZero();
        }
    }

    private static List<String> namesIn(JsonNode listing) {
        return listing.get("queries")
                .valueStream()
                .map(query -> query.get("name").asText())
                .toList();
    }
}
