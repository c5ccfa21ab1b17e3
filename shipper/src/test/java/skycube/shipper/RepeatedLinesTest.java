package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.formats.ParsedLine;
import skycube.shipper.files.Compression;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.testing.Slow;

/** Logs with times in whole seconds and few distinct lines, which are rotated several times a second. */
class RepeatedLinesTest extends ShippingFixture {
    private @Nullable Shipper shipper;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("shipper.seeds", 30));
    }

    /** The operator answers each refusal with {@code --when-unsure=send}. No file is a copy, so that doubles no line. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyLineIsSavedOnce(long seed) throws Exception {
        RandomGenerator random = new SplittableRandom(seed);
        int distinct = random.nextInt(1, 4);
        double chanceToLook = List.of(0.05, 0.3, 0.9).get(random.nextInt(3));
        append("aaa", 0);
        ship();
        site.crashes = () -> random.nextInt(6) == 0;
        for (int step = 0; step < 120; step++) {
            for (int lines = random.nextInt(1, 6); lines > 0; lines--) {
                append(String.valueOf(random.nextInt(distinct)), step / 15);
            }
            if (random.nextInt(4) == 0) {
                rotate(step, random.nextBoolean());
            }
            if (random.nextBoolean() && Files.exists(rotated(step - 5))) {
                FileTools.compress(rotated(step - 5), Compression.GZIP);
            }
            if (random.nextDouble() < chanceToLook) {
                look();
            }
        }
        site.crashes = () -> false;
        look();
        kill();

        assertThat(counts(site.records())).isEqualTo(counts(written));
    }

    @Test
    void aShortRotatedFileThatEqualsTheStartOfAnotherIsRefusedUntilTheOperatorDecides() throws Exception {
        append("aaaaaaaa", 1);
        ship();
        rotate(1, true);
        append("aaa", 1);
        rotate(2, true);
        assertThatThrownBy(this::ship).hasMessageContaining("access.log.2 begins with the same records as");

        whenUnsure = UncertainLinesPolicy.SEND;
        ship();
        whenUnsure = UncertainLinesPolicy.REFUSE;
        FileTools.compress(rotated(2), Compression.GZIP);
        ship();

        assertThat(counts(site.records())).isEqualTo(counts(written));
    }

    /** Whichever of the two files is looked at first after the restart, it must not be given the other's text. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFilesThatDifferOnlyAfterTheirFirstFewLinesAreNotSwapped(boolean isSecondOlder) throws Exception {
        append("ababababaaa", 1);
        ship();
        rotate(1, false);
        append("ababababbbab", 1);
        rotate(2, false);
        Files.setLastModifiedTime(rotated(isSecondOlder ? 2 : 1), FileTime.fromMillis(0));
        whenUnsure = UncertainLinesPolicy.SEND;

        ship();

        assertThat(counts(site.records())).isEqualTo(counts(written));
    }

    /** The file comes into sight during the first look, as it does when a rotation overtakes the listing. */
    @Test
    void aRotatedFileThatOneListingMissesCausesNoRefusal() throws Exception {
        append("ab", 1);
        ship();
        var unlisted = Files.move(log, home.resolve("unlisted"));
        append("bb", 1);
        format = lines -> {
            unlisted.toFile().renameTo(rotated(1).toFile());
            return new ParsedLine.Request(lines);
        };

        ship();

        assertThat(counts(site.records())).isEqualTo(counts(written));
    }

    private void look() throws IOException, InterruptedException {
        try {
            shipper = shipper == null ? start() : shipper;
            shipper.run(true);
        } catch (FakeSite.Crash _) {
            kill();
        } catch (ShipperStopException refusal) {
            assertThat(refusal).hasMessageContaining("begins with the same records as");
            kill();
            whenUnsure = UncertainLinesPolicy.SEND;
            look();
            kill();
            whenUnsure = UncertainLinesPolicy.REFUSE;
        }
    }

    private void kill() throws IOException {
        if (shipper != null) {
            shipper.close();
            shipper = null;
        }
    }

    private void rotate(int number, boolean byRenaming) throws IOException {
        if (byRenaming) {
            Files.move(log, rotated(number));
        } else {
            Files.copy(log, rotated(number));
        }
        Files.write(log, new byte[0]);
    }

    /** Writes one line for each letter. */
    private void append(String letters, int second) throws IOException {
        for (String letter : letters.split("", -1)) {
            if (!letter.isEmpty()) {
                written.add("{\"ts\":%d000,\"path\":\"/%s\"}".formatted(100 + second, letter.repeat(60)));
                Files.writeString(log, written.getLast() + "\n", CREATE, APPEND);
            }
        }
    }

    private static Map<String, Long> counts(List<String> lines) {
        return lines.stream().collect(groupingBy(identity(), counting()));
    }
}
