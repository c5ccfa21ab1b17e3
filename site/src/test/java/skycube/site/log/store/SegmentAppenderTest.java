package skycube.site.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentAppenderTest {
    @Test
    void aFileWhoseHeadCannotBeReadIsSuspectedAndStillAddedTo(@TempDir Path home) throws IOException {
        var folder = new SegmentFolder(home);
        Files.write(folder.file(7), new byte[] {1, 2});
        var appender = new SegmentAppender(folder, file -> new RandomAccessFile(file.toFile(), "rw") {
            @Override
            public int read(byte[] bytes) throws IOException {
                throw new IOException("Input/output error");
            }
        });

        appender.write(7, 2, new byte[] {3});
        appender.flush();

        assertThat(folder.suspectCount()).isOne();
        assertThat(folder.file(7)).hasBinaryContent(new byte[] {1, 2, 3});
    }
}
