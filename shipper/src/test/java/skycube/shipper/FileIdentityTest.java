package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.shipper.files.Compression;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.testing.Slow;

/** Which lines of a file count as read before, and when the shipper cannot tell. */
class FileIdentityTest extends ShippingFixture {
    @ParameterizedTest
    @ValueSource(strings = {"\n", "#Version: 1.0\n"})
    void filesThatShareAHeaderAreNotTakenForCopies(String header) throws Exception {
        Files.writeString(log, header);
        ship();
        for (int number = 2; number >= 1; number--) {
            Files.move(log, rotated(number));
            Files.writeString(log, header);
            write(log, 100);
        }

        ship();

        assertEachSavedOnce();
    }

    @Test
    void anOldFileThatIsUnpackedIsNotSentAgain() throws Exception {
        write(log, 10);
        byte[] oldest = Files.readAllBytes(log);
        for (int number = 1; number <= 20; number++) {
            ship();
            Files.move(Files.move(log, rotated(number)), home.resolve("archived-" + number));
            write(log, 10);
        }
        Files.write(rotated(21), oldest);

        ship();

        assertEachSavedOnce();
    }

    @ParameterizedTest
    @EnumSource(Compression.class)
    @Slow
    void aFileThatIsCompressedWhileTheShipperIsDownIsReadOnFromWhereItWas(Compression format) throws Exception {
        writeBytes(log, format.stepBytes() * 5 / 2);
        ship();
        writeBytes(log, 5 << 20);
        FileTools.compress(Files.move(log, rotated(1)), format);

        ship();
        ship();

        assertEachSavedOnce();
    }

