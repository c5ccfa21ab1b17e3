package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.formats.ParsedLine;
import skycube.shipper.FakeSite.Crash;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.testing.Slow;

class ShipperTest {
    @TempDir
    private Path folder;

    private final List<String> written = new ArrayList<>();
    private final FakeSite site = new FakeSite("fra");
    private Path log;
    private Path state;

    @BeforeEach
    void makeFolders() throws IOException {
        log = folder.resolve("access.log");
        state = Files.createDirectory(folder.resolve("state"));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    @Slow
    void everyLineIsSavedOnceThroughRotationsAndCrashes(long seed) throws Exception {
        var random = new SplittableRandom(seed);
        site.crashes = () -> random.nextInt(5) == 0;
        Shipper[] shipper = {start(false)};
        Runnable maybeShip = () -> shipper[0] = random.nextBoolean() ? shipOrRestart(shipper[0]) : shipper[0];
        write(log, 0);
        for (int round = 1; round <= 30; round++) {
            write(log, random.nextInt(1 << random.nextInt(8)));
            maybeShip.run();
            switch (random.nextInt(3)) {
                case 0 -> rotateByRenaming(round, maybeShip);
                case 1 -> rotateByCopying(round, random, maybeShip);
                default -> {}
            }
        }
        site.crashes = () -> false;
        shipOrRestart(shipper[0]).close();

        assertThat(site.saved.stream().sorted().toList()).isEqualTo(written);
    }

    @Test
    void aBatchIsSentAgainAfterACrashEvenIfItsFileIsGone() throws Exception {
        write(log, 3);
        site.crashes = () -> true;
        assertThatThrownBy(this::shipOnce).isInstanceOf(Crash.class);
        Files.delete(log);
        site.crashes = () -> false;

        shipOnce();

        assertThat(site.saved).isEqualTo(written);
    }

    @Test
    void aFileThatIsDeletedIsReadToItsEnd() throws Exception {
        try (Shipper shipper = start(false);
                OutputStream server = Files.newOutputStream(log)) {
            shipper.run(true);
            Files.delete(log);
            server.write("last\n".getBytes(UTF_8));
            write(log, 1);
            shipper.run(true);
        }
        assertThat(site.saved).containsExactly("last", written.getFirst());
    }

    @Test
    void aFileThatWasTruncatedAndHasGrownLongerAgainIsReadFromItsStart() throws Exception {
        write(log, 2);
        shipOnce();
        Files.write(log, new byte[0]);
        write(log, 50);

        shipOnce();

        assertThat(site.saved).isEqualTo(written);
    }

    @Test
    void halfALineWaitsForItsOtherHalf() throws Exception {
        Files.writeString(log, "one\ntw");
        shipOnce();
        assertThat(site.saved).containsExactly("one");

        Files.writeString(log, "o\n", APPEND);
        shipOnce();
        assertThat(site.saved).containsExactly("one", "two");
    }

    @Test
    void aBacklogGoesOutInOrderAndAnEndlessLineDoesNotBlockIt() throws Exception {
        start(false).close();
        write(rotated(1), 100_000);
        Files.writeString(log, "x".repeat(5 << 20) + "\n");
        write(log, 100_000);

        shipOnce();

        assertThat(site.saved.stream().filter(line -> !line.startsWith("x")).toList())
                .isEqualTo(written);
    }

    @Test
    void theFirstStartSkipsRotatedFilesAndIfAskedTheCurrentOneToo() throws Exception {
        Files.writeString(rotated(1), "older\n");
        Files.writeString(folder.resolve("access.log.2.gz"), "oldest\n");
        Files.writeString(log, "old\nha");
        start(true).close();
        Files.writeString(log, "lf\n", APPEND);

        try (Shipper again = start(true)) {
            again.run(true);
        }

        assertThat(site.saved).containsExactly("half");
    }

    @Test
    void aDamagedCheckpointStopsTheShipperInsteadOfSendingLinesTwice() throws Exception {
        write(log, 1);
        shipOnce();
        byte[] bytes = Files.readAllBytes(state.resolve("checkpoint"));
        bytes[bytes.length - 1] ^= 1;
        Files.write(state.resolve("checkpoint"), bytes);

        assertThatThrownBy(this::shipOnce)
                .isInstanceOf(ShipperStopException.class)
                .hasMessageContaining("is damaged");
    }

    /** The server writes on to the renamed file for a while, as nginx does until it is signalled. */
    private void rotateByRenaming(int generations, Runnable meanwhile) throws IOException {
        shiftRotated(generations, meanwhile);
        Files.move(log, rotated(1));
        meanwhile.run();
        write(log, 0);
        write(rotated(1), 2);
        meanwhile.run();
        write(log, 1);
        write(rotated(1), 1);
    }

    private void rotateByCopying(int generations, RandomGenerator random, Runnable meanwhile) throws IOException {
        shiftRotated(generations, meanwhile);
        byte[] content = Files.readAllBytes(log);
        Files.write(rotated(1), Arrays.copyOf(content, random.nextInt(content.length + 1)));
        meanwhile.run();
        int copied = (int) Files.size(rotated(1));
        Files.write(rotated(1), Arrays.copyOfRange(content, copied, content.length), APPEND);
        meanwhile.run();
        Files.write(log, new byte[0]);
    }

    private void shiftRotated(int generations, Runnable meanwhile) throws IOException {
        for (int number = generations; number >= 1; number--) {
            if (Files.exists(rotated(number))) {
                Files.move(rotated(number), rotated(number + 1));
            }
        }
        meanwhile.run();
    }

    private Path rotated(int number) {
        return folder.resolve("access.log." + number);
    }

    private void write(Path file, int count) throws IOException {
        var lines = new ByteArrayOutputStream();
        for (int i = 0; i < count; i++) {
            written.add("the same start on each line, then %08d".formatted(written.size()));
            lines.writeBytes((written.getLast() + "\n").getBytes(UTF_8));
        }
        Files.write(file, lines.toByteArray(), CREATE, APPEND);
    }

    private Shipper start(boolean fromEnd) throws IOException {
        var options = new FollowOptions(
                List.of(log), state, "cluster", ParsedLine.Request::new, fromEnd, UncertainLinesPolicy.REFUSE);
        var sending = new SendOptions(
                List.of(), _ -> new RetryingSender(List.of(site), _ -> {}), false, OldLinesPolicy.SEND, false);
        return new Shipper(options, sending, ShippingFixture.NO_READ_AHEAD);
    }

    private void shipOnce() throws IOException, InterruptedException {
        try (Shipper shipper = start(false)) {
            shipper.run(true);
        }
    }

    private Shipper shipOrRestart(Shipper shipper) {
        try {
            try {
                shipper.run(true);
                return shipper;
            } catch (Crash _) {
                shipper.close();
                return start(false);
            }
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
