package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import skycube.app.CommandFailure;

/** A fake site has no record in its first minute, and one in the middle of each of the next two. */
class RecordArchiveTest {
    @TempDir
    private Path folder = Path.of("");

    private final StringWriter remarks = new StringWriter();
    private String lossOfSecondMinute = "";

    @Test
    void aQuietMinuteIsNotAskedForAgainOnceItHasExpired() throws IOException {
        assertThat(export(2, 0)).isZero();

        assertThat(export(3, 60_000)).as(remarks::toString).isZero();

        assertThat(parquetFiles()).containsExactlyInAnyOrder("s.60000-120000.parquet", "s.120000-180000.parquet");
    }

    @Test
    void timeThatExpiredUnexportedIsNamedAndAllLaterRecordsAreArchived() throws IOException {
        assertThat(export(3, 65_000)).isOne();

        assertThat(parquetFiles()).containsExactlyInAnyOrder("s.65000-120000.parquet", "s.120000-180000.parquet");
        assertThat(remarks.toString()).contains("before 1970-01-01T00:01:05Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"refused", "possible"})
    void aMinuteThatTheRightFoldersMayBringBackIsArchivedOnlyOnceThatIsSettled(String loss) throws IOException {
        lossOfSecondMinute = loss;
        assertThat(export(3, 0)).isEqualTo(CommandFailure.NOT_FINAL);
        assertThat(parquetFiles()).containsExactly("s.120000-180000.parquet");

        lossOfSecondMinute = "known";
        assertThat(export(3, 0)).isZero();
        assertThat(parquetFiles()).contains("s.60000-120000.parquet");
    }

    private String[] parquetFiles() {
        return folder.toFile().list((_, name) -> name.endsWith(".parquet"));
    }

    private int export(int minutes, long keptFrom) throws IOException {
        var site = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
        site.createContext("/v1/records", call -> serve(call, keptFrom));
        site.start();
        try {
            return new CommandLine(new ExportCommand())
                    .setErr(new PrintWriter(remarks, true))
                    .execute(
                            "--url=http://127.0.0.1:" + site.getAddress().getPort(),
                            "--token-file=" + Files.writeString(folder.resolve("token"), "t".repeat(43)),
                            "--site=s",
                            "--from=1970-01-01T00:00:00Z",
                            "--to=1970-01-01T00:0" + minutes + ":00Z",
                            "--format=PARQUET",
                            "--out=" + folder);
        } finally {
            site.stop(0);
        }
    }

    private void serve(HttpExchange call, long keptFrom) throws IOException {
        String[] words = call.getRequestURI().getQuery().split("[=&]", -1);
        long from = Long.parseLong(words[1]);
        long to = Long.parseLong(words[3]);
        String body = from < keptFrom
                ? "{\"kept_from\": " + keptFrom + "}"
                : LongStream.of(90_000, 150_000)
                        .filter(time -> from <= time && time < to)
                        .mapToObj(time -> "{\"booked\": " + time + "}\n")
                        .collect(Collectors.joining());
        call.getResponseHeaders().add("Skycube-Site", "s");
        if (from == 60_000 && to > from && !lossOfSecondMinute.isEmpty()) {
            call.getResponseHeaders().add("Skycube-Data-Loss", lossOfSecondMinute);
        }
        call.sendResponseHeaders(from < keptFrom ? 410 : 200, 0);
        call.getResponseBody().write(body.getBytes(UTF_8));
        call.close();
    }
}
