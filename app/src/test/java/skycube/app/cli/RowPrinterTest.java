package skycube.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import skycube.app.http.Json;

class RowPrinterTest {
    @ParameterizedTest
    @ValueSource(strings = {"=1+1", "+1+1", "-2+3", "@SUM(A1)", " =1+1", "'=1+1"})
    void textThatASpreadsheetWouldRunStaysText(String text) {
        assertThat(csvOf(Json.object().put(text, text))).isEqualTo("'" + text + "\n'" + text + "\n");
    }

    @Test
    void theApostropheStandsInsideTheQuotes() {
        assertThat(csvOf(Json.object().put("path", "=F(\"a\",1)"))).isEqualTo("path\n\"'=F(\"\"a\"\",1)\"\n");
    }

    /** Some spreadsheets also split a line at these, and would run what follows. */
    @Test
    void textWithASemicolonOrATabStaysOneCell() {
        var row = Json.object().put("a", "/a;=1+1").put("b", "/a\t=1+1").put("c", "\t1");

        assertThat(csvOf(row)).isEqualTo("a,b,c\n\"/a;=1+1\",\"/a\t=1+1\",\"'\t1\"\n");
    }

    @Test
    void numbersAndHarmlessTextAreUnchanged() {
        var row = Json.object()
                .put("a", -5)
                .put("b", -0.25)
                .put("c", "-")
                .put("d", "/x=1")
                .put("e", "'x");

        assertThat(csvOf(row.putNull("f").put("g", ""))).isEqualTo("a,b,c,d,e,f,g\n-5,-0.25,-,/x=1,'x,,\"\"\n");
    }

    private static String csvOf(JsonNode row) {
        var terminal = new Terminal();
        var text = new StringWriter();
        new CommandLine(terminal).setOut(new PrintWriter(text));
        var printer = new RowPrinter(RowPrinter.Format.CSV, terminal);
        printer.print(row);
        printer.flush();
        return text.toString();
    }
}
