package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.formats.LineBoundaries;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.files.Compression;
import skycube.shipper.follow.BatchLines;
import skycube.shipper.follow.RawLineChunk;
import skycube.shipper.state.ReadAheadSpoolFile;

/** A site holds its seal only as far back as a producer has got, so no log may run ahead of another's backlog. */
class TimeOrderTest extends ShippingFixture {
    private final List<Integer> batchEnds = new ArrayList<>();
    private Path quiet;

    @BeforeEach
    void followTwoLogs() throws Exception {
        quiet = log.resolveSibling("quiet.log");
        arguments = List.of(log, quiet);
        nodes = List.of(batch -> {
            RetryingSender.Reply reply = site.post(batch);
            batchEnds.add(site.saved.size());
            return reply;
        });
        ship();
    }

    @Test
    void theBacklogsOfABusyAndAQuietLogGoOutInTheOrderOfTheirTimes() throws Exception {
        for (int second = 0; second < 100; second++) {
            serve(log, second, 100);
            serve(quiet, second, 10);
            if (second == 30) {
                FileTools.compress(Files.move(log, rotated(1)), Compression.GZIP);
                Files.move(quiet, Path.of(quiet + ".1"));
            }
        }

        ship();

        assertEachSavedOnce();
        for (int end : batchEnds.stream()
                .filter(end -> end > 0 && end < written.size())
                .toList()) {
            assertThat(seconds(site.saved.subList(end, written.size())).getMin())
                    .isGreaterThanOrEqualTo(seconds(site.saved.subList(0, end)).getMax());
        }
    }

    @Test
    void aLogOfOldLinesDoesNotHoldUpOneThatIsPunctual() throws Exception {
        serve(quiet, 5_000, 1);
        ship();
        for (int second = 0; second < 100; second++) {
            serve(log, second, 100);
        }
        serve(quiet, 5_001, 1);

        ship();

        assertEachSavedOnce();
        assertThat(site.saved.indexOf(written.getLast())).isLessThan(written.size() / 2);
    }

    @Test
    void aBatchFromTheBacklogTakesOnlyWholeLooks() throws Exception {
        var spoolFile = new ReadAheadSpoolFile(state, ReadAheadSpoolFile.Range.EMPTY);
        var ofOneLog = new RawLineChunk("log", new byte[LineBoundaries.BATCH_BYTES / 5], RawLineChunk.Origin.LOG);
        spoolFile.append(new BatchLines(Collections.nCopies(4, ofOneLog), 0));
        spoolFile.append(new BatchLines(Collections.nCopies(4, ofOneLog), 0));

        assertThat(spoolFile.take().parts()).hasSize(4);
    }

    private void serve(Path file, int second, int count) throws IOException {
        int before = written.size();
        while (written.size() < before + count) {
            written.add("{\"ts\":%d000,\"path\":\"/%01000d\"}".formatted(1_799_000_000 + second, written.size()));
        }
        Files.write(file, written.subList(before, written.size()), CREATE, APPEND);
    }

    private static IntSummaryStatistics seconds(List<String> lines) {
        return lines.stream()
                .mapToInt(line -> Integer.parseInt(line.substring(6, 16)))
                .summaryStatistics();
    }
}
