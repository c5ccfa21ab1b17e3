package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.formats.LineBoundaries;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.files.Compression;
import skycube.testing.UsesProcesses;

/** A shipper in a process of its own works off more logs than its heap could hold a batch of each. */
@UsesProcesses
class HeapTest extends ShippingFixture {
    private static final int LOGS = 60;
    private static final int LINES = 210;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsMemoryDoesNotGrowWithTheNumberOfLogsThatAreBehind(boolean areCompressed) throws Exception {
        Process shipper = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx100m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HeapTest.class.getName(),
                        home.toString(),
                        Boolean.toString(areCompressed))
                .redirectErrorStream(true)
                .start();

        String output = new String(shipper.getInputStream().readAllBytes(), UTF_8);

        assertThat(shipper.waitFor()).as(output).isZero();
        assertThat(output).contains("sent " + LOGS * LINES);
    }

    public static void main(String[] words) throws Exception {
        var test = new HeapTest();
        test.home = Files.createDirectory(Path.of(words[0], "process"));
        test.makeFolders();
        System.out.println("sent " + test.shipBacklog(Boolean.parseBoolean(words[1])));
    }

    private long shipBacklog(boolean areCompressed) throws Exception {
        var sent = new AtomicLong();
        nodes = List.of(batch -> {
            if (!batch.producer().startsWith("ship-") || !batch.site().equals("fra")) {
                return site.post(batch);
            }
            sent.addAndGet(
                    LineBoundaries.forwards(Zstd.decompress(batch.body())).count());
            return new RetryingSender.Reply(200, "{\"rejected_count\":0}", 0);
        });
        arguments = new ArrayList<>();
        for (int number = 0; number < LOGS; number++) {
            arguments.add(Files.createFile(log.resolveSibling("host" + number + "x.log")));
        }
        ship();
        for (Path each : arguments) {
            writeBacklog(each);
            if (areCompressed) {
                FileTools.compress(Files.move(each, Path.of(each + ".1")), Compression.GZIP);
            }
        }
        ship();
        return sent.get();
    }

    private static void writeBacklog(Path file) throws Exception {
        try (var out = Files.newBufferedWriter(file)) {
            for (int line = 0; line < LINES; line++) {
                out.write("{\"ts\":%d,\"path\":\"/%s%s\"}\n"
                        .formatted(1_699_000_000_000L + line, file.getFileName(), "x".repeat(10_000)));
            }
        }
    }
}
