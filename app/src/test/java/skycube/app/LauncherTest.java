package skycube.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The real scripts, in a checkout whose Maven only makes empty jars and whose Java only prints what it was given. */
@Timeout(120)
class LauncherTest {
    @TempDir
    Path folder;

    private Path checkout;
    private Path source;

    @BeforeEach
    void layOut() throws IOException {
        checkout = folder.resolve("a checkout");
        for (String script : List.of("skycube", "dist", "jdk.sh", "node-compiler.json")) {
            write(checkout.resolve("bin/" + script), Files.readString(Path.of("../bin", script)));
        }
        write(checkout.resolve("pom.xml"), "");
        write(checkout.resolve("app/pom.xml"), "");
        source = write(checkout.resolve("app/src/main/A.java"), "");
        write(checkout.resolve("bin/mvn"), """
                #!/bin/sh
                echo built >> builds
                sleep 0.2
                for module in app lab; do
                  mkdir -p $module/target/launcher
                  touch $module/target/launcher/classpath $module/target/launcher/skycube-$module.jar
                done
                ! grep -q broken app/src/main/A.java
                """);
        write(folder.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"");
        write(folder.resolve("jdk/bin/java"), "#!/bin/sh\necho \"$$ $*\"\nread -r _ || true");
    }

    @Test
    void manyStartsAtOnceBuildOnceAndLaterOnesNotAtAll() throws Exception {
        var starts = new ArrayList<Process>();
        for (int i = 0; i < 8; i++) {
            starts.add(start(checkout, "", "site"));
        }
        for (Process start : starts) {
            assertThat(finish(start)).contains("skycube.app.Main site");
        }
        finish(start(checkout, "", "hub"));

        assertThat(Files.readAllLines(checkout.resolve("builds"))).hasSize(1);
    }

    @Test
    void nodesAndShippersWriteFilesForTheirOwnUserAlone() throws Exception {
        write(folder.resolve("jdk/bin/java"), "#!/bin/sh\numask");

        for (String command : List.of("site", "hub", "ship")) {
            assertThat(finish(start(checkout, "", command))).contains("0077");
        }
    }

    @Test
    void nodesGetTheStackThatDeepSqlIsTestedWith() throws Exception {
        for (String command : List.of("site", "hub")) {
            assertThat(finish(start(checkout, "", command)))
                    .containsOnlyOnce("-Xss")
                    .contains("-Xss4m");
        }
    }

    @Test
    void itBecomesTheJvmAndTheOperatorsFlagsWin() throws Exception {
        Process process = start(checkout, "-Xss9m -XX:+UseZGC", "site");

        assertThat(finish(process))
                .startsWith(process.pid() + " ")
                .contains("-Xss9m -XX:+UseZGC -cp")
                .doesNotContain("SerialGC", "lib/lab");
    }

    @Test
    void rebuildingLeavesARunningNodeItsJarsAndRemovesThemLater() throws Exception {
        Process running = start(checkout, "", "hub");
        running.inputReader().readLine();
        Path jar = checkout.resolve("target/dist/lib/skycube-app.jar").toRealPath();

        for (int edit = 0; edit < 3; edit++) {
            editAndStart("");
        }
        assertThat(jar).exists();
        finish(running);
        editAndStart("");

        assertThat(jar).doesNotExist();
        assertThat(Files.readAllLines(checkout.resolve("builds"))).hasSize(5);
    }

    @Test
    void sourcesThatDoNotBuildStartNothing() throws Exception {
        editAndStart("");

        assertThat(editAndStart("broken")).isEmpty();
        assertThat(finish(start(checkout, "", "hub"))).isEmpty();
    }

    @Test
    void aDistributionRunsWithoutItsCheckout() throws Exception {
        editAndStart("");
        Path moved = Files.move(checkout.resolve("target/dist").toRealPath(), folder.resolve("opt"));
        Files.delete(checkout.resolve("bin/mvn"));

        assertThat(finish(start(moved, "", "demo"))).contains(moved.toRealPath() + "/lib/lab/*");
    }

    private String editAndStart(String text) throws Exception {
        Files.writeString(source, text);
        return finish(start(checkout, "", "--version"));
    }

    private Process start(Path home, String javaOptions, String command) throws IOException {
        var builder = new ProcessBuilder(home.resolve("bin/skycube").toString(), command)
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment()
                .putAll(Map.of("JAVA_HOME", folder.resolve("jdk").toString(), "SKYCUBE_JAVA_OPTS", javaOptions));
        return builder.start();
    }

    private static String finish(Process process) throws Exception {
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }

    private static Path write(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        Files.writeString(file, text).toFile().setExecutable(true);
        return file;
    }
}
