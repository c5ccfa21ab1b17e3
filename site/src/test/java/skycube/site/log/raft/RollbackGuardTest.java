package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;

class RollbackGuardTest {
    private static final EntryId LAST = new EntryId(4, 100);
    private static final ProgressMark SHOWN = new ProgressMark(5, LAST);

    @TempDir
    Path folder;

    private boolean hasAllRecords = true;

    @Test
    void withoutAFloorItAdmitsNobody() throws IOException {
        RollbackGuard rollbackGuard = start();
        assertThat(rollbackGuard.admitsLeader(9)).isFalse();
        assertThat(rollbackGuard.admitsCandidate(9, new EntryId(8, 900), true)).isFalse();
    }

    @Test
    void afterARestartItKeepsEveryPromiseThatWasShown() throws IOException {
        showAndRestart();
        RollbackGuard rollbackGuard = start();

        assertThat(rollbackGuard.admitsLeader(4)).as("a deposed leader").isFalse();
        assertThat(rollbackGuard.admitsLeader(5)).isTrue();
        assertThat(rollbackGuard.admitsCandidate(5, LAST, false))
                .as("a second vote in a term")
                .isFalse();
        assertThat(rollbackGuard.admitsCandidate(6, new EntryId(4, 99), false))
                .as("a shorter log")
                .isFalse();
        assertThat(rollbackGuard.admitsCandidate(6, new EntryId(3, 200), false))
                .as("an older log")
                .isFalse();
        assertThat(rollbackGuard.admitsCandidate(6, LAST, false)).isTrue();
    }

    @Test
    void aNodeThatLacksRecordsFollowsButDoesNotVote() throws IOException {
        RollbackGuard rollbackGuard = showAndRestart();
        hasAllRecords = false;
        assertThat(rollbackGuard.admitsLeader(5)).isTrue();
        assertThat(rollbackGuard.admitsCandidate(6, LAST, false)).isFalse();
    }

    @Test
    void aHintDoesNotCountForAFolderThatHasRunElsewhereSince() throws IOException {
        showAndRestart();
        new RollbackGuard(new SharedMemoryMark(folder.resolve("another machine"), folder), () -> true).setFloor(SHOWN);
        assertThat(start().floor()).isEmpty();
    }

    @Test
    void aDamagedHintCountsAsNone() throws IOException {
        showAndRestart();
        Path file = FileOperations.list(folder.resolve("hints")).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[32] ^= 4;
        Files.write(file, bytes);
        assertThat(start().floor()).isEmpty();
    }

    private RollbackGuard showAndRestart() throws IOException {
        RollbackGuard before = start();
        before.setFloor(ProgressMark.NONE);
        before.willShow(SHOWN);
        return start();
    }

    private RollbackGuard start() throws IOException {
        var rollbackGuard =
                new RollbackGuard(new SharedMemoryMark(folder.resolve("hints"), folder), () -> hasAllRecords);
        rollbackGuard.beforeStart();
        return rollbackGuard;
    }
}
