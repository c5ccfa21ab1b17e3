package skycube.shipper;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.shipper.files.Compression;
import skycube.shipper.files.ListedFile;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.testing.KnownBug;

/** The files to which a link led while the shipper was stopped are sent or asked about, and no other log's are sent. */
class SymlinkTargetsTest extends TimedLogFixture {
    private final List<Path> otherLogs = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"access-%d.log", "2027/%d/access-8080.log"})
    void theFilesOfALinkThatTurnedWhileTheShipperWasStoppedAreFound(String name) throws Exception {
        for (int day = 8; day <= 11; day++) {
            Path file = home.resolve(name.formatted(day));
            Files.createDirectories(file.resolveSibling("."));
            Files.writeString(Path.of(file.toString().replace("access", "api")), "{\"ts\":1}\n");
            serve(file, 20 * day, 2);
            Files.deleteIfExists(log);
            Files.createSymbolicLink(log, file);
            if (day == 8) {
                ship();
            } else if (day == 9) {
                FileTools.compress(file, Compression.BZIP2);
            }
        }

        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "30-11-2026 01-12-2026 02-12-2026",
                "05-11-2026 30-11-2026 07-12-2026",
                "12-30-2026 12-31-2026 01-01-2027",
                "30-Jan-2027 31-Jan-2027 01-Feb-2027",
                "31Dec2026 01Jan2027 02Jan2027",
                "08-01-2027-11AM 08-01-2027-01PM 09-01-2027-09AM",
                "March-31-2027 April-01-2027 April-02-2027"
            })
    void theFilesOfALinkAreAlsoFoundIfTheirDatesEndWithTheYear(String dates) throws Exception {
        turnLinkThrough(dates);

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void aFileOfALinkWhoseNumbersStartOverIsNotPassedOverInSilence() throws Exception {
        turnLinkThrough("23 00 01");

        assertThatThrownBy(this::ship).hasMessageContaining("access-00.log");
        whenUnsure = UncertainLinesPolicy.SEND;
        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Mon Tue Wed",
                "Mo Di Mi",
                "30-Okt 31-Okt 01-Nov",
                "01-01-27 15-01-27 02-02-27",
                "2026/Dez/30 2026/Dez/31 2027/Jan/01",
                "07-11-AM 07-12-PM 08-01-AM",
                "20270108-PM 20270109-AM 20270109-PM",
                "20270106-3fa9c1 20270107-b41e0d 20270109-7c21d4",
                "blue green blue",
                "1 2 2 2 3 2",
                "blue green blue blue red"
            })
    void aMissedTargetWhoseNameTellsNoOrderIsNotPassedOverInSilence(String names) throws Exception {
        turnLinkThrough(names);

        assertThatThrownBy(this::ship).hasMessageContaining("may have been a link to");
        whenUnsure = UncertainLinesPolicy.SEND;
        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMissedTargetIsNoticedThoughTheLastOneSeenIsCompressedOrGone(boolean isGone) throws Exception {
        turnLinkThrough("23 00 01");
        Path seen = log.resolveSibling("access-23.log");
        FileTime modified = Files.getLastModifiedTime(seen);
        FileTools.compress(seen, Compression.GZIP);
        Path archive = Files.setLastModifiedTime(Path.of(seen + ".gz"), modified);
        if (isGone) {
            Files.delete(archive);
        }

        assertThatThrownBy(this::ship).hasMessageContaining("access-00.log");
    }

    @Test
    void aMissedTargetIsNoticedThoughTheLastOneSeenIsGoneAndHadAnotherWordInItsName() throws Exception {
        turnLinkThrough("30-Dez 31-Dez 01-Jan");
        Files.delete(log.resolveSibling("access-30-Dez.log"));

        assertThatThrownBy(this::ship).hasMessageContaining("access-31-Dez.log");
    }

    @Test
    void aLinkBetweenUndatedFilesBringsNoQuestionAboutAnOlderNeighbour() throws Exception {
        Files.writeString(log.resolveSibling("access-errors.log"), "other\n");
        turnLinkThrough("blue green");
        Files.delete(log.resolveSibling("access-blue.log"));

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void aFileIsNotTakenForAnotherLogsBecauseOldWorkersWroteOnInItAndInTheOneBefore() throws Exception {
        turnLinkThrough("30-Dez 31-Dez 01-Jan");
        request(fileOf("30-Dez"), 1_000, "/slow");
        request(fileOf("31-Dez"), 1_001, "/slower");

        assertThatThrownBy(this::ship).hasMessageContaining("access-31-Dez.log");
    }

    @Test
    void aLinkToAFolderLosesNeitherTheFoldersBetweenNorLaterLinesOfTheOldOne() throws Exception {
        Path link = log.resolveSibling("current");
        arguments = List.of(link.resolve("access.log"));
        for (int day = 6; day <= 9; day++) {
            Files.deleteIfExists(link);
            Files.createSymbolicLink(link, Files.createDirectory(log.resolveSibling("2027-01-0" + day)));
            serve(arguments.getFirst(), 10 * day, 2);
            if (day != 8) {
                ship();
            }
            serve(arguments.getFirst(), 10 * day + 2, 2);
        }

        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @CsvSource({
        "access-%d.log, api-%d.log",
        "%d-80-0.log, %d-81-0.log",
        "sun/%d.log, sat/%d.log",
        "access-%d.log, other.log"
    })
    void aLogThatIsWrittenAtTheSameTimeIsNeitherSentNorAskedAbout(String name, String neighbour) throws Exception {
        for (int day = 6; day <= 9; day++) {
            Path file = log.resolveSibling(name.formatted(day));
            // The last day's lines come after the link's last change.
            int start = day < 9 ? 100 * day : (int) (Instant.now().getEpochSecond() - FIRST_SECOND + 600);
            serveOtherLog(log.resolveSibling(neighbour.formatted(day)), start - 1, 20);
            linkTo(file);
            serve(file, start, 2);
            if (day == 6) {
                ship();
            }
            serve(file, start + 2, 18);
        }

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void anotherLogsArchiveOfAnIdleDayIsNeitherSentNorAskedAbout() throws Exception {
        turnLinkThrough("6 8");
        FileTools.compress(Files.createFile(fileOf("7")), Compression.GZIP);

        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(strings = {"run/current/access.log", "access.log"})
    void aFolderLinkThatHasComeBackIsNoticedBesideItsTargetsAndBehindAnotherLink(String argument) throws Exception {
        Path link = Files.createDirectory(log.resolveSibling("run")).resolve("current");
        Files.createSymbolicLink(log, link.resolve("access.log"));
        arguments = List.of(log.resolveSibling(argument));
        for (String name : List.of("blue", "green", "blue")) {
            Files.deleteIfExists(link);
            Files.createSymbolicLink(
                    link, Files.createDirectories(home.resolve("data").resolve(name)));
            serve(log, written.size(), 2);
            if (site.records().isEmpty()) {
                ship();
                Thread.sleep(3 * ListedFile.TICK_MILLIS);
            }
        }

        assertThatThrownBy(this::ship).hasMessageContaining("green/access.log");
    }

    @Test
    void aFileWithNumbersBetweenIsNotSentIfItWasWrittenAlongWithTheOldTargetsLastLines() throws Exception {
        turnLinkThrough("1000 1200");
        serve(fileOf("1000"), 2, 12);
        serveOtherLog(fileOf("1100"), 8, 8);

        assertThatThrownBy(this::ship).hasMessageContaining("access-1100.log");
    }

    @Test
    void aQuietLogIsNotAskedAboutIfItWasWrittenAtTheSameTimeOnOneDay() throws Exception {
        serveOtherLog(log.resolveSibling("quiet-6.log"), 0, 4);
        serveOtherLog(log.resolveSibling("quiet-7.log"), 10, 1);
        turnLinkThrough("6 7");

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    @KnownBug(
            value = "a neighbour that was busy only while the log was idle stops the shipper",
            failsWith = "may have been a link")
    void aLogThatWasBusyOnlyWhileThisOneWasIdleIsNotAskedAbout() throws Exception {
        serveOtherLog(log.resolveSibling("quiet-6.log"), 10, 4);
        turnLinkThrough("6 7");

        assertThatCode(this::ship).doesNotThrowAnyException();
    }

    @Test
    void theOperatorCanPickTheLogsOwnFilesFromThoseInDoubtAndIsAskedOnlyOnce() throws Exception {
        serveOtherLog(log.resolveSibling("quiet.log"), 10, 1);
        turnLinkThrough("Mo Di Mi");
        assertThatThrownBy(this::ship).hasMessageContainingAll("access-Di.log", "quiet.log");

        whenUnsure = UncertainLinesPolicy.SKIP;
        arguments = List.of(log, fileOf("Di"));
        ship();
        whenUnsure = UncertainLinesPolicy.REFUSE;
        arguments = List.of(log);
        ship();

        assertAllSavedAndNoMore();
    }

    /** The shipper runs only while the link has its first target. */
    private void turnLinkThrough(String names) throws Exception {
        for (String name : names.split(" ", -1)) {
            boolean isFirst = written.isEmpty();
            linkTo(fileOf(name));
            serve(fileOf(name), written.size(), 2);
            if (isFirst) {
                ship();
                Thread.sleep(
                        3 * ListedFile.TICK_MILLIS); // The clock that stamps the next link must be past the last look.
            }
        }
    }

    private Path fileOf(String name) {
        return log.resolveSibling("access-" + name + ".log");
    }

    private void linkTo(Path file) throws IOException {
        Files.createDirectories(file.resolveSibling("."));
        Files.deleteIfExists(log);
        Files.createSymbolicLink(log, file);
    }

    private void serveOtherLog(Path file, int fromSecond, int seconds) throws IOException {
        Files.createDirectories(file.resolveSibling("."));
        for (int second = fromSecond; second < fromSecond + seconds; second++) {
            request(file, second, "/other");
            written.removeLast();
        }
        otherLogs.add(file);
    }

    /** Another log's server does not stop with the shipper. */
    @Override
    List<String> ship() throws IOException, InterruptedException {
        for (Path file : otherLogs) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
        }
        return super.ship();
    }
}
