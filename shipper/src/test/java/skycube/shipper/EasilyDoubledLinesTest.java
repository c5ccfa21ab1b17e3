package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.files.Compression;
import skycube.shipper.files.ListedFile;
import skycube.shipper.refusal.UncertainLinesPolicy;

/** Saved lines that turn up again where no sample of their text shows it. */
class EasilyDoubledLinesTest extends TimedLogFixture {
    @ParameterizedTest
    @CsvSource({"7\"}, 60", "0\"}, 60", "7\"}, 1"})
    void whatGrepPicksFromALogIsRefused(String wanted, int seconds) throws Exception {
        for (int second = 0; second < 60; second++) {
            serve(log, second % seconds, 1);
        }
        ship();
        serve(log, seconds + 5, 1);
        grep(wanted);

        assertThatThrownBy(this::ship).hasMessageContaining("access.log.404");
        Files.delete(rotated(404));
        ship();
        assertAllSavedAndNoMore();
    }

    @Test
    void whatGrepPicksFromACompressedFileIsRefused() throws Exception {
        serve(log, 0, 60);
        ship();
        grep("37\"}");
        FileTools.compress(Files.move(log, rotated(1)), Compression.GZIP);

        assertThatThrownBy(this::ship).hasMessageContaining("may be a piece");
    }

    @Test
    void aFileOfOtherLinesFromTheSameTimeIsSent() throws Exception {
        serve(log, 0, 60);
        ship();
        serve(rotated(1), 20, 10);

        ship();

        assertAllSavedAndNoMore();
    }

    @ParameterizedTest
    @ValueSource(strings = {"api.log", "access.log"})
    void aLogThatIsAppendedToAFollowedLogIsRefused(String name) throws Exception {
        arguments = List.of(log, log.resolveSibling("api.log"));
        serve(arguments.getLast(), 0, 10);
        serve(log, 10, 60);
        ship();

        Files.write(log, Files.readAllBytes(log.resolveSibling(name)), APPEND);

        assertThatThrownBy(this::ship).hasMessageContaining("holds lines that were read from");
        assertAllSavedAndNoMore();
    }

    @Test
    void aSecondShipperOfAHardLinkIsRefused() throws Exception {
        Path link = Files.createLink(inOldFolder("linked.log"), Files.createFile(log));
        try (var _ = start()) {
            state = Files.createDirectory(home.resolve("second"));
            arguments = List.of(link);

            assertThatThrownBy(this::ship).hasMessageContaining("another shipper follows");
        }
        ship();
    }

    @Test
    void ofTwoShippersThatBothFindALogNewOnlyOneSendsIt() throws Exception {
        serve(log, 0, 2);
        var isOtherDue = new AtomicBoolean(true);
        nodes = List.of(batch -> {
            if (batch.sequence() > 0 && isOtherDue.getAndSet(false)) {
                assertThatCode(this::shipFromAnotherMachine).doesNotThrowAnyException();
            }
            return site.post(batch);
        });
        Path own = state;

        assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");
        state = own;
        assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");

        assertAllSavedAndNoMore();
    }

    @Test
    void aClaimThatGotNoAnswerIsLostToAnotherShippers() throws Exception {
        serve(log, 0, 2);
        var isOtherDue = new AtomicBoolean(true);
        nodes = List.of(batch -> {
            if (batch.sequence() > 0 && isOtherDue.getAndSet(false)) {
                assertThatCode(this::shipFromAnotherMachine).doesNotThrowAnyException();
                return new RetryingSender.Reply(503, "", 0);
            }
            return site.post(batch);
        });

        assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");
        assertAllSavedAndNoMore();
    }

    @Test
    void aClaimWhoseAnswerWasLostIsStillTheShippersOwn() throws Exception {
        serve(log, 0, 2);
        var isLossDue = new AtomicBoolean(true);
        nodes = List.of(batch -> {
            RetryingSender.Reply reply = site.post(batch);
            return batch.sequence() > 0 && isLossDue.getAndSet(false) ? RetryingSender.Reply.none("lost") : reply;
        });

        assertThat(ship()).isEmpty();
        assertAllSavedAndNoMore();
    }

    @Test
    void ofTwoShippersThatBeginOnAnEmptyLogOnlyOneSendsIt() throws Exception {
        Files.createFile(log);
        try (Shipper second = start()) {
            serve(log, 0, 2);
            shipFromAnotherMachine();

            assertThatThrownBy(() -> second.run(true)).hasMessageContaining("the site has lines of this log already");
        }
        assertAllSavedAndNoMore();
    }

    @Test
    void oneThatWasRefusedAmidTheOthersClaimsAsksForEveryLogAgain() throws Exception {
        arguments = List.of(log, log.resolveSibling("other.log"));
        for (Path each : arguments) {
            serve(each, 0, 2);
        }
        var isOtherDue = new AtomicBoolean(true);
        nodes = List.of(batch -> {
            RetryingSender.Reply reply = site.post(batch);
            if (batch.sequence() > 0 && isOtherDue.getAndSet(false)) {
                assertThatThrownBy(this::shipFromAnotherMachine).hasMessageContaining("has lines of this log already");
            }
            return reply;
        });
        ship();

        whenUnsure = UncertainLinesPolicy.SKIP;
        ship();

        assertAllSavedAndNoMore();
    }

