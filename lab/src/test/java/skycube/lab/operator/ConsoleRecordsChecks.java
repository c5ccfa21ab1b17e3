package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import org.junit.jupiter.api.Test;
import skycube.lab.client.NodeHttpClient;

/** The console's view of the records shows no part of an answer as the whole. */
abstract class ConsoleRecordsChecks {
    private final Stage stage = OperatorTest.stage();

    @Test
    void aLongerSpanHoldsAllOfAShorterOne() throws Exception {
        try (Browser browser = allRecords()) {
            for (String choice : new String[] {
                "#latest [value='30']", "#latest [value='180']", "#zoom-out", "#latest [value='1440']", "#zoom-out"
            }) {
                long from = browser.timeIn("from");
                long to = browser.timeIn("to");

                browser.click(choice);

                assertThat(browser.timeIn("from")).as(choice).isLessThan(from);
                assertThat(browser.timeIn("to")).as(choice).isGreaterThanOrEqualTo(to);
                browser.await("#breakdown td", "s0");
            }
            assertThat(browser.texts("#breakdown-state b").getFirst()).matches("\\S{10} \\S{8} to \\S{10} \\S{8}");
        }
    }

    @Test
    void aShareComesWithItsCountsAndTheRecordsOpenAsABoard() throws Exception {
        try (Browser browser = allRecords()) {
            browser.click("#latest [value='10']");
            browser.click("#metric [value=failure_share]");
            browser.await("#breakdown tr", "sitefailure_sharerecords");
            long from = browser.timeIn("from");

            browser.press("#as-board");

            browser.await("#panel-1 tr", "s00%");
            assertThat(browser.timeIn("board-from")).isEqualTo(from);
        }
    }

    @Test
    void aTypedSpanOutlastsAnotherChoiceAndLeavingOutAValueKeepsTheNulls() throws Exception {
        try (Browser browser = allRecords()) {
            long from = browser.timeIn("from") - 60_000;
            browser.driver().executeScript("document.getElementById('from').valueAsNumber = arguments[0]", from);

            browser.click("#metric [value=total_bytes]");

            assertThat(browser.timeIn("from")).isEqualTo(from);
            assertThat(browser.driver().getCurrentUrl()).contains(String.valueOf(from));
            browser.press("#breakdown tr:has([title=s1]) .without");
            browser.await("#breakdown-sql", "<> 's1' OR \"site\" IS NULL");
            browser.await("#breakdown-state", "1 of 1 site (s0)");
        }
    }

    @Test
    void aTypedValueLosesTheSpacesAroundItAndReplacesTheOneBefore() throws Exception {
        try (Browser browser = allRecords()) {
            browser.press("#by-domain");
            browser.type("filter-value", "__proto__\n");
            browser.await("#filters .chip", "__proto__");

            browser.type("filter-value", " plain.example \n");

            browser.await("#filters .chip", "plain.example");
            assertThat(browser.texts("#filters .chip")).containsExactly("domain = plain.example ✕");
            browser.await("#breakdown td", "plain.example");
        }
    }

