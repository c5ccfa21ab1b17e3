package skycube.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skycube.formats.FormatResolver;

/**
 * A shipper of release 0.2.0 left the sample when it was killed in an outage. One line was saved, one kept and one in a batch.
 * Two more, of a file that has another header and is gone, were in the backlog.
 */
class ReleasedStateTest extends ShippingFixture {
    private static final Path SAMPLE = Path.of("src/test/samples/0.2.0");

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
