package skycube.shipper;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.formats.FormatResolver;
import skycube.shipper.files.Compression;
import skycube.shipper.refusal.UncertainLinesPolicy;

/** Lines that no sample of a text leads to are saved all the same, or the shipper refuses. */
class EasilyMissedLinesTest extends TimedLogFixture {
    @Test
    void aLogThatWasLastSeenEmptyIsFoundInASubfolderWithItsSuccessors() throws Exception {
        Files.createFile(log);
        ship();
        for (int number = 1; number <= 2; number++) {
            serve(log, 20 * number, 20);
            Files.move(log, inOldFolder("access.log-" + number));
        }

        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ifOnlyANameIsLeftOfItTheOperatorDecides(boolean isCopied) throws Exception {
        Files.createFile(log);
        ship();
        serve(log, 0, 20);
        if (isCopied) {
            Files.copy(log, inOldFolder("access.log.1"));
        } else {
            FileTools.compress(Files.move(log, inOldFolder("access.log.1")), Compression.GZIP);
        }
        Files.write(log, new byte[0]);

        assertThatThrownBy(this::ship).hasMessageContaining("may be a rotated file of");
        whenUnsure = UncertainLinesPolicy.SEND;
        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest(name = "to {0}, and {1} lines follow")
    @CsvSource({
        "old/access.log.1, 0",
        "old/access.log.1, 20",
        "access.1.log, 20",
        "access.2.log, 20",
        "access-20270106.log, 0"
    })
    void theOperatorDecidesIfAnEmptyLogIsFilledAndCopiedAndEmptiedBetweenTwoLooks(String copy, int laterLines)
            throws Exception {
        Files.setLastModifiedTime(Files.createFile(log), FileTime.fromMillis(0));
        try (Shipper shipper = start()) {
            shipper.run(true);
            serve(log, 0, 20);
            Files.createDirectories(log.resolveSibling("old"));
            Files.copy(log, log.resolveSibling(copy));
            Files.write(log, new byte[0]);
            serve(log, 40, laterLines);

            assertThatThrownBy(() -> shipper.run(true)).hasMessageContaining("may be a rotated file of");
        }
        whenUnsure = UncertainLinesPolicy.SEND;
        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "50, false", "50, true"})
    void aLastRecordWithoutALineFeedIsSavedOnceAfterItsFileIsRotated(int lines, boolean isCompressed) throws Exception {
        write(log, lines);
        String whole = Files.readString(log);
        Files.writeString(log, whole.strip());
        whileFollowing(() -> awaitClaimOf(1));
        assertThat(site.records()).hasSize(lines - 1);
        Files.move(log, rotated(1));
        if (isCompressed) {
            FileTools.compress(rotated(1), Compression.GZIP);
        }
        write(log, 5);

        ship();
        assertAllSavedAndNoMore();
        Files.writeString(rotated(1), whole);
        ship();
        assertAllSavedAndNoMore();
    }

    @Test
    void aLastLineThatMayYetGoOnWaitsAlsoInARotatedFile() throws Exception {
        format = FormatResolver.nginx("$msec $host $uri $status $request_time $bytes_sent", Map.of());
        ship();
        Files.writeString(rotated(1), "1799000000.001 a.example / 200 0.001 12");
        ship();
        Files.writeString(rotated(1), "34\n", APPEND);

        ship();

        assertThat(site.records()).singleElement().asString().contains("\"bytes\":1234");
    }

    @Test
    void aRecordThatIsLongerThanABatchIsSentWhole() throws Exception {
        write(log, 3);
        request(log, 0, "x".repeat(5 << 20));
        write(log, 3);

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aFileThatPzstdHasCompressedIsRead() throws Exception {
        ship();
        write(log, 10);
        Path archive = Files.write(Path.of(rotated(1) + ".zst"), HexFormat.of().parseHex("502a4d180400000000000000"));
        Files.write(archive, FileTools.compress(Files.readAllBytes(log), Compression.ZSTD), APPEND);
        Files.delete(log);

        ship();

        assertThat(site.saved).isEqualTo(written);
    }

    @Test
    void filesThatCameAndWentWhileTheShipperWasStoppedRaiseItsMetricAndTheOthersAreSaved() throws Exception {
        write(log, 10);
        ship();
        assertThat(hasMetricOfMissingLines).isFalse();
        for (int times = 0; times < 3; times++) {
            Files.move(log, rotated(1), REPLACE_EXISTING);
            write(log, 10);
        }
        written.subList(10, 20).clear();

        ship();

        assertThat(hasMetricOfMissingLines).isTrue();
        assertEachSavedOnce();
    }

    @Test
    void rotatedFilesWithTheNamesOfMonthsAreAllFound() throws Exception {
        serve(log, 0, 2);
        ship();
        Files.move(log, log.resolveSibling("access.log-31-Jan-2027"));
        serve(log, 2, 2);
        Files.move(log, log.resolveSibling("access.log-01-Feb-2027"));
        serve(log, 4, 2);

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void rotatedFilesWhoseNamesGiveTheReasonForTheRotationAreAllFound() throws Exception {
        serve(log, 0, 2);
        ship();
        Files.move(log, log.resolveSibling("access-2027-01-04T17-00-00.000-size.log"));
        serve(log, 2, 2);
        Files.move(log, log.resolveSibling("access-2027-01-05T00-00-00.000-time.log"));
        serve(log, 4, 2);

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void aLogThatWasMovedWhileItWasLeftOutOfTheArgumentsIsSearchedForOnceItIsNamedAgain() throws Exception {
        Path other = Files.createFile(log.resolveSibling("other.log"));
        arguments = List.of(log, other);
        serve(log, 0, 2);
        ship();
        serve(log, 2, 2);
        Files.move(log, inOldFolder("access.log.1"));
        serve(log, 4, 2);
        arguments = List.of(other);
        ship();

        arguments = List.of(log, other);
        ship();

        assertAllSavedAndNoMore();
    }
}