    @Test
    void linesThatHaveNotComeAreNotCalledAbsentAndCanBeAskedForAgain() throws Exception {
        try (Browser browser = allRecords()) {
            browser.alterReplies("/v1/sql", """
                    Response.json({...body, final: false, missing: ['s1'], missing_because: {s1: 'timeout'}, rows: []})""");
            browser.press("#lines-all");
            browser.await("#lines p", "No line");
            assertThat(browser.texts("#lines p").getFirst())
                    .contains("incomplete")
                    .doesNotContain("No line matches");
            assertThat(browser.texts("#lines-state .missing")).containsExactly("missing: s1 (timed out)");
            browser.restoreReplies();

            browser.press("#lines-retry");

            browser.await("#lines td", "s");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void lostAndExpiredRecordsAreNamedInEachPanel() throws Exception {
        try (Browser browser = allRecords()) {
            browser.alterReplies("/v1/sql", """
                    Response.json({...body, final: true, missing: [], sites: {s0: {complete: true, data_loss: true}}})""");
            browser.press("#by-domain");
            browser.await("#trend-chart-state .missing", "lost data: s0");
            assertThat(browser.texts("#breakdown p")).anyMatch(text -> text.contains("incomplete"));
            assertThat(browser.texts("#trend-chart .window"))
                    .isNotEmpty()
                    .allMatch(text -> text.contains("lost data: s0"));
            assertThat(browser.texts("#trend-chart .final")).isEmpty();

            browser.alterReplies("/v1/sql", """
                    Response.json({...body, final: false, missing: ['s0'], missing_because: {s0: 'expired'}, rows: []})""");
            browser.press("#by-status");
            browser.await("#breakdown-state .missing", "s0 (records expired)");
            assertThat(browser.texts("#breakdown").getFirst()).doesNotContain("No record matches");

            browser.alterReplies("/v1/sql", "Response.json({status: 410, detail: 'all have expired'}, {status: 410})");
            browser.press("#span button");
            browser.await("#breakdown-state .error", "all have expired");
            assertThat(browser.texts("#breakdown *, #trend:not([hidden])")).isEmpty();
        }
    }

    @Test
    void anAlertsExpressionsBecomeFiltersAlsoAfterBackAndItsListSaysWhenItIsStale() throws Exception {
        String sql = """
                SELECT upper(domain) AS d, count(*) AS n FROM requests
                WHERE regexp_matches(domain, '^(plain|__pr)') AND bytes > latency_us GROUP BY 1""";
        stage.run("query", "add", "computed", sql, "--window=5s", "--refresh=1s", "--alert", "--json")
                .json();
        try (Browser browser = stage.console(Stage.QUERY)) {
            browser.press("#alerts tr:has([title='d=PLAIN.EXAMPLE']) .to-rule");
            for (int round = 0; round < 2; round++) {
                browser.await("#rest", "1 row with");
                browser.press("#trace");
                assertThat(browser.texts("#filters .chip")).hasSize(2);
                assertThat(browser.texts("#filters").getFirst())
                        .contains("regexp_matches(", "bytes > latency_us", ") = 'PLAIN.EXAMPLE'");
                browser.await("#breakdown td", "s0");
                browser.goBack();
            }

            browser.alterReplies("/v1/alerts", "Response.json({status: 503, detail: 'catching up'}, {status: 503})");
            browser.await("#alerts-stale:not([hidden])", "stale: catching up");
            browser.restoreReplies();
            browser.await("#alerts-stale[hidden]", "");
        } finally {
            assertThat(stage.run("query", "rm", "computed").exitCode()).isZero();
        }
    }

    @Test
    void aQueryIsShownAndTracedAfterItsLookupHasChanged() throws Exception {
        NodeHttpClient hub = stage.hub("east");
        changeLookup(hub, "PUT", "name\nplain.example\n");
        String sql = "SELECT domain, count(*) AS n FROM requests WHERE domain IN (FROM watched) GROUP BY 1";
        stage.run("query", "add", "listed", sql, "--window=5s", "--refresh=1s", "--json")
                .json();
        try {
            for (String method : new String[] {"PUT", "DELETE"}) {
                changeLookup(hub, method, "name\nother.example\n");
                try (Browser browser = stage.console("listed")) {
                    browser.await("#rows td", "plain.example");
                    browser.press("#trace");
                    browser.await("#breakdown td", "s0");
                    browser.await("#unfiltered", "some of the query’s conditions");
                }
            }
        } finally {
            assertThat(stage.run("query", "rm", "listed").exitCode()).isZero();
        }
    }

    private static void changeLookup(NodeHttpClient hub, String method, String csv) throws Exception {
        var request = hub.request("/v1/lookups/watched").method(method, HttpRequest.BodyPublishers.ofString(csv));
        assertThat(hub.send(request).status()).isBetween(200, 204);
    }

    @Test
    void aQueryWithManySlidesIsShownByWholeWindows() throws Exception {
        stage.run(
                        "query",
                        "add",
                        "sliding",
                        "SELECT count(*) AS n FROM requests",
                        "--window=5m",
                        "--slide=5s",
                        "--since=-6m",
                        "--json")
                .json();
        try (Browser browser = stage.console("sliding")) {
            browser.await("#chart .final", "");
        } finally {
            assertThat(stage.run("query", "rm", "sliding").exitCode()).isZero();
        }
    }

    @Test
    void aSearchBecomesAFilterOrThePageSaysThatItHasNot() throws Exception {
        try (Browser browser = stage.console(Stage.QUERY + "&search=Plain.ex")) {
            browser.await("#rest", "1 row with");
            browser.press("#trace");
            assertThat(browser.texts("#filters .chip")).hasSize(1);
            browser.press("#by-domain");
            browser.await("#breakdown td", "plain.example");
            assertThat(browser.texts("#breakdown td:first-child")).containsExactly("plain.example");

            browser.type("sql", "SELECT site, max(bytes) AS most FROM requests WHERE site = 's0' GROUP BY 1");
            browser.press("#look-back");
            browser.await("#rows th", "most");
            browser.type("search", "1000");
            browser.await("#rest", "1 row with “1000”");
            browser.press("#trace");
            assertThat(browser.texts("#unfiltered").getFirst()).contains("No filter stands for the search for “1000”");
        }
    }

    private Browser allRecords() throws IOException, InterruptedException {
        Browser browser = stage.console(Stage.QUERY + "&records={}");
        browser.await("#breakdown-state b", "");
        return browser;
    }
}