    @Test
    void aCompressedFileThatIsCutShortGivesTheLinesThatItStillHas() throws Exception {
        ship();
        write(log, 50_000);
        Path archive = FileTools.compress(Files.move(log, rotated(1)), Compression.GZIP);
        Files.write(archive, Arrays.copyOf(Files.readAllBytes(archive), (int) Files.size(archive) / 2));

        ship();

        assertThat(site.records())
                .hasSizeGreaterThan(20_000)
                .isEqualTo(written.subList(0, site.records().size()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 5 << 20})
    void aFileThatWasCompressedBeforeTheFirstStartStaysSkippedWhenItIsUnpacked(int bytes) throws Exception {
        writeBytes(rotated(1), bytes);
        byte[] text = Files.readAllBytes(rotated(1));
        FileTools.compress(rotated(1), Compression.GZIP);
        written.clear();
        write(log, 1);
        ship();
        Files.write(rotated(1), text);

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aCopyThatIsThereAtTheFirstStartDoesNotHideTheLog() throws Exception {
        write(log, 100);
        Files.copy(log, rotated(1));

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aLinkThatIsPointedAtANewFileLeavesNothingBehindInTheOldOne() throws Exception {
        Path monday = home.resolve("monday");
        write(monday, 10);
        Files.createSymbolicLink(log, monday);
        ship();
        write(monday, 10);
        write(home.resolve("tuesday"), 10);
        Files.delete(log);
        Files.createSymbolicLink(log, home.resolve("tuesday"));

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aFileThatWasMovedOutOfSightIsReadOnOnceItIsNamed() throws Exception {
        write(log, 10);
        ship();
        write(log, 10);
        Path moved = Files.move(log, home.resolve("elsewhere"));
        write(log, 10);
        ship();

        arguments = List.of(log, moved);
        ship();

        assertEachSavedOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 2_000})
    void anOlderCopyThatIsPutInTheLogsPlaceAndWrittenToIsRefused(int newLines) throws Exception {
        write(log, 600);
        byte[] older = Files.readAllBytes(log);
        write(log, 100);
        ship();
        Files.write(log, older);
        write(log, newLines);

        assertThatThrownBy(this::ship).hasMessageContaining("may be an older copy");
        assertThat(site.records()).isEqualTo(written.subList(0, 700));
    }

    @Test
    void aLogThatIsReplacedByItsOwnTailIsRefused() throws Exception {
        writeBytes(log, 5 << 20);
        try (Shipper shipper = start()) {
            shipper.run(true);
            Path tail = Files.write(home.resolve("tail"), written.subList(10, written.size()));
            Files.move(tail, log, REPLACE_EXISTING);

            assertThatThrownBy(() -> shipper.run(true)).hasMessageContaining("start may have been cut off");
        }
        assertThatThrownBy(this::ship).hasMessageContaining("start may have been cut off");
        assertEachSavedOnce();
    }

    @Test
    void whenUnsureSkipSendsOnlyLaterLinesAndNeedNotBeRepeated() throws Exception {
        editTheLogAfterShipping();
        whenUnsure = UncertainLinesPolicy.SKIP;
        ship();
        whenUnsure = UncertainLinesPolicy.REFUSE;
        write(log, 5);

        ship();

        assertEachSavedOnce();
    }

    @Test
    void whenUnsureSendSendsTheWholeFileOnce() throws Exception {
        editTheLogAfterShipping();
        site.saved.clear();
        whenUnsure = UncertainLinesPolicy.SEND;
        ship();
        whenUnsure = UncertainLinesPolicy.REFUSE;
        write(log, 5);

        ship();

        assertThat(site.records()).isEqualTo(Files.readAllLines(log));
    }

    @Test
    void aNewLogThatRepeatsTheRecordsOfTheRotatedOneIsRefusedUntilTheOperatorDecides() throws Exception {
        String same = "{\"ts\":1}\n";
        Files.writeString(log, same.repeat(100));
        ship();
        Files.move(log, rotated(1));
        Files.writeString(log, same.repeat(100));
        assertThatThrownBy(this::ship).hasMessageContaining("begins with the same records as");

        whenUnsure = UncertainLinesPolicy.SEND;
        ship();
        whenUnsure = UncertainLinesPolicy.REFUSE;
        Files.writeString(log, same.repeat(20), APPEND);
        Files.writeString(rotated(1), same.repeat(3), APPEND);
        ship();

        assertThat(site.records()).hasSize(223);
    }

    /** Times in whole seconds make equal requests equal lines, also in two files that begin in the same second. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 300", "3, 300"})
    void aNewLogThatBeginsWithTheSameFewRecordsAsTheRotatedOneIsSentWhole(int common, int more) throws Exception {
        String same = "{\"ts\":1}\n".repeat(common);
        Files.writeString(log, same);
        write(log, 300);
        ship();
        Files.move(log, rotated(1));
        Files.writeString(log, same);
        write(log, more);
        ship();
        write(log, 5);
        write(rotated(1), 5);

        ship();

        written.addAll((same + same).lines().toList());
        assertThat(site.records()).containsExactlyInAnyOrderElementsOf(written);
    }

    /** Unlike the seeded tests, this lets a rotation fall between two system calls of one look. */
    @Test
    void aLogThatIsRotatedAsFastAsPossibleWhileItIsReadIsSavedOnce() throws Exception {
        try (Shipper shipper = start()) {
            var rotating = new FutureTask<>(this::writeAndRotate);
            Thread.ofPlatform().start(rotating);
            while (!rotating.isDone()) {
                shipper.run(true);
            }
            rotating.get();
            shipper.run(true);
        }
        assertEachSavedOnce();
    }

    private int writeAndRotate() throws IOException, InterruptedException {
        int rotations = Integer.getInteger("shipper.rotations", 300);
        for (int number = 1; number <= rotations; number++) {
            Files.write(log, "#Version: 1.0\n".getBytes(UTF_8), CREATE, APPEND);
            for (int writes = 0; writes < 5; writes++) {
                write(log, 20);
                Thread.sleep(1);
            }
            if (number % 3 == 0) {
                Files.move(log, rotated(number));
            } else {
                Files.copy(log, rotated(number));
                Files.write(log, new byte[0]);
            }
            if (number % 2 == 0) {
                FileTools.compress(rotated(number), Compression.GZIP);
            }
        }
        return rotations;
    }

    private void editTheLogAfterShipping() throws Exception {
        write(log, 100);
        ship();
        List<String> lines = Files.readAllLines(log);
        lines.remove(50);
        Files.write(log, lines);
    }
}
