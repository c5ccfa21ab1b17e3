package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;

/** Writes logs as nginx does, with times in whole seconds. */
abstract class TimedLogFixture extends ShippingFixture {
    static final long FIRST_SECOND = 1_799_000_000;

    /** Where a file system keeps none, Java gives the time of the last change, and the shipper refuses more often. */
    @BeforeEach
    void requireCreationTimes() throws IOException {
        Path file = Files.setLastModifiedTime(Files.createFile(home.resolve("new")), FileTime.fromMillis(0));
        assumeTrue(!Files.getAttribute(file, "creationTime").equals(FileTime.fromMillis(0)));
    }

    /** Writes ten different requests for each second. */
    void serve(Path file, int fromSecond, int seconds) throws IOException {
        for (int line = 0; line < 10 * seconds; line++) {
            request(file, fromSecond + line / 10, "/" + written.size());
        }
    }

    void request(Path file, int second, String path) throws IOException {
        written.add("{\"ts\":%d000,\"path\":\"%s\"}".formatted(FIRST_SECOND + second, path));
        Files.writeString(file, written.getLast() + "\n", CREATE, APPEND);
    }

    Path inOldFolder(String name) throws IOException {
        return Files.createDirectories(log.resolveSibling("old")).resolve(name);
    }

    /** Lines may be equal here, so they are counted. */
    void assertAllSavedAndNoMore() {
        assertThat(site.records().stream().sorted().toList())
                .isEqualTo(written.stream().sorted().toList());
    }
}
