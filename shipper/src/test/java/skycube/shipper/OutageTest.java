package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.FileOperations;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.shipper.state.ShipperCheckpoint;
import skycube.testing.Slow;

/** Logs turn while a request to the site hangs, and the shipper is killed before the site is back. */
class OutageTest extends ShippingFixture {
    enum Rotation {
        LINK,
        KEEP_ONE,
        COPY_AND_KEEP_ONE
    }

    private int turns;

    @BeforeEach
    void readAheadQuickly() {
        limits = readingAhead(Long.MAX_VALUE);
    }

    @ParameterizedTest
    @EnumSource
    void filesThatComeAndGoAreSavedOnceThroughKills(Rotation rotation) throws Exception {
        turn(rotation);
        write(log, 100);
        ship();
        write(log, 100);
        for (int kills = 0; kills < 2; kills++) {
            killAfter(() -> turnThreeTimes(rotation));
        }

        ship();

        assertThat(site.records()).isEqualTo(written);
        assertThat(state.resolve("backlog")).doesNotExist();
    }

    @Test
    void filesThatComeAndGoAreSavedOnceThoughTheSiteIsAwayAtTheVeryFirstStart() throws Exception {
        write(log, 100);
        killAfter(() -> turnThreeTimes(Rotation.KEEP_ONE));

        ship();

        assertThat(site.records()).isEqualTo(written);
    }

    @Test
    void aLargeBacklogIsSavedOnceThroughCrashes() throws Exception {
        write(log, 1);
        killAfter(() -> {
            writeBytes(log, 9 << 20);
            awaitAllRead();
            Files.delete(log);
        });
        var random = new SplittableRandom(1);
        site.crashes = () -> random.nextInt(4) == 0;

        shipThroughCrashes();

        assertThat(site.records()).isEqualTo(written);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linesThatWereReadUnderALostStateAreNotSentBeforeTheOperatorDecides(boolean byFromEnd) throws Exception {
        write(log, 100);
        ship();
        Files.delete(state.resolve("checkpoint"));
        killAfter(() -> {
            awaitAllRead();
            turn(Rotation.KEEP_ONE);
            turnThreeTimes(Rotation.KEEP_ONE);
        });

        assertThatThrownBy(this::ship).hasMessageContaining("the site has lines of this log already");
        fromEnd = byFromEnd;
        whenUnsure = byFromEnd ? UncertainLinesPolicy.REFUSE : UncertainLinesPolicy.SKIP;
        ship();

        assertThat(site.records()).isEqualTo(written);
    }

    @Test
    void withoutRoomForABacklogTheFilesOfALinkAreStillNoted() throws Exception {
        limits = readingAhead(0);
        turn(Rotation.LINK);
        write(log, 100);
        killAfter(() -> {
            for (int times = 0; times < 3; times++) {
                turn(Rotation.LINK);
                write(log, 100);
                Path target = log.toRealPath();
                await(() -> stored().locations().logs().get(log).contains(target));
            }
        });
        assertThat(state.resolve("backlog")).doesNotExist();

        ship();

        assertEachSavedOnce();
    }

    @Test
    @Slow
    void withoutRoomForABacklogNoDeletedFileIsGivenUp() throws Exception {
        limits = readingAhead(0);
        Path next = home.resolve("next");
        nodes = List.of(batch -> {
            for (; turns < 300; turns++) {
                assertThatCode(() -> {
                            write(next, 5);
                            Path file = Files.move(next, log, ATOMIC_MOVE);
                            await(() -> isOpen(file));
                        })
                        .doesNotThrowAnyException();
            }
            return site.post(batch);
        });
        write(log, 5);

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aLogThatIsFarBehindIsReadAheadOnlyOnceItIsDeleted() throws Exception {
        Path old = log.resolveSibling("old.log");
        arguments = List.of(log, old);
        Files.writeString(log, "{\"ts\":1799000000000}\n");
        ship();
        site.saved.clear();
        writeBytes(old, 12 << 20);
        String lastOld = written.getLast();
        killAfter(() -> {
            for (int looks = 0; looks < 12; looks++) {
                written.add("{\"ts\":%d}".formatted(1_799_000_000_001L + looks));
                Files.writeString(log, written.getLast() + "\n", APPEND);
                awaitAllRead();
            }
            assertThat(isInBacklog(lastOld)).isFalse();
            Files.delete(old);
            await(() -> isInBacklog(lastOld));
        });

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aDamagedBacklogStopsTheShipper() throws Exception {
        write(log, 100);
        killAfter(this::awaitAllRead);
        byte[] bytes = Files.readAllBytes(state.resolve("backlog"));
        bytes[bytes.length / 2] ^= 1;
        Files.write(state.resolve("backlog"), bytes);

        assertThatThrownBy(this::ship).hasMessageContaining("is damaged at byte 0");
    }

    private void killAfter(Steps outage) {
        nodes = List.of(_ -> {
            assertThatCode(outage::run).doesNotThrowAnyException();
            throw new FakeSite.Crash();
        });
        assertThatThrownBy(this::ship).isInstanceOf(FakeSite.Crash.class);
        nodes = List.of(site);
    }

    private void turnThreeTimes(Rotation rotation) throws Exception {
        for (int times = 0; times < 3; times++) {
            write(log, 100);
            awaitAllRead();
            turn(rotation);
        }
    }

    private void turn(Rotation rotation) throws IOException {
        switch (rotation) {
            case LINK -> {
                Path file = Files.createFile(log.resolveSibling("hour-" + (char) ('a' + turns++)));
                Files.move(Files.createSymbolicLink(home.resolve("link"), file), log, ATOMIC_MOVE);
            }
            case KEEP_ONE -> Files.move(Files.write(log, new byte[0], CREATE, APPEND), rotated(1), ATOMIC_MOVE);
            case COPY_AND_KEEP_ONE -> {
                Files.copy(Files.write(log, new byte[0], CREATE, APPEND), rotated(1), REPLACE_EXISTING);
                Files.write(log, new byte[0]);
            }
        }
    }

    private void awaitAllRead() throws Exception {
        await(() -> isInBacklog(written.getLast()));
    }

    private boolean isInBacklog(String line) throws IOException {
        return stored().spoolFile().holds(part -> new String(part.lines(), UTF_8).contains(line));
    }

    private ShipperCheckpoint stored() throws IOException {
        return ShipperCheckpoint.load(state).orElseThrow();
    }

    private static boolean isOpen(Path file) throws IOException {
        for (Path descriptor : FileOperations.list(Path.of("/proc/self/fd"))) {
            try {
                if (Files.isSameFile(descriptor, file)) {
                    return true;
                }
            } catch (NoSuchFileException _) {
                // That descriptor has been closed since.
            }
        }
        return false;
    }
}
