package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A fake hub has one window that is gone, and then a final one. Exported rows have no place for an answer's marks, so those need a remark. */
class ExportCommandTest {
    @TempDir
    private Path folder = Path.of("");

    @Test
    void aWholeFinalNeedsNoRemark() throws IOException {
        assertThat(remarksOn("\"sites\": {\"fra\": {\"complete\": true}}")).isEmpty();
    }

    @Test
    void aFinalWithoutAWrittenOffSiteIsRemarkedOn() throws IOException {
        assertThat(remarksOn("\"sites\": {}, \"written_off\": [\"fra\"]")).contains("written off: fra");
    }

    @Test
    void aFinalFromASiteThatLostDataIsRemarkedOn() throws IOException {
        assertThat(remarksOn("\"sites\": {\"fra\": {\"complete\": true, \"data_loss\": true}}"))
                .contains("LOST DATA: fra");
    }

    @Test
    void aWindowThatIsGoneIsNamedAndTheLaterOnesAreExported() throws IOException {
        assertThat(remarksOn("\"sites\": {}", 0)).contains("left out 1 windows", "1970-01-01T00:00:00Z");
    }

    private String remarksOn(String sites) throws IOException {
        return remarksOn(sites, 5);
    }

    private String remarksOn(String sites, int fromSecond) throws IOException {
        var hub = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
        serve(
                hub,
                "/v1/queries/q",
                "{\"name\": \"q\", \"id\": \"1\", \"window\": \"5s\", \"slide\": \"5s\", \"from\": 0}");
        hub.createContext("/v1/queries/q/windows/0", call -> {
            call.sendResponseHeaders(410, -1);
            call.close();
        });
        serve(hub, "/v1/queries/q/windows/5000", """
                {"window": {"start": 5000, "end": 10000}, "final": true, "rows": [{"n": 7}], %s}""".formatted(sites));
        hub.start();
        var rows = new StringWriter();
        var remarks = new StringWriter();
        try {
            new CommandLine(new ExportCommand())
                    .setOut(new PrintWriter(rows))
                    .setErr(new PrintWriter(remarks))
                    .execute(
                            "--url=http://127.0.0.1:" + hub.getAddress().getPort(),
                            "--token-file=" + Files.writeString(folder.resolve("token"), "t".repeat(43)),
                            "--query=q",
                            "--from=1970-01-01T00:00:0" + fromSecond + "Z",
                            "--to=1970-01-01T00:00:10Z");
        } finally {
            hub.stop(0);
        }
        assertThat(rows.toString()).as(remarks.toString()).contains("\"n\":7");
        return remarks.toString();
    }

    private static void serve(HttpServer hub, String path, String json) {
        hub.createContext(path, call -> {
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(json.getBytes(UTF_8));
            call.close();
        });
    }
}
