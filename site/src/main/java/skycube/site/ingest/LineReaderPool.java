package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import skycube.cube.Schema;
import skycube.site.SiteTime;

/** Reads bodies with {@link NdjsonReader}s that are kept from one request to the next. Safe for any thread. */
final class LineReaderPool {
    private static final int MAX_IDLE_READERS = 8;
    /** A reader keeps the arrays of its largest batch, so one that has read more than this is not kept. */
    private static final int MAX_RETAINED_BYTES = 2 << 20;

    private record IdleReader(Schema schema, NdjsonReader reader) {}

    private final Queue<IdleReader> idleReaders = new ArrayBlockingQueue<>(MAX_IDLE_READERS);

    ParsedBody read(InputStream lines, LineSyntax syntax, Schema schema, SiteTime now) throws IOException {
        NdjsonReader reader =
                idleReaders.poll() instanceof IdleReader idle && idle.schema().equals(schema)
                        ? idle.reader()
                        : new NdjsonReader(schema);
        ParsedBody parsed = reader.read(lines, syntax, now);
        if (parsed.batch().memoryBytes() <= MAX_RETAINED_BYTES) {
            idleReaders.offer(new IdleReader(schema, reader));
        }
        return parsed;
    }
}
