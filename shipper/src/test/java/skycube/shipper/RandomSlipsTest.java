package skycube.shipper;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.shipper.files.Compression;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.testing.Slow;

/**
 * Draws writes, rotations, compression and crashes, with operations among them that rearrange lines, hide files or lose
 * the state. The operator answers each refusal with {@code --when-unsure=skip}. That may lose unsent lines, so all are
 * sent before an operation that may be refused, and a refusal at any other time fails the test.
 */
class RandomSlipsTest extends ShippingFixture {
    enum Slip {
        LOSE_STATE,
        LOSE_STATE_AND_MOVE,
        EDIT_FIRST_LINES,
        JOIN,
        CUT_START,
        OLDDIR,
        EXTENSION,
        ANY
    }

    private final List<Path> rotatedFiles = new ArrayList<>();
    private RandomGenerator random = new SplittableRandom(0);
    private boolean hasWholeSeconds;
    private int serial;

    static Stream<Arguments> cases() {
        return Stream.of(Slip.values())
                .flatMap(slip -> LongStream.rangeClosed(1, Long.getLong("shipper.seeds", 30) / 3)
                        .mapToObj(seed -> Arguments.of(slip, seed)));
    }

    @ParameterizedTest(name = "{0}, seed {1}")
    @MethodSource("cases")
    @Slow
    void everyLineIsSavedOnce(Slip slip, long seed) throws Exception {
        random = new SplittableRandom(seed);
        hasWholeSeconds = random.nextBoolean();
        site.crashes = () -> random.nextInt(6) == 0;
        site.crashesAtMarks = site.crashes;
        append();
        shipThroughCrashes();
        for (int step = 0; step < 30; step++) {
            switch (random.nextInt(6)) {
                case 0 -> rotateTo(rotated(++serial));
                case 1 -> compress();
                case 2 -> shipThroughCrashes();
                case 3 -> make(slip == Slip.ANY ? Slip.values()[random.nextInt(Slip.ANY.ordinal())] : slip);
                default -> append();
            }
        }
        shipThroughCrashes();

        assertEachSavedOnce();
    }

    private void make(Slip slip) throws Exception {
        shipThroughCrashes();
        switch (slip) {
            case LOSE_STATE -> Files.delete(state.resolve("checkpoint"));
            case LOSE_STATE_AND_MOVE -> loseStateAndMove();
            case EDIT_FIRST_LINES -> editFirstLines();
            case JOIN -> join();
            case CUT_START -> cutStart();
            case OLDDIR, EXTENSION, ANY -> {
                rotateOutOfSight(slip == Slip.OLDDIR);
                return;
            }
        }
        try {
            shipThroughCrashes();
        } catch (ShipperStopException refusal) {
            assertThat(refusal).hasMessageContaining("--when-unsure=skip");
            whenUnsure = UncertainLinesPolicy.SKIP;
            shipThroughCrashes();
            whenUnsure = UncertainLinesPolicy.REFUSE;
        }
    }

    private void loseStateAndMove() throws IOException {
        Files.delete(state.resolve("checkpoint"));
        Path folder = Files.move(log.getParent(), home.resolve("logs-" + ++serial));
        rotatedFiles.replaceAll(file -> folder.resolve(file.getFileName()));
        log = folder.resolve(log.getFileName());
        arguments = List.of(log);
    }

    /** Drops one of the first lines, as {@code sed -i.bak} does. */
    private void editFirstLines() throws IOException {
        List<String> lines = Files.readAllLines(log);
        if (lines.size() >= 8) {
            Files.move(log, Path.of(log + ".bak"), REPLACE_EXISTING);
            lines.remove(random.nextInt(3));
            Files.write(log, lines);
        }
    }

    private void join() throws IOException {
        if (rotatedFiles.size() >= 2) {
            Path joined = rotated(++serial);
            for (int part = 0; part < 2; part++) {
                Path file = rotatedFiles.remove(random.nextInt(rotatedFiles.size()));
                Files.write(joined, Files.readAllBytes(file), CREATE, APPEND);
                if (random.nextBoolean()) {
                    Files.delete(file);
                }
            }
        }
    }

    private void cutStart() throws IOException {
        if (!rotatedFiles.isEmpty()) {
            Path file = rotatedFiles.remove(random.nextInt(rotatedFiles.size()));
            List<String> lines = Files.readAllLines(file);
            Path cut = random.nextBoolean() ? file : rotated(++serial);
            Files.write(cut, lines.subList(random.nextInt(1, lines.size() - 3), lines.size()));
            if (random.nextBoolean()) {
                FileTools.compress(cut, Compression.GZIP);
            }
        }
    }

    /** The first file has unread lines, and the shipper never sees the others where it looks. */
    private void rotateOutOfSight(boolean toSubfolder) throws IOException {
        Path old = Files.createDirectories(log.resolveSibling("old"));
        for (int times = random.nextInt(1, 4); times > 0; times--) {
            append();
            serial++;
            Path moved =
                    toSubfolder ? old.resolve("access.log." + serial) : log.resolveSibling("access." + serial + ".log");
            Files.move(log, moved);
            if (random.nextBoolean()) {
                FileTools.compress(moved, Compression.GZIP);
            }
        }
        append();
    }

    private void rotateTo(Path file) throws IOException {
        rotatedFiles.add(Files.move(log, file));
        append();
    }

    private void compress() throws IOException {
        if (!rotatedFiles.isEmpty()) {
            FileTools.compress(rotatedFiles.remove(random.nextInt(rotatedFiles.size())), Compression.GZIP);
        }
    }

    /** Writes at least five lines, of which no two are equal. */
    private void append() throws IOException {
        var text = new StringBuilder();
        for (int lines = 5 + random.nextInt(1 << random.nextInt(8)); lines > 0; lines--) {
            long time = 1_799_000_000_001L + written.size() * 20L;
            written.add("{\"ts\":%d,\"path\":\"/%d\"}"
                    .formatted(hasWholeSeconds ? time / 1_000 * 1_000 : time, written.size()));
            text.append(written.getLast()).append('\n');
        }
        Files.writeString(log, text, CREATE, APPEND);
    }
}
