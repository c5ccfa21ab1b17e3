package skycube.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import skycube.cube.SpillChecks;
import skycube.cube.SpillFiles;

/** Tells {@link SpillChecks} when the process has read from a disk, and stops the node if the spill is damaged. The spill ends with the process. */
final class SpillDamageGuard {
    private static final Path IO_COUNTS = Path.of("/proc/self/io");
    private static final Path STATUS = Path.of("/proc/self/stat");
    private static final String READ_BYTES = "\nread_bytes: ";

    /** Its place among the fields that follow the program's name in {@link #STATUS}. */
    private static final int MAJOR_FAULTS_FIELD = 9;

    private static final Duration SHORTEST_ROUND = Duration.ofSeconds(1);

    /** Checking a byte takes about 0.15 ns. So timed rounds take 3% of a core, even if every page is used in each. */
    private static final long ROUND_NANOS_PER_BYTE = 5;

    private static final AtomicLong UNCOUNTED = new AtomicLong();

    private SpillDamageGuard() {}

    /** Rounds also begin by the clock, for file systems whose reads Linux does not count. */
    static void start(SpillFiles spill) {
        SpillChecks.watchWith(new SpillChecks.Watcher(SpillDamageGuard::diskReads, Halt::because));
        Thread.ofPlatform().name("spill-rounds").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(Math.max(SHORTEST_ROUND.toNanos(), ROUND_NANOS_PER_BYTE * spill.mappedBytes()));
                SpillChecks.beforeOutput();
                SpillChecks.beginRound();
            }
        });
    }

    /**
     * The bytes include pages that were read ahead, and the faults include file systems without a block device. Where Linux keeps no such
     * counts, the value always changes, so that every output is checked.
     */
    static long diskReads() {
        try {
            String io = Files.readString(IO_COUNTS, ISO_8859_1);
            int at = io.indexOf(READ_BYTES) + READ_BYTES.length();
            String status = Files.readString(STATUS, ISO_8859_1);
            String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", MAJOR_FAULTS_FIELD + 2);
            return Long.parseLong(io, at, io.indexOf('\n', at), 10) + Long.parseLong(fields[MAJOR_FAULTS_FIELD]);
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
            return -UNCOUNTED.incrementAndGet();
        }
    }
}
