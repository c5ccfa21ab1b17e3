package skycube.cube;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps damage to the spill from leaving the process. A page of {@link SpilledBytes} can change only by being read back from the disk,
 * so a check of it holds until the process next reads from a disk. The time between two such reads is a <em>round</em>.
 *
 * <p>Whatever sends or stores something that was computed from slabs calls {@link #beforeOutput} first. That checks each page which has
 * been used since the last call, unless it was checked in the present round. Safe for any thread.
 */
public final class SpillChecks {
    /**
     * @param diskReads a count that changes whenever the process reads from a disk
     * @param onDamage is told of a damaged page before the exception is thrown
     */
    public record Watcher(LongSupplier diskReads, Consumer<CorruptException> onDamage) {}

    /** It keeps a dropped slab mapped until its pages have been checked. */
    private static final Queue<SpilledBytes> USED = new ConcurrentLinkedQueue<>();

    private static final AtomicInteger ROUND = new AtomicInteger();
    private static volatile @Nullable Watcher watcher;
    private static long diskReadsSeen;

    private SpillChecks() {}

    /** Without a watcher, as in the simulator, no page is checked after its use. With one, call {@link #beforeOutput} regularly. */
    public static synchronized void watchWith(@Nullable Watcher next) {
        watcher = next;
        diskReadsSeen = Long.MIN_VALUE;
        USED.clear();
    }

    /**
     * Returns once all that any thread has read from the spill before this call is known to have been sound.
     *
     * @throws CorruptException if a page that was used is damaged
     */
    public static synchronized void beforeOutput() {
        if (!(watcher instanceof Watcher present) || USED.isEmpty()) {
            return;
        }
        var checks = new ArrayList<Runnable>();
        for (int left = USED.size(); left > 0; left--) {
            checks.add(USED.remove().takeCheckOfUsedPages());
        }
        // The count is read after the pages are taken, so it includes each disk read that came before a use of them.
        long diskReads = present.diskReads.getAsLong();
        if (diskReads != diskReadsSeen) {
            diskReadsSeen = diskReads;
            beginRound();
        }
        checks.forEach(Runnable::run);
    }

    /** A stream that calls {@link #beforeOutput} before each write to that one. */
    public static OutputStream guarding(OutputStream target) {
        return new FilterOutputStream(target) {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int from, int length) throws IOException {
                beforeOutput();
                out.write(bytes, from, length);
            }
        };
    }

    /** Makes every earlier check of a page void. */
    public static void beginRound() {
        ROUND.incrementAndGet();
    }

    static int round() {
        return ROUND.get();
    }

    /** Returns whether it will be asked for its used pages. */
    static boolean listAsUsed(SpilledBytes bytes) {
        return watcher != null && USED.add(bytes);
    }

    static CorruptException reported(CorruptException damage) {
        if (watcher instanceof Watcher present) {
            present.onDamage.accept(damage);
        }
        return damage;
    }
}
