package skycube.app;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicLong;
import skycube.cube.SpillChecks;
import skycube.cube.SpilledBytes;

/** A page of the spill that has been used, and was then read back damaged. Nothing has noticed yet. Its tests must be {@code @Isolated}. */
public final class DamagedSpill implements AutoCloseable {
    public DamagedSpill() {
        SpillChecks.watchWith(new SpillChecks.Watcher(new AtomicLong()::incrementAndGet, _ -> {}));
        MemorySegment page = Arena.ofAuto().allocate(4_096, Long.BYTES);
        new SpilledBytes(page).setWord(0, 1);
        page.set(ValueLayout.JAVA_BYTE, 100, (byte) 1);
    }

    @Override
    public void close() {
        SpillChecks.watchWith(null);
    }
}
