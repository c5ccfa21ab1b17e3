package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;
import skycube.testing.UsesProcesses;

/**
 * Power cannot be cut in a test, so the flight recorder watches which files and folders a real node syncs, and when.
 */
@UsesProcesses
class FolderSyncTest {
    @TempDir
    Path folder;

    @Test
    void aNewLogFileIsNamedDurablyBeforeAnyEntryInItIsSynced() throws Exception {
        Path settings = Files.writeString(folder.resolve("syncs.jfc"), """
                <configuration version="2.0"><event name="jdk.FileForce">
                <setting name="enabled">true</setting><setting name="threshold">0 ms</setting>
                </event></configuration>""");
        Path recordings = Files.createDirectory(folder.resolve("recordings"));
        String record = "-XX:StartFlightRecording:settings=" + settings + ",filename=" + recordings;
        try (var site = new TestSite(folder, record, "-XX:FlightRecorderOptions:repository=" + folder)) {
            site.saveMegabytes(20);
            site.assertEveryNodeHasEveryReceiptOnce();
            NodeProcess node = site.nodes.getFirst();
            node.signal("TERM");
            site.await("the node to end", () -> !node.isAlive());
        }

        List<String> syncs = syncsByName(FileOperations.list(recordings).stream()
                .max(Comparator.comparing(file -> file.toFile().length()))
                .orElseThrow());
        List<String> logFiles = syncs.stream()
                .filter(name -> name.startsWith("log_inprogress_"))
                .distinct()
                .toList();
        assertThat(logFiles).hasSizeGreaterThan(2);
        for (String file : logFiles) {
            // Its first sync is of the header alone, as it is made.
            assertThat(syncs.subList(syncs.indexOf(file), syncs.size()))
                    .filteredOn(name -> name.equals(file) || name.equals("current"))
                    .startsWith(file, "current");
        }
    }

    private static List<String> syncsByName(Path recording) throws IOException {
        return RecordingFile.readAllEvents(recording).stream()
                .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
                .filter(event -> event.getThread().getJavaName().contains("SegmentedRaftLogWorker"))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")).getFileName().toString())
                .toList();
    }
}
