package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import skycube.shipper.files.Compression;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.follow.LogFollower;
import skycube.shipper.format.Lines;
import skycube.shipper.state.ShipperCheckpoint;
import skycube.testing.KnownBug;

/** The server itself compresses the log, one piece at each flush, as nginx does with {@code access_log … gzip}. */
class CompressedLogTest extends ShippingFixture {
    @Test
    void fromEndSkipsOnlyWhatTheLogHeldAtTheStart() throws Exception {
        flush(Lines.BATCH_BYTES * 5 / 2, Compression.GZIP);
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
                assertThat(follower.read(LogFollower.Mode.FOLLOW).records()).isNotEmpty();
            }
        }
    }

    @Test
    @KnownBug(value = "a compressed log is read from its start whenever it has grown", failsWith = "only the new text")
    void aLookReadsOnlyWhatALongLogHasGained() throws Exception {
        flush(8 << 20, Compression.GZIP);
        ship();

        try (var follower = followerFromState()) {
            follower.begin(false);
            flush(1_000, Compression.GZIP);
            assertThat(follower.read(LogFollower.Mode.FOLLOW).records()).isNotEmpty();
            // Only a look that reads the old text again, while other logs wait, can stumble over this.
            byte[] bytes = Files.readAllBytes(log);
            Arrays.fill(bytes, bytes.length / 2, bytes.length / 2 + 100, (byte) -1);
            Files.write(log, bytes);
            flush(1_000, Compression.GZIP);

            assertThatCode(() -> assertThat(
                                    follower.read(LogFollower.Mode.FOLLOW).records())
                            .isNotEmpty())
                    .as("reading only the new text")
                    .doesNotThrowAnyException();
        }
    }

    private LogFollower followerFromState() throws IOException {
        ShipperCheckpoint stored = ShipperCheckpoint.load(state).orElseThrow();
        var options = new FollowOptions(arguments, state, cluster, format, fromEnd, whenUnsure);
        return new LogFollower(options, stored.progress(), stored.whereabouts());
    }

    private void flush(int bytes, Compression compression) throws IOException {
        Path buffer = home.resolve("buffer");
        writeBytes(buffer, bytes);
        Files.write(log, FileTools.compress(Files.readAllBytes(buffer), compression), CREATE, APPEND);
        Files.delete(buffer);
    }
}
