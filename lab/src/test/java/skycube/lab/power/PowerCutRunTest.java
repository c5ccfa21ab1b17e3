package skycube.lab.power;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.testing.UsesProcesses;

@UsesProcesses
class PowerCutRunTest {
    @Test
    void everyReceiptAndAnswerOutlastsAPowerCutOfAllNodesThatAlsoCostsOneDisk(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        NodeLaunchSettings launcher = NodeLaunchSettings.ofThisBuild().frugal();
        try (var run = new PowerCutRun(folder, launcher, 200, new SplittableRandom(1), System.out::println)) {
            run.start();

            run.suffer(new Outage(
                    Outage.Kind.POWER_CUT_AND_LOST_DISK, run.machines(), Optional.of("log_inprogress"), false));
            run.finish();

            assertThat(run.violations()).isEmpty();
        }
    }
}
