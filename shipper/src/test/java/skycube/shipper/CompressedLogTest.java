package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.formats.LineBoundaries;
import skycube.shipper.files.Compression;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.follow.LogFollower;
import skycube.shipper.state.ShipperCheckpoint;

/** The server itself compresses the log, one piece at each flush, as nginx does with {@code access_log … gzip}. */
class CompressedLogTest extends ShippingFixture {
    @Test
    void fromEndSkipsOnlyWhatTheLogHeldAtTheStart() throws Exception {
        flush(LineBoundaries.BATCH_BYTES * 5 / 2, Compression.GZIP);
        written.clear();
        fromEnd = true;
        ship();

        flush(10_000, Compression.GZIP);
        ship();
        flush(10_000, Compression.GZIP);
        Files.move(log, rotated(1));
        flush(10_000, Compression.GZIP);
        ship();

        assertEachSavedOnce();
    }

    @Test
    void newLinesAreReadThoughALongLogGrowsAtEveryLook() throws Exception {
        flush(Compression.XZ.stepBytes() * 8, Compression.XZ);
        ship();

        try (var follower = followerFromState()) {
            follower.begin(false);
            for (int look = 0; look < 3; look++) {
                flush(1_000, Compression.XZ);
                assertThat(follower.read(LogFollower.Mode.FOLLOW).batchLines().parts())
                        .isNotEmpty();
            }
        }
    }

    @Test
    void newLinesOfALongGzipLogThatIsOneUnfinishedMemberAreRead() throws Exception {
        try (var server = new GZIPOutputStream(Files.newOutputStream(log), true)) {
            flushInto(server, Compression.GZIP.stepBytes() * 5 / 4);
            ship();

            try (var follower = followerFromState()) {
                follower.begin(false);
                int parts = 0;
                for (int look = 0; look < 4; look++) {
                    flushInto(server, 1_000);
                    parts += follower.read(LogFollower.Mode.FOLLOW)
                            .batchLines()
                            .parts()
                            .size();
                }
                assertThat(parts).isGreaterThan(1);
            }
        }
    }

    @Test
    void aLookReadsOnlyWhatALongLogHasGained() throws Exception {
        flush(8 << 20, Compression.GZIP);
        ship();

        try (var follower = followerFromState()) {
            follower.begin(false);
            flush(1_000, Compression.GZIP);
            assertThat(follower.read(LogFollower.Mode.FOLLOW).batchLines().parts())
                    .isNotEmpty();
            // Only a look that reads the old text again, while other logs wait, can stumble over this.
            byte[] bytes = Files.readAllBytes(log);
            Arrays.fill(bytes, bytes.length / 2, bytes.length / 2 + 100, (byte) -1);
            Files.write(log, bytes);
            flush(1_000, Compression.GZIP);

            assertThatCode(() -> assertThat(follower.read(LogFollower.Mode.FOLLOW)
                                    .batchLines()
                                    .parts())
                            .isNotEmpty())
                    .as("reading only the new text")
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut short", "zeros", "cut short and zeros", "cut short twice"})
    void theLinesAfterATornWriteAreSavedAndNoLineIsMadeUp(String tear) throws Exception {
        flush(3_000, Compression.GZIP);
        ship();
        int soundLines = written.size();
        Path buffer = home.resolve("torn");
        for (int times = tear.endsWith("twice") ? 2 : 1; times > 0; times--) {
            Files.deleteIfExists(buffer);
            write(buffer, 500);
            byte[] member = FileTools.compress(Files.readAllBytes(buffer), Compression.GZIP);
            byte[] start = Arrays.copyOf(member, tear.startsWith("cut") ? member.length / 2 : 0);
            Files.write(log, Arrays.copyOf(start, tear.endsWith("zeros") ? member.length : start.length), APPEND);
            assertThat(ship()).singleElement().asString().contains("is damaged");
            assertThat(site.saved.size() > soundLines)
                    .as("the start of the torn write is saved")
                    .isEqualTo(start.length > 0);
        }
        List<String> torn = List.copyOf(written.subList(soundLines, written.size()));
        flush(3_000, Compression.GZIP);

        assertThat(logOf(() -> assertThat(ship()).isEmpty())).contains("has a torn write");
        assertThat(hasMetricOfMissingLines).isTrue();

        flush(3_000, Compression.GZIP);
        ship();
        written.removeIf(line -> torn.contains(line) && !site.saved.contains(line));
        assertThat(site.saved).isEqualTo(written);
    }

    @ParameterizedTest
    @EnumSource
    void aLogThatRotationCompressesAgainIsReadOn(Compression outer) throws Exception {
        flush(200_000, Compression.GZIP);
        ship();
        flush(3_000, Compression.GZIP);
        FileTools.compress(Files.move(log, rotated(1)), outer);
        flush(3_000, Compression.GZIP);

        assertThat(ship()).isEmpty();

        assertEachSavedOnce();
    }

    private LogFollower followerFromState() throws IOException {
        ShipperCheckpoint stored = ShipperCheckpoint.load(state).orElseThrow();
        var options = new FollowOptions(arguments, state, cluster, format, fromEnd, whenUnsure);
        return new LogFollower(options, stored.progress(), stored.locations(), stored.storedHeaders());
    }

    private void flush(int bytes, Compression compression) throws IOException {
        Path buffer = home.resolve("buffer");
        writeBytes(buffer, bytes);
        Files.write(log, FileTools.compress(Files.readAllBytes(buffer), compression), CREATE, APPEND);
        Files.delete(buffer);
    }

    private void flushInto(OutputStream server, int bytes) throws IOException {
        Path buffer = home.resolve("buffer");
        writeBytes(buffer, bytes);
        Files.copy(buffer, server);
        server.flush();
        Files.delete(buffer);
    }
}
