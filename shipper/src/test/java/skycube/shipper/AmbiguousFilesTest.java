package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.shipper.files.Compression;
import skycube.shipper.follow.RotatedLocationTracker;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * Where a test takes a flag, it chooses between two histories that leave the same files, though they call for different
 * lines to be sent. The shipper must treat both alike.
 */
class AmbiguousFilesTest extends ShippingFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOfOneLineOrAnotherFileOfThatSecondIsRefusedThoughNoRecordHasRepeated(boolean isCopy) throws Exception {
        append(log, "a", 1);
        Path copy = Files.copy(log, home.resolve("copy"));
        append(log, "bc", 1);
        ship();
        Files.move(log, rotated(1));
        if (isCopy) {
            Files.move(copy, rotated(2));
        } else {
            append(log, "a", 1);
            Files.move(log, rotated(2));
        }

        assertThatThrownBy(this::ship).hasMessageContaining("begins with the same records as");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRotatedFileThatIsPutBackOrANewLogWithItsLinesIsRefused(boolean isPutBack) throws Exception {
        append(log, "aa", 1);
        ship();
        Files.move(log, rotated(1));
        ship();
        Path away = Files.move(rotated(1), home.resolve("away"));
        if (isPutBack) {
            Files.copy(away, log);
        } else {
            append(log, "aa", 1);
        }
        append(log, "b", 1);

        assertThatThrownBy(this::ship).hasMessageContaining("a rotated file that is gone");
    }

    /** A refusal here would stop the shipper whenever a log gets a line. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatGrowsOrIsEmptiedAndGetsTheSameLinesAgainCountsAsGrown(boolean isEmptied) throws Exception {
        append(log, "aa", 1);
        ship();
        if (isEmptied) {
            Files.write(log, new byte[0]);
            append(log, "aa", 1);
        }
        append(log, "b", 1);

        ship();

        assertThat(site.records()).hasSize(3);
    }

    /** A refusal here would stop the shipper at ordinary rotations. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastLineOfAFileOrAnEqualRequestInThatSecondCountsAsNew(boolean isTail) throws Exception {
        append(log, "a", 1);
        append(log, "b", 2);
        ship();
        Files.move(log, rotated(1));
        if (isTail) {
            Files.write(log, Files.readAllLines(rotated(1)).subList(1, 2));
        } else {
            append(log, "b", 2);
        }

        ship();

        assertThat(site.records()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovedLogWithALostStateOrAnotherMachinesEqualLogIsRefused(boolean isMoved) throws Exception {
        append(log, "ab", 1);
        fromEnd = true;
        ship();
        append(log, "c", 1);
        ship();
        Path other = home.resolve("other.log");
        if (isMoved) {
            Files.move(log, other);
        } else {
            append(other, "abc", 1);
        }
        arguments = List.of(other);
        state = Files.createDirectory(home.resolve("other-state"));
        fromEnd = false;

        assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");
    }

    @Test
    void aLogOfEqualLinesThatIsCutIsRefusedIfTwoTimesAreLeft() throws Exception {
        for (int second = 1; second <= 9; second++) {
            append(log, "a".repeat(100), second);
            ship();
        }
        Files.move(log, rotated(1));
        Files.write(rotated(2), written.subList(790, 900));

        assertThatThrownBy(this::ship).hasMessageContaining("access.log.2 holds lines that were read from");
    }

    @Test
    void noLineOfALargeCutFileIsSentBeforeAllOfItIsSearchedAndOneDecisionCoversItAll() throws Exception {
        writeBytes(log, 15 << 20);
        ship();
        Files.move(log, rotated(1));
        List<String> cut = written.subList(written.size() * 2 / 3, written.size());
        FileTools.compress(Files.write(rotated(2), cut), Compression.GZIP);
        assertThatThrownBy(this::ship).hasMessageContaining("holds lines that were read from");
        assertEachSavedOnce();

        whenUnsure = UncertainLinesPolicy.SEND;
        site.crashes = () -> site.saved.size() > written.size();
        assertThatThrownBy(this::ship).isInstanceOf(FakeSite.Crash.class);
        site.crashes = () -> false;
        whenUnsure = UncertainLinesPolicy.REFUSE;
        ship();

        assertThat(site.records()).hasSize(written.size() + cut.size());
    }

    @Test
    void aSearchForAMovedFileTakesNeitherOtherLogsNorOlderFiles() throws Exception {
        Path old = Files.createDirectory(log.resolveSibling("old"));
        append(old.resolve("access.log.2"), "a", 1);
        Files.setLastModifiedTime(old.resolve("access.log.2"), FileTime.fromMillis(0));
        written.clear();
        write(log, 10);
        ship();
        write(log, 10);
        Files.move(log, old.resolve("access.log.1"));
        var ours = new ArrayList<>(written);
        write(old.resolve("api.log.1"), 10);
        write(Files.createDirectory(log.resolveSibling("other")).resolve("access.log.1"), 10);

        ship();

        assertThat(site.records()).isEqualTo(ours);
    }

    @Test
    void aSearchOpensNoFileInTheStateFolder() throws Exception {
        state = Files.createDirectory(log.resolveSibling("state"));
        write(log, 10);
        ship();
        write(log, 10);
        Files.move(log, state.resolve("access.log.1"));

        ship();

        assertThat(site.records()).hasSize(10);
    }

    @Test
    void onlyTheNewestPlacesOfALogAreKept() throws Exception {
        for (int place = 0; place < 12; place++) {
            write(log, 5);
            ship();
            write(log, 5);
            Files.move(
                    log,
                    Files.createDirectory(log.resolveSibling("day" + place)).resolve("access.log"));
        }
        ship();

        assertEachSavedOnce();
        assertThat(ShipperCheckpoint.load(state).orElseThrow().locations().places())
                .hasSize(RotatedLocationTracker.MAX_PER_LOG);
    }

    /** Writes one line for each letter. */
    private void append(Path file, String letters, int second) throws IOException {
        for (char letter : letters.toCharArray()) {
            written.add("{\"ts\":%d000,\"path\":\"/%c\"}".formatted(1_799_000_000 + second, letter));
            Files.writeString(file, written.getLast() + "\n", CREATE, APPEND);
        }
    }
}
