package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Alert;
import org.openqa.selenium.NoAlertPresentException;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** The console loses no save, and shows an alert's own lines and totals under its name. */
@Timeout(300)
@UsesProcesses(nodes = 8)
class ConsoleSavingTest {
    private static final String BOARD = """
            {"title": "First", "span": "10m", "filters": [{"column": "domain", "value": "own.example"}], "panels": [
              {"show": "total", "value": "count(*)"},
              {"title": "Small", "show": "lines", "where": "bytes < 5"},
              {"title": "Large", "show": "lines", "where": "bytes > 5"}]}""";

    private static Stage stage;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        stage = new Stage(folder, false);
    }

    @AfterAll
    static void stop() throws IOException {
        stage.close();
    }

    @Test
    void aSaveAsksBeforeItUndoesAnotherTabs() throws Exception {
        put("two-tabs", BOARD);
        try (Browser browser = editing("two-tabs")) {
            put("two-tabs", BOARD.replace("First", "Second"));

            browser.click("#board-save");

            Alert question = awaitDialogue(browser);
            assertThat(question.getText()).contains("has been changed since you opened it");
            question.dismiss();
            browser.await("#board-saved:empty", "");
            assertThat(stored("two-tabs").get("title").asText()).isEqualTo("Second");
        }
    }

    @Test
    void aSaveThatWaitsForASlowLinkIsMadeAfterTheBoardIsLeft() throws Exception {
        put("slow", BOARD);
        try (Browser browser = editing("slow")) {
            browser.alterReplies(
                    "/v1/check-board",
                    "new Promise(release => window.release = release).then(() => Response.json(body))");
            browser.click("#board-lines");
            browser.click("#board-save");
            browser.await("#board-saved", "Saving");
            browser.press("#to-overview");
            Wait.until(
                    "the check", Stage.PATIENCE, () -> browser.driver().executeScript("return window.release") != null);

            browser.restoreReplies();
            browser.releaseQuestions();

            Wait.until(
                    "the save",
                    Stage.PATIENCE,
                    () -> stored("slow").get("panels").size() != 3);
            assertThat(stored("slow").get("panels").findValuesAsText("title")).endsWith("Small", "Large", "Log lines");
        }
    }

    @Test
    void anAlertsBoardHasItsTrafficAndItsWindowsLinesAndASaveThereKeepsTheBoardsOwnFilters() throws Exception {
        put("incident", BOARD);
        String sql =
                "SELECT domain, count(*) AS n FROM requests WHERE status BETWEEN 500 AND 599 AND domain = 'hit.example' GROUP BY 1 HAVING n > 2";
        Map<String, Object> rule = Map.of(
                "sql",
                sql,
                "window",
                "20s",
                "refresh",
                "1s",
                "alert",
                Map.of("annotations", Map.of("board", "incident")));
        long start = stage.hub("east")
                .put("/v1/queries/hit", NodeHttpClient.JSON.valueToTree(rule))
                .body()
                .get("from")
                .asLong();
        try (Browser browser = stage.consoleAt("")) {
            Wait.until(start);
            long now = System.currentTimeMillis();
            stage.saveAt(
                    "s0",
                    Stage.line(now, "hit.example", "/in", 503).repeat(3)
                            + Stage.line(now, "hit.example", "/good", 200));

            browser.press("#alerts tr:has([title='domain=hit.example']) .to-board");

            browser.await("#panel-0-state .final", "");
            assertThat(browser.texts("#panel-0 .figure")).containsExactly("4");
            assertThat(browser.texts("#board-filters .chip")).noneMatch(chip -> chip.contains("status"));
            long later = Wait.next(20_000) + 5_000;
            Wait.until(later);
            stage.saveAt("s0", Stage.line(later, "hit.example", "/later", 503));
            browser.press("#alert-lines-0");
            browser.await("#panel-3-state .final", "");
            assertThat(browser.texts("#panel-3 tbody tr")).hasSize(3).allMatch(line -> line.contains("/in"));

            browser.press("#board-edit");
            browser.click("#board-save");
            browser.await("#board-saved", "Saved");
            assertThat(stored("incident").get("panels")).hasSize(3);
            assertThat(stored("incident").get("filters").findValuesAsText("value"))
                    .containsExactly("own.example");
            assertThat(stored("incident").get("span").asText()).isEqualTo("10m");
        }
    }

    private static Browser editing(String board) throws Exception {
        Browser browser = stage.consoleAt("board=" + board);
        browser.await("#board-title", "First");
        browser.press("#board-edit");
        return browser;
    }

    private static Alert awaitDialogue(Browser browser) throws Exception {
        Wait.until("a dialogue", Stage.PATIENCE, () -> {
            try {
                return browser.driver().switchTo().alert() != null;
            } catch (NoAlertPresentException _) {
                return false;
            }
        });
        return browser.driver().switchTo().alert();
    }

    private static void put(String name, String board) throws Exception {
        assertThat(stage.hub("east")
                        .put("/v1/boards/" + name, NodeHttpClient.JSON.readTree(board))
                        .status())
                .isBetween(200, 201);
    }

    private static JsonNode stored(String name) throws IOException, InterruptedException {
        return stage.hub("east").read("/v1/boards/" + name);
    }
}
