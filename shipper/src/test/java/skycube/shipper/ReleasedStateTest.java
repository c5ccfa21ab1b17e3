package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.formats.FormatResolver;
import skycube.formats.LineBoundaries;
import skycube.shipper.follow.BatchLines;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.follow.LogFollower;
import skycube.shipper.follow.LogLocations;
import skycube.shipper.follow.RawLineChunk;
import skycube.shipper.progress.ProgressTable;

/**
 * A shipper of release 0.2.0 left the sample when it was killed in an outage. One line was saved, one kept and one in a batch.
 * Two more, of a file that has another header and is gone, were in the backlog.
 */
class ReleasedStateTest extends ShippingFixture {
    private static final Path SAMPLE = Path.of("src/test/samples/0.2.0");

    @ParameterizedTest
    @CsvSource({"logs/access.log.1, 1", "logs/old/access.log.1, 1", "elsewhere, 0"})
    void aChunkThatWasStoredWithoutHeadersIsReadByItsOwnFileAndNotByANewerOne(String movedTo, int records)
            throws Exception {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        String line = "2027-01-04\t17:00:00\t200\t512\ta.b\t/x\n";
        Files.writeString(log, "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem\n" + line);
        var options = new FollowOptions(arguments, state, cluster, format, false, whenUnsure);
        var progress = new ProgressTable();
        var locations = new LogLocations();
        List<Long> marks;
        try (var before = new LogFollower(options, progress, locations, new HashMap<>())) {
            before.begin(true);
            marks = before.read(LogFollower.Mode.AHEAD)
                    .batchLines()
                    .parts()
                    .getFirst()
                    .marks();
        }
        var chunk = new RawLineChunk(log.toString(), line.getBytes(UTF_8), RawLineChunk.Origin.LOG, marks, false);
        Files.createDirectory(log.resolveSibling("old"));
        Files.move(log, home.resolve(movedTo));
        Files.writeString(log, "#Fields: date time sc-bytes sc-status x-host-header cs-uri-stem\n");

        try (var after = new LogFollower(options, progress, locations, new HashMap<>())) {
            after.begin(false);
            byte[] lines = after.withHeaders(new BatchLines(List.of(chunk), BatchLines.UNKNOWN))
                    .parts()
                    .getFirst()
                    .lines();

            assertThat(LineBoundaries.forwards(lines).map(format.fresh()::withoutTime))
                    .filteredOn(record -> !record.isEmpty())
                    .hasSize(records)
                    .allMatch(record -> record.contains("\"bytes\":512"));
        }
    }

    @Test
    void everyLineThatTheLastReleaseLeftUnsavedIsSavedOnce() throws Exception {
        Files.copy(SAMPLE.resolve("checkpoint"), state.resolve("checkpoint"));
        Files.copy(SAMPLE.resolve("backlog"), state.resolve("backlog"));
        Files.writeString(
                Files.createDirectory(state.resolve("rejected")).resolve("2027-01-09.tsv"),
                Files.readString(SAMPLE.resolve("rejected.tsv"))
                        .replace("/tmp/logs-v6/logs/access.log", log.toString()));
        Files.copy(SAMPLE.resolve("rotated.txt"), rotated(1));
        Files.createFile(log);
        formerNodes = nodes;
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());

        assertThat(ship()).isEmpty();

        assertThat(site.records())
                .allMatch(record -> record.contains("\"status\":200,\"bytes\":512"))
                .map(record -> record.replaceAll(".*\"/(\\w+)\".*", "$1"))
                .containsExactlyInAnyOrder("kept", "pending", "backlog1", "backlog2");
    }
}
