package skycube.shipper.progress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.formats.LineFormat;

class ProgressTableTest {
    private final ProgressTable table = new ProgressTable();

    @Test
    void aTextIsRememberedForEightDaysAfterItWasLastSeen() {
        FileProgress present = add(1);
        add(2);

        table.advance(ProgressTable.MEMORY_MILLIS);
        table.forgetUnseen();
        assertThat(table.withFinishedArchive(2)).isPresent();

        table.advance(1);
        table.markSeen(present);
        table.forgetUnseen();
        assertThat(table.withFinishedArchive(1)).isPresent();
        assertThat(table.withFinishedArchive(2)).isEmpty();
    }

    @Test
    void beyondTheBoundTheLongestUnseenIsForgottenFirst() {
        for (int id = 1; id <= ProgressTable.MAX_UNSEEN + 1; id++) {
            add(id);
            table.advance(1);
        }

        table.forgetUnseen();

        assertThat(table.withFinishedArchive(1)).isEmpty();
        assertThat(table.withFinishedArchive(2)).isPresent();
    }

    @Test
    void theSampleGrowsWithTheLogarithmOfTheFilesSize() {
        FileProgress progress = add(1);
        byte[] line = "not a record\n".getBytes(UTF_8);

        for (int i = 0; i < 1_000_000; i++) {
            progress.add(progress.end(), line, LineFormat.json());
        }

        assertThat(progress.linesBefore(Long.MAX_VALUE)).hasSize(FileProgress.MAX_HEADER_LINES + 13);
    }

    /** The archive's fingerprint serves as a handle by which to look the text up. */
    private FileProgress add(long id) {
        var progress = new FileProgress(id, List.of(), id);
        progress.finishArchive(id);
        table.add(progress);
        table.markSeen(progress);
        return progress;
    }
}
