package skycube.app.ship;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Reads, notes down, sends, and begins again. One batch is under way at a time, so the log files are the only queue.
 */
final class Shipper implements Closeable {
    /** Well inside the 2 s after which a record is late. */
    private static final long BATCH_MILLIS = 200;
    /** Escaping can make a line six times as long, and a site takes 16 MiB. */
    private static final int BATCH_BYTES = 2 << 20;

    private static final int ZSTD_LEVEL = 1;

    private final List<FollowedLog> logs = new ArrayList<>();
    private final Path stateFolder;
    private final UnaryOperator<byte[]> toJson;
    private final Courier courier;
    private ShipperCheckpoint checkpoint;

    /** @param fromEnd whether to skip what a log holds when it is followed for the first time */
    Shipper(List<Path> files, Path stateFolder, boolean fromEnd, UnaryOperator<byte[]> toJson, Courier courier)
            throws IOException {
        this.stateFolder = stateFolder;
        this.toJson = toJson;
        this.courier = courier;
        checkpoint = ShipperCheckpoint.load(stateFolder).orElseGet(ShipperCheckpoint::first);
        for (Path path : files.stream()
                .map(file -> file.toAbsolutePath().normalize())
                .distinct()
                .toList()) {
            List<FileCursor> cursors = checkpoint.cursors().get(path.toString());
            logs.add(cursors != null ? new FollowedLog(path, cursors) : FollowedLog.begin(path, fromEnd));
        }
        save(checkpoint.sequence(), checkpoint.body());
    }

    /** @param once whether to return as soon as nothing is left */
    void run(boolean once) throws IOException, InterruptedException {
        deliver();
        for (int read = shipBatch(); read > 0 || !once; read = shipBatch()) {
            if (read < BATCH_BYTES / 2 && !once) {
                Thread.sleep(BATCH_MILLIS);
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (FollowedLog log : logs) {
            log.close();
        }
    }

    /** Returns how many bytes of the logs it took. */
    private int shipBatch() throws IOException, InterruptedException {
        var lines = new ByteArrayOutputStream();
        Collections.rotate(logs, 1); // A busy log must not starve the others.
        for (FollowedLog log : logs) {
            log.readInto(lines, BATCH_BYTES);
        }
        if (lines.size() > 0) {
            save(checkpoint.sequence() + 1, Zstd.compress(toJson.apply(lines.toByteArray()), ZSTD_LEVEL));
            deliver();
        } else if (checkpoint.body().length > 0) {
            save(checkpoint.sequence(), new byte[0]); // The site forgets a producer that is idle for a week.
        }
        return lines.size();
    }

    private void deliver() throws InterruptedException {
        if (checkpoint.body().length > 0) {
            courier.deliver(checkpoint);
        }
    }

    private void save(long sequence, byte[] body) throws IOException {
        var cursors = new TreeMap<>(checkpoint.cursors());
        logs.forEach(log -> cursors.put(log.path().toString(), log.cursors()));
        checkpoint = new ShipperCheckpoint(checkpoint.producer(), sequence, body, cursors);
        checkpoint.save(stateFolder);
    }
}
