package skycube.app.hub;

import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sizes a {@link RocksStore}'s write buffers by the hub's memory and its free disk. Nearly all that a hub writes is deleted within minutes,
 * and with small buffers the store would copy it from level to level several times meanwhile. Larger ones need more room for a merge,
 * so they shrink as the disk fills. One thread at a time may use it.
 */
final class WriteBufferSizing {
    static final long LEAST_BYTES = 16 << 20;

    /** A start replays up to four buffers. */
    private static final long MOST_BYTES = 128 << 20;
    /** The four buffers lie outside the heap, and together take at most a 25th of its size. */
    private static final long HEAP_DIVISOR = 100;
    /** A merge copies up to some thirty buffers' worth. */
    private static final long DISK_DIVISOR = 256;

    private static final long REVIEW_MILLIS = 1_000;

    private final long heapBytes;
    private long bytes = LEAST_BYTES;
    private long reviewAt = Long.MIN_VALUE;

    WriteBufferSizing(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** It is a power of two, so that it seldom changes. */
    static long bytesFor(long heapBytes, long freeDiskBytes) {
        long affordable = Math.min(heapBytes / HEAP_DIVISOR, freeDiskBytes / DISK_DIVISOR);
        return Long.highestOneBit(Math.clamp(affordable, LEAST_BYTES, MOST_BYTES));
    }

    void reviewIfDue(RocksDB database, FullDiskGuard disk, long elapsedMillis) throws RocksDBException {
        if (elapsedMillis < reviewAt) {
            return;
        }
        reviewAt = elapsedMillis + REVIEW_MILLIS;
        long wanted = bytesFor(heapBytes, disk.spareBytes());
        if (wanted != bytes) {
            bytes = wanted;
            database.setOptions(MutableColumnFamilyOptions.builder()
                    .setWriteBufferSize(wanted)
                    // At the least size, these two are the store's defaults.
                    .setLevel0FileNumCompactionTrigger(wanted == LEAST_BYTES ? 4 : 8)
                    .setMaxBytesForLevelBase(16 * wanted)
                    .build());
        }
    }
}
