package skycube.lab.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Lines of text under zstd, which {@code zstdcat} reads too. A writer that is killed loses its last few seconds. */
public final class CompressedLineFile implements AutoCloseable {
    private static final long FLUSH_MILLIS = 5_000;
    private static final int LEVEL = 7;

    private final OutputStream out;
    private long flushedMillis;

    public CompressedLineFile(Path file) throws IOException {
        Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
        // Not a channel, which would close when a writing thread is interrupted.
        out = new ZstdOutputStream(new FileOutputStream(file.toFile()), LEVEL);
    }

    public synchronized void add(String line) throws IOException {
        out.write((line + "\n").getBytes(UTF_8));
        if (System.currentTimeMillis() > flushedMillis + FLUSH_MILLIS) {
            out.flush();
            flushedMillis = System.currentTimeMillis();
        }
    }

    public interface Reader {
        void accept(String line) throws IOException;
    }

    /** Reads every whole line, also of a file that was cut short. */
    public static void read(Path file, Reader reader) throws IOException {
        try (var in = new ZstdInputStream(Files.newInputStream(file)).setContinuous(true)) {
            var line = new ByteArrayOutputStream();
            byte[] chunk = new byte[1 << 16];
            for (int length; (length = in.read(chunk)) > 0; ) {
                int from = 0;
                for (int at = 0; at < length; at++) {
                    if (chunk[at] == '\n') {
                        line.write(chunk, from, at - from);
                        reader.accept(line.toString(UTF_8));
                        line.reset();
                        from = at + 1;
                    }
                }
                line.write(chunk, from, length - from);
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
    }
}
