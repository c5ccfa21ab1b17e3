package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.FileOperations;
import skycube.formats.FormatResolver;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.refusal.UncertainLinesPolicy;

/** A shipper is started with other logs, another site, another format or another state than before. */
class ChangedArgumentsTest extends ShippingFixture {
    private final FakeSite otherSite = new FakeSite("gru");

    @Test
    void aGlobThatNamesRotatedFilesTooSendsEachLineOnce() throws Exception {
        write(rotated(1), 10);
        write(log, 10);
        arguments = FileOperations.list(log.getParent());
        ship();
        Files.move(rotated(1), rotated(2));
        Files.move(log, rotated(1));
        write(log, 10);

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aPatternOrAFolderIsRefused() {
        arguments = List.of(Path.of(log + "*"));
        assertThatThrownBy(this::ship).hasMessageContaining("looks like a pattern");
        arguments = List.of(home);
        assertThatThrownBy(this::ship).hasMessageContaining("not a regular file");
    }

    @Test
    void aLogThatIsAddedIsReadWithoutItsRotatedFiles() throws Exception {
        write(log, 10);
        ship();
        Path added = home.resolve("api.log");
        Files.writeString(home.resolve("api.log.1"), "{\"ts\":1}\n");
        write(added, 10);

        arguments = List.of(log, added);
        ship();

        assertEachSavedOnce();
    }

    @Test
    void aLogThatMovedIsNotTakenForNewEvenIfEveryFileThatWasKnownIsGone() throws Exception {
        write(log, 10);
        ship();
        Files.delete(log);
        write(rotated(1), 10);
        write(log, 10);

        arguments = List.of(Files.move(log.getParent(), home.resolve("moved")).resolve("access.log"));
        fromEnd = true;
        ship();

        assertEachSavedOnce();
    }

    @Test
    void aSecondNameOfALogIsNotTakenForNewEvenIfEveryFileThatWasKnownIsGone() throws Exception {
        write(log, 10);
        ship();
        Files.delete(log);
        write(rotated(1), 10);
        write(log, 10);

        arguments = List.of(log.resolveSibling("../logs/access.log"), log);
        ship();

        assertEachSavedOnce();
    }

    @Test
    void aBatchThatOneSiteMayHaveIsNotSentToAnother() throws Exception {
        crashAfterTheSiteSaved();
        nodes = List.of(otherSite);
        assertThatThrownBy(this::ship).hasMessageContaining("only the nodes of fra");

        nodes = List.of(site);
        ship();
        write(log, 10);
        nodes = List.of(otherSite);
        ship();

        assertThat(site.records()).isEqualTo(written.subList(0, 10));
        assertThat(otherSite.records()).isEqualTo(written.subList(10, 20));
    }

    @ParameterizedTest
    @CsvSource({"SEND, 0", "SKIP, 10"})
    void ifTheOldSiteIsGoneTheOperatorDecidesAboutItsLastBatch(UncertainLinesPolicy decision, int firstSent)
            throws Exception {
        crashAfterTheSiteSaved();
        write(log, 10);
        nodes = List.of(otherSite);
        whenUnsure = decision;

        ship();

        assertThat(otherSite.records()).isEqualTo(written.subList(firstSent, 20));
    }

    @Test
    void aLostReplyIsNotRetriedAtANodeOfAnotherSite() throws Exception {
        write(log, 10);
        RetryingSender.Destination losesReceipts = batch -> {
            RetryingSender.Reply reply = site.post(batch);
            return reply.status() == 200 ? RetryingSender.Reply.none("reset") : reply;
        };
        nodes = List.of(losesReceipts, otherSite);

        assertThatThrownBy(this::ship).hasMessageContaining("names a node of the site gru");
        assertThat(otherSite.saved).isEmpty();
    }

    @Test
    void aWrongFormatIsRefusedAndCostsNoLine() throws Exception {
        Files.writeString(
                log, "::1 - - [05/Jan/2027:10:00:00 +0000] \"GET / HTTP/1.1\" 200 5 \"-\" \"curl\" a.example 0.001\n");
        assertThat(ship()).singleElement().asString().contains("not a JSON object");
        format = FormatResolver.nginx("$msec $host $uri $status $bytes_sent $request_time", Map.of());
        assertThat(ship()).singleElement().asString().contains("stops fitting --log-format at $msec");
        format = FormatResolver.of("nginx", Optional.empty(), Map.of());
        assertThat(ship()).isEmpty();

        assertThat(site.records()).hasSize(1);
    }

    @Test
    void aLogInAnotherFormatIsRefusedThoughASecondLogFits() throws Exception {
        write(log, 1);
        Path other = Files.writeString(home.resolve("api.log"), "[05/Jan/2027:10:00:00 +0000] GET / HTTP/1.1\n");
        arguments = List.of(log, other);

        assertThat(ship()).singleElement().asString().contains("api.log do not count");
        assertEachSavedOnce();
        assertThat(keptLines()).isEqualTo(Files.readAllLines(other));
    }

    @Test
    void oneGarbledLineAfterARestartIsKeptButANewLayoutIsRefused() throws Exception {
        String unfit = "[05/Jan/2027:10:00:00 +0000] GET / HTTP/1.1\n";
        write(log, 1);
        ship();
        Files.writeString(log, "\\x16\\x03 GET / HTTP/1.1\n", APPEND);
        assertThat(ship()).isEmpty();
        assertThat(site.saved).hasSize(1);
        write(log, 1);
        ship();
        assertEachSavedOnce();

        Files.writeString(log, unfit, APPEND);

        assertThat(ship()).singleElement().asString().contains("do not count");
        assertThat(keptLines()).hasSize(2);
    }

    @Test
    void theByteOrderMarkOfEachLogIsLeftOut() throws Exception {
        arguments = List.of(log, home.resolve("api.log"));
        for (Path file : arguments) {
            write(Files.writeString(file, "\uFEFF"), 2);
        }

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aSecondShipperOfTheSameFilesIsRefusedUnlessItSendsToAnotherCluster() throws Exception {
        try (var _ = start()) {
            state = Files.createDirectory(home.resolve("second"));
            assertThatThrownBy(this::ship).hasMessageContaining("another shipper follows");
            arguments = List.of(rotated(1));
            assertThatThrownBy(this::ship).hasMessageContaining("another shipper follows");

            arguments = List.of(log.resolveSibling("api.log"));
            ship();
            arguments = List.of(log);
            cluster = "another";
            ship();
        }
    }

    @Test
    void aLostStateIsRefusedUntilTheOperatorChooses() throws Exception {
        loseTheState();
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");
        }
        assertThat(site.records()).isEmpty();
        whenUnsure = UncertainLinesPolicy.SEND;

        ship();

        assertThat(site.records()).isEqualTo(written.subList(20, 40));
    }

    @Test
    void aLostStateWithFromEndRepeatsNothingAndSkipsWhatWasUnsent() throws Exception {
        loseTheState();
        fromEnd = true;
        ship();
        write(log, 10);

        ship();

        assertThat(site.records()).isEqualTo(written.subList(40, 50));
    }

    @Test
    void anOldCopyOfTheStateIsRefusedEveryTimeAndSendsNothingTwice() throws Exception {
        write(log, 10);
        ship();
        FileTools.copyFolder(state, home.resolve("backup"));
        write(log, 10);
        ship();
        write(log, 10);

        Path newest = state;
        state = home.resolve("backup");
        assertThatThrownBy(this::ship).hasMessageContaining("old copy");
        assertThatThrownBy(this::ship).hasMessageContaining("old copy");
        state = newest;
        ship();

        assertEachSavedOnce();
    }

    /** That shipper had skipped the first two lines, and was killed while it sent the third. */
    @Test
    void aStateOfVersionThreeIsReadOn() throws Exception {
        Files.write(state.resolve("checkpoint"), Base64.getMimeDecoder().decode("""
                U0tZU0hJUAMAAAAAzJtWYxVzaGlwLTA4NGQ4NTgzMzU2MDM0ZTQBAT8SKLUv/SAJSQAAeyJ0cyI6M30KAgGyKiatNbEcpAMACbIq
                Jq01sRykCQmdc2uGh3BtXhIJqraxmM/91DIAAAAAACQkfQEJABcvdG1wL2xvZ3MtdjMvYWNjZXNzLmxvZwAGZGI7/jJJAAAAAAAA
                AAACAwAJsiomrTWxHKQJCZ1za4aHcG1eEgmqtrGYz/3UMgEJCZ1za4aHcG1eATMbARcvdG1wL2xvZ3MtdjMvYWNjZXNzLmxvZxcv
                dG1wL2xvZ3MtdjMvYWNjZXNzLmxvZwAAAaLqC0rFAAEXL3RtcC9sb2dzLXYzL2FjY2Vzcy5sb2cAAAEPIpSA2kej1gA=
                """));
        Files.writeString(log, "{\"ts\":1}\n{\"ts\":2}\n{\"ts\":3}\n{\"ts\":4}\n");

        ship();

        assertThat(site.records()).containsExactly("{\"ts\":3}", "{\"ts\":4}");
    }

    /** That shipper was killed with its first line in a batch and its second in the backlog, both as records. */
    @Test
    void aStateOfVersionFourIsReadOn() throws Exception {
        Files.write(state.resolve("checkpoint"), Base64.getMimeDecoder().decode("""
                U0tZU0hJUAQAAAAA5utM8xVzaGlwLWJmNDM5ZWY5ZmRkNmM0MGUBA2ZyYVkotS/9IFeFAgAyBRIacEuaAwjzltIx0kJFXFBVJZQJ
                4hxcSj/4ZwLIo23ZqBAWQ3LyFJPAxpNLYWoDNip5idMF2EbkNaZvO0ncgnGY2laNGZSNuSMBAAHwAto+AX0n3+oH/c9aAgAgfSff
                6gf9z1ogIDhqXgaNnbQJAAAAAAAlJzoBIAAXL3RtcC9sb2dzLXY0L2FjY2Vzcy5sb2cABmSOoi2vowAAAAAAAAAA2j4CACB9J9/q
                B/3PWiAgOGpeBo2dtAkBACB9J9/qB/3PWg0xNzk5MDAwMDAyMDAwQAEXL3RtcC9sb2dzLXY0L2FjY2Vzcy5sb2cXL3RtcC9sb2dz
                LXY0L2FjY2Vzcy5sb2cAAAGi9WkohAAAAaL1aSmNABcvdG1wL2xvZ3MtdjQvYWNjZXNzLmxvZwEAAAGi3MGJ6AEXL3RtcC9sb2dz
                LXY0L2FjY2Vzcy5sb2cAAAABFRNpP8fvCEQAAHQ=
                """));
        Files.write(state.resolve("backlog"), Base64.getMimeDecoder().decode("""
                AAAAbDgtIHcBWCi1L/0gV30CADLFERmAS9IBqFftH4GDeAyyYCTu5GFDSDjqqKT3gEfbYiNCSAwJ5SkugY0ok8LVGhuRvMRrE9hG
                5DWubzslbsE4XG1NzxkUG3NHAQAB8AICFRNpP8fvCETLmrjPgoMmjgA=
                """));
        format = FormatResolver.nginx("$msec $host $uri $status $bytes_sent $request_time", Map.of());
        oldLines = OldLinesPolicy.REFUSE;
        for (int line = 1; line <= 3; line++) {
            Files.writeString(log, "179900000%d.000 a /%1$d 200 6 0.001\n".formatted(line), CREATE, APPEND);
        }

        assertThat(ship()).isEmpty();

        assertThat(site.saved)
                .map(record -> record.replaceAll(".*\"(/\\d)\".*", "$1"))
                .containsExactly("/1", "/2", "/3");
    }

    /** Of the rotated file and of the log, the first ten lines were saved and the next ten were not. */
    private void loseTheState() throws Exception {
        write(log, 10);
        ship();
        Files.move(log, rotated(1));
        write(home.resolve("unsent"), 10);
        write(log, 10);
        ship();
        Files.write(rotated(1), Files.readAllBytes(home.resolve("unsent")), APPEND);
        write(log, 10);
        Files.delete(state.resolve("checkpoint"));
        site.saved.clear();
    }

    private void crashAfterTheSiteSaved() throws IOException {
        write(log, 10);
        site.crashes = () -> !site.saved.isEmpty();
        assertThatThrownBy(this::ship).isInstanceOf(FakeSite.Crash.class);
        site.crashes = () -> false;
    }
}
