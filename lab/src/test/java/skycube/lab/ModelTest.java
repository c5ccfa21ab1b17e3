package skycube.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import skycube.testing.UsesProcesses;

/** Runs the small cases of the Spin models in {@code lab/model}. */
@UsesProcesses
class ModelTest {
    @Test
    void theVotesRulesHoldAndEachBrokenVariantFails() throws IOException, InterruptedException {
        long cases = Files.readAllLines(Path.of("model/cases")).stream()
                .filter(line -> line.startsWith("small"))
                .count();
        Process check = new ProcessBuilder("model/check", "^small")
                .redirectErrorStream(true)
                .start();
        String output = new String(check.getInputStream().readAllBytes(), UTF_8);

        assertThat(check.waitFor()).as(output).isZero();
        assertThat(output.lines().filter(line -> line.contains(" states "))).hasSize((int) cases);
    }
}
