package skycube.shipper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.FileOperations;
import skycube.formats.FormatResolver;
import skycube.formats.LineFormat;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.testing.Slow;

/**
 * Draws sequences of what servers and operators do, lets the shipper look or crash between any two steps, and compares
 * what two sites saved with what was written. Run more seeds with {@code -Dshipper.seeds=5000}.
 */
class RandomOperationsTest {
    private static final int OPERATIONS = 50;

    private final List<FakeSite> sites = List.of(new FakeSite("fra"), new FakeSite("gru"));

    @TempDir
    private Path home;

    private RandomGenerator random;
    private RandomLogs logs;
    private Path state;
    private int site;
    private boolean mayHaveWrongFormat;
    private int serial;
    /** In some seeds the shipper looks after nearly every step, and in others it is away for many rotations. */
    private double chanceToLook;

    private @Nullable Shipper shipper;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("shipper.seeds", 30));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyLineThatCanStillBeReadIsSavedOnce(long seed) throws IOException {
        random = new SplittableRandom(seed);
        chanceToLook = List.of(0.03, 0.3, 0.9).get(random.nextInt(3));
        logs = new RandomLogs(home, random, this::maybeShip);
        state = Files.createDirectory(home.resolve("state"));
        ship();
        sites.forEach(each -> each.crashes = () -> random.nextInt(6) == 0);
        for (int i = 0; i < OPERATIONS; i++) {
            operate();
            maybeShip();
        }
        sites.forEach(each -> each.crashes = () -> false);
        if (mayHaveWrongFormat) {
            mayHaveWrongFormat = false;
            kill();
        }
        ship();
        ship(); // The first may have been refused for its site.
        kill();

        var saved = new HashSet<>(saved());
        assertThat(saved().size() - saved.size()).as("lines saved twice").isZero();
        assertThat(saved.stream().filter(line -> !logs.written.contains(line)))
                .as("never written")
                .isEmpty();
        assertThat(logs.written.stream().filter(line -> !saved.contains(line) && !logs.destroyed.contains(line)))
                .as("lost")
                .isEmpty();
    }

    /** The lines of such starts pass through the state's rejected lines. The last start has the right format again. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    @Slow
    void everyLineIsSavedOnceThoughSomeStartsHaveAWrongFormat(long seed) throws IOException {
        mayHaveWrongFormat = true;
        everyLineThatCanStillBeReadIsSavedOnce(seed);
    }

    private void operate() throws IOException {
        switch (random.nextInt(18)) {
            case 0, 1 -> logs.rotateByRenaming();
            case 2, 3 -> logs.rotateByCopying();
            case 4, 5, 6 -> logs.compressOrUncompress();
            case 7 -> logs.copy();
            case 8 -> logs.shelveOrBringBack(saved());
            case 9 -> FileTools.replaceWithCopy(logs.folder);
            case 10 -> moveWhileStopped();
            case 11 -> startASecondShipper();
            case 12 -> kill();
            default -> logs.write();
        }
    }

    private void moveWhileStopped() throws IOException {
        kill();
        switch (random.nextInt(4)) {
            case 0 -> logs.folder = Files.move(logs.folder, home.resolve("logs-" + ++serial));
            case 1 -> state = Files.move(state, home.resolve("state-" + ++serial));
            case 2 -> FileTools.replaceWithCopy(state);
            default -> site = 1 - site;
        }
    }

    private void startASecondShipper() throws IOException {
        ship();
        if (shipper != null) {
            Path otherState = Files.createDirectory(home.resolve("state-" + ++serial));
            assertThatThrownBy(() -> start(otherState)).hasMessageContaining("another shipper follows");
        }
    }

    private void maybeShip() throws IOException {
        if (random.nextDouble() < chanceToLook) {
            ship();
        }
    }

    /** Nothing here is in doubt but a batch under way when the site changes, so any other refusal fails the test. */
    private void ship() throws IOException {
        try {
            shipper = shipper == null ? start(state) : shipper;
            shipper.run(true);
        } catch (FakeSite.Crash _) {
            kill();
        } catch (ShipperStopException refusal) {
            assertThat(refusal).hasMessageContaining("the last batch went to");
            kill();
            site = 1 - site;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private void kill() throws IOException {
        if (shipper != null) {
            shipper.close();
            shipper = null;
        }
    }

    private Shipper start(Path stateFolder) throws IOException {
        LineFormat format =
                random.nextBoolean() ? LineFormat.json() : FormatResolver.of("nginx", Optional.empty(), Map.of());
        if (mayHaveWrongFormat && random.nextBoolean()) {
            format = FormatResolver.nginx("{$remote_addr [$time_local] $host", Map.of());
        }
        boolean fromEnd = !saved().isEmpty() && random.nextBoolean();
        var options =
                new FollowOptions(arguments(), stateFolder, "cluster", format, fromEnd, UncertainLinesPolicy.REFUSE);
        var sender = new RetryingSender(List.of(sites.get(site)), _ -> {});
        return new Shipper(
                options,
                new SendOptions(List.of(), _ -> sender, false, OldLinesPolicy.SEND, false),
                ShippingFixture.NO_READ_AHEAD);
    }

    /** Names each log in one or two ways, and sometimes every other file too. */
    private List<Path> arguments() throws IOException {
        var arguments = new ArrayList<Path>();
        for (String name : RandomLogs.NAMES) {
            for (int times = random.nextInt(1, 3); times > 0; times--) {
                arguments.add(someWayTo(name));
            }
        }
        if (random.nextInt(3) == 0) {
            arguments.addAll(FileOperations.list(logs.folder));
        }
        return arguments;
    }

    private Path someWayTo(String name) throws IOException {
        Path link = home.resolve("link-to-" + ++serial + "x");
        return switch (random.nextInt(5)) {
            case 0 -> Files.createSymbolicLink(link, logs.folder).resolve(name);
            case 1 -> Files.createSymbolicLink(link, logs.folder.resolve(name));
            case 2 ->
                home.resolve("shelf/..").resolve(logs.folder.getFileName()).resolve(name);
            default -> logs.folder.resolve(name);
        };
    }

    private List<String> saved() {
        return sites.stream().flatMap(each -> each.records().stream()).toList();
    }
}
