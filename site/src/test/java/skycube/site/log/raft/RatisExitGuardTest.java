package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** It needs a process of its own, since Ratis replaces the handler only once. */
class RatisExitGuardTest {
    private static final int HALTED = 70;

    static void main() {
        Thread.setDefaultUncaughtExceptionHandler((_, _) -> Runtime.getRuntime().halt(HALTED));
        RatisExitGuard.disable();
        throw new IllegalStateException("a broken invariant");
    }

    @Test
    void aThreadThatDiesStillStopsTheNodeOnceRatisIsLoaded() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process node = new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .start();

        assertThat(node.waitFor()).isEqualTo(HALTED);
    }
}
