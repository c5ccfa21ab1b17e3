package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import skycube.lab.client.Wait;

/** An answer of several pages, in the console and on the command line. Its records would upset the checks before it. */
abstract class LongAnswerChecks {
    private static final String SQL = "SELECT domain, count(*) AS hits, count(*) FILTER (WHERE status >= 500) AS errors"
            + " FROM requests WHERE domain LIKE '%.many' GROUP BY domain";
    private static final long HOUR = 3_600_000;

    private final Stage stage = OperatorTest.stage();

    /** The busiest domains come last by name, so the first page in the query's own order has none of them. */
    @Test
    void theTableAndTheChartGoByAllRowsAndNotByTheFirstPage() throws Exception {
        long start = saveManyDomains();
        try (Browser browser = stage.console("many")) {
            browser.await("#rest", "Rows 1 to 1,000 of 2,500 rows, all sorted by hits, descending");
            browser.await("#series", "d2499.many");
            assertThat(browser.texts("#rows td").subList(0, 3)).containsExactly("d2499.many", "50", "0");
            browser.awaitPaintedLine("chart");

            browser.press("th[data-column=errors]");
            browser.await("#rest", "all sorted by errors, descending");
            assertThat(browser.texts("#rows td").subList(0, 3)).containsExactly("d1700.many", "7", "7");
            browser.picture("sorted");

            browser.pressEnterOn("th[data-column=domain]");
            browser.await("#rest", "all sorted by domain, ascending");
            browser.press("#next");
            browser.await("#rest", "Rows 1,001 to 2,000 of 2,500");
            assertThat(browser.texts("tr[data-rank='1,001'] td").getFirst()).isEqualTo("d1000.many");
            checkThatPagesKeepTheirRevisionAndTheirRowsAreCharted(browser, start);
            browser.driver().navigate().refresh();
            browser.await("#rest", "Rows 1,001 to 2,000 of");

            browser.type("search", "D249");
            browser.await("#rest", "10 rows with “D249”");
            browser.driver().navigate().refresh();
            browser.await("#rest", "10 rows with “D249”, all sorted by domain, ascending");
            assertThat(browser.complaints()).isEmpty();
        }
        int rowCount = stage.hub("east")
                .read("/v1/queries/many/windows/" + start + "?limit=0")
                .get("row_count")
                .asInt();
        String shown = stage.run(
                        "query", "show", "many", "--hub=east", "--at=" + start, "--sort=errors", "--desc", "--limit=1")
                .out();
        assertThat(shown).contains("d1700.many", (rowCount - 1) + " more rows");
        assertThat(stage.run("query", "watch", "many", "--sort=nothing").err()).contains("no column \"nothing\"");
        assertThat(stage.run("query", "rm", "many").exitCode()).isZero();
    }

    private void checkThatPagesKeepTheirRevisionAndTheirRowsAreCharted(Browser browser, long start) throws Exception {
        long position = stage.save(Stage.line(System.currentTimeMillis(), "d0000a.many", "/", 200))
                .get("position")
                .asLong();
        Wait.until("a revision with a new row on its first page, unless the hour is over", Stage.PATIENCE, () -> {
            JsonNode site = stage.hub("east")
                    .read("/v1/queries/many/windows/" + start + "?limit=0")
                    .at("/sites/s1");
            return site.path("through").asLong() >= position
                    || site.path("complete").asBoolean();
        });

        browser.press("#next");
        browser.await("#rest", "Rows 2,001 to");
        assertThat(browser.texts("tr[data-rank='2,001'] td").getFirst()).isEqualTo("d2000.many");
        browser.press("#rows [title='d2000.many']");
        browser.await("#chart .window", "d2000.many: 1");
        browser.press("#previous");
        browser.await("tr[data-rank='1,001'] td", "d1000.many");
    }

    /** Returns the start of their window. */
    private long saveManyDomains() throws Exception {
        long now = System.currentTimeMillis();
        stage.run("query", "add", "many", SQL, "--window=1h", "--refresh=1s", "--since=" + now, "--json")
                .json();
        var lines = new StringBuilder();
        for (int domain = 0; domain < 2_500; domain++) {
            String line = Stage.line(now, "d%04d.many".formatted(domain), "/", domain == 1_700 ? 503 : 200);
            lines.append(line.repeat(domain == 1_700 ? 7 : Math.max(1, (domain - 2_494) * 10)));
        }
        return Math.max(now, stage.save(lines.toString()).get("sealed_before").asLong()) / HOUR * HOUR;
    }
}
