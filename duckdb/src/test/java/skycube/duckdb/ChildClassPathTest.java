package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildClassPathTest {
    private static final Path JAR = Path.of(
            JsonToken.class.getProtectionDomain().getCodeSource().getLocation().getPath());

    @TempDir
    private Path folder;

    @Test
    void aClassWithoutACodeSourceIsFoundAsOneFromAnAheadOfTimeCacheMustBe() throws IOException {
        var loader = new ClassLoader() {
            Class<?> defineAnew() throws IOException {
                try (var in = JsonToken.class.getResourceAsStream("JsonToken.class")) {
                    byte[] code = in.readAllBytes();
                    return defineClass(JsonToken.class.getName(), code, 0, code.length);
                }
            }
        };

        assertThat(new ChildClassPath(loader.defineAnew()).prepareIn(folder)).isEqualTo(JAR.toString());
    }

    @Test
    void aChildGetsItsParentsJarAfterAnotherReleaseIsInstalled() throws Exception {
        Path installed = Files.copy(JAR, folder.resolve("installed.jar"));
        try (var loader = new URLClassLoader(new URL[] {installed.toUri().toURL()}, null)) {
            var classPath = new ChildClassPath(loader.loadClass(JsonToken.class.getName()));
            Files.delete(installed);
            Files.writeString(installed, "another release");

            assertThat(Path.of(classPath.prepareIn(folder))).hasSameBinaryContentAs(JAR);
        }
    }
}
