package skycube.app.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes who changed something or read records, as lines of JSON in a ring of files. No request waits for the disk. Safe for any thread. */
public final class AuditLog implements Consumer<AuditLog.Entry> {
    /**
     * @param who the token's name
     * @param from the client's address, or the protocol if that is not known
     * @param body the request's JSON or SQL, if it has any
     * @param status the reply's, or 0 for a protocol without one
     */
    public record Entry(String who, String from, String request, String body, int status) {}

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int FILES = 8;
    private static final long FILE_BYTES = 16 << 20;
    private static final int MAX_WAITING = 4_096;
    private static final int MAX_BODY_LENGTH = 2_000;

    private final Path folder;
    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().name("audit").daemon().factory());
    private @Nullable FileHandler files;

    /** @param folder it is made with the first entry */
    public AuditLog(Path folder) {
        this.folder = folder;
    }

    @Override
    public void accept(Entry entry) {
        String line = JsonNodeFactory.instance
                .objectNode()
                .put("time", Instant.now().toString())
                .put("who", entry.who)
                .put("from", entry.from)
                .put("request", entry.request)
                .put("body", entry.body.substring(0, Math.min(entry.body.length(), MAX_BODY_LENGTH)))
                .put("status", entry.status)
                .toString();
        try {
            writer.execute(() -> write(line));
        } catch (RejectedExecutionException _) {
            LOG.warn("The audit log is too far behind to take {}", line);
        }
    }

    private synchronized void write(String line) {
        try {
            files = files == null ? open() : files;
            files.publish(new LogRecord(Level.INFO, line));
        } catch (IOException e) {
            LOG.warn("The audit log cannot take {}: {}", line, e.toString());
        }
    }

    private FileHandler open() throws IOException {
        String pattern = Files.createDirectories(folder).toString().replace("%", "%%") + "/%g.ndjson";
        var opened = new FileHandler(pattern, FILE_BYTES, FILES, true);
        opened.setEncoding(UTF_8.name());
        opened.setFormatter(new Formatter() {
            @Override
            public String format(LogRecord record) {
                return record.getMessage() + "\n";
            }
        });
        return opened;
    }
}