    private void shipFromAnotherMachine() throws Exception {
        state = Files.createDirectory(home.resolve("second"));
        cluster = "its locks are not seen here";
        ship();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "10, false", "10, true"})
    void aPieceOfTheUnreadPartOfACompressedFileIsRefused(int secondsRead, boolean isArchiveOlder) throws Exception {
        serve(Files.createFile(log), 0, secondsRead);
        ship();
        written.clear();
        serve(log, secondsRead, 60);
        grep("37\"}");
        FileTools.compress(Files.move(log, rotated(1)), Compression.GZIP);
        Files.setLastModifiedTime(
                isArchiveOlder ? Path.of(rotated(1) + ".gz") : rotated(404),
                FileTime.fromMillis(System.currentTimeMillis() - 60_000));

        assertThatThrownBy(this::ship).hasMessageContaining("access.log.404");
        assertThat(site.records()).doesNotHaveDuplicates();
    }

    @Test
    void thePastInASubfolderStaysOutWhenItIsCopiedOrCompressed() throws Exception {
        Path past = rotateIntoAFolderWithAPast();
        Files.setLastModifiedTime(past, FileTime.fromMillis(0));
        ship();

        FileTools.compress(past, Compression.GZIP);
        FileTools.replaceWithCopy(past.resolveSibling(".").normalize());
        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void aPastThatWasCopiedBeforeItsFolderWasFoundIsRefused() throws Exception {
        Path past = rotateIntoAFolderWithAPast();
        Files.setLastModifiedTime(past, Files.getLastModifiedTime(inOldFolder("access.log.1")));

        assertThatThrownBy(this::ship).hasMessageContaining("from before its log was followed");
        whenUnsure = UncertainLinesPolicy.SKIP;
        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void aLogThatIsNamedForAPortIsNotTakenForARotatedFile() throws Exception {
        rotateBeside("access.8443.log");

        ship();

        assertThat(site.records()).isEqualTo(written.subList(0, 10));
    }

    @Test
    void oneThatIsNamedJustLikeARotatedFileIsRefusedUntilTheOperatorDecides() throws Exception {
        Path neighbour = rotateBeside("access.80.log");
        assertThatThrownBy(this::ship).hasMessageContaining("seems to be another log");
        whenUnsure = UncertainLinesPolicy.SKIP;
        ship();
        whenUnsure = UncertainLinesPolicy.REFUSE;
        serve(neighbour, 2, 1);

        ship();

        assertThat(site.records()).isEqualTo(written.subList(0, 10));
    }

    private Path rotateBeside(String name) throws Exception {
        Path neighbour = log.resolveSibling(name);
        serve(log, 0, 1);
        serve(neighbour, 0, 1);
        Thread.sleep(3 * ListedFile.TICK_MILLIS);
        ship();
        Files.move(log, log.resolveSibling("access.1.log"));
        serve(neighbour, 1, 1);
        return neighbour;
    }

    private Path rotateIntoAFolderWithAPast() throws Exception {
        Path past = inOldFolder("access.log.2");
        serve(past, 0, 20);
        written.clear();
        serve(log, 20, 20);
        ship();
        Files.move(log, inOldFolder("access.log.1"));
        return past;
    }

    private void grep(String wanted) throws IOException {
        Files.write(
                rotated(404),
                written.stream().filter(line -> line.endsWith(wanted)).toList());
    }

    /** The time of change alone would take the older file for a successor of the one that is found. */
    @Test
    void anOlderFileInANewPlaceIsSkippedThoughItWasChangedInTheSameMillisecondAsTheLog() throws Exception {
        serve(inOldFolder("access.log.1"), 0, 1);
        written.clear();
        serve(log, 1, 1);
        Files.setLastModifiedTime(inOldFolder("access.log.1"), Files.getLastModifiedTime(log));
        ship();
        serve(log, 2, 1);
        Files.move(log, inOldFolder("access.log.2"));
        serve(log, 3, 1);

        ship();

        assertAllSavedAndNoMore();
    }

    @Test
    void aLoneShipperGoesOnAfterALongFirstLine() throws Exception {
        Files.createFile(log);
        try (Shipper shipper = start()) {
            request(log, 0, "/a" + "x".repeat(600));
            shipper.run(true);
            request(log, 1, "/b" + "x".repeat(600));

            assertThatCode(() -> shipper.run(true)).doesNotThrowAnyException();
        }
        assertAllSavedAndNoMore();
    }

    @Test
    void twoServersThatBeginWithTheSameChecksAreBothSent() throws Exception {
        Files.createFile(log);
        try (Shipper second = start()) {
            for (int check = 0; check < 4; check++) {
                request(log, check, "/health");
            }
            shipFromAnotherMachine();
            serve(log, 4, 2);

            assertThatCode(() -> second.run(true)).doesNotThrowAnyException();
        }
    }
}
