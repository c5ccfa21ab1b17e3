package skycube.app.hub;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import skycube.cube.CorruptException;

/**
 * Proves that a store holds an unbroken run of writes, from its first.
 *
 * <p>Each write adds a marker that no other write has, and deletes the marker of the write before it. The first also adds
 * the origin. So after any unbroken run there are the origin and exactly one marker. If writes are missing in the middle,
 * or come from two copies that went separate ways, a second marker remains. If the first are missing, so is the origin.
 *
 * <pre>
 * origin   0
 * marker   0  run:8  count:8      the run is drawn at random each time that the store is opened
 * </pre>
 */
final class WriteGapCheck {
    static final byte TABLE = 0;

    private static final byte[] ORIGIN = {TABLE};
    private static final byte[] NOTHING = {};

    private final long run = new SecureRandom().nextLong();
    private long count;
    private byte @Nullable [] newest;

    /**
     * @param found the store's keys in {@link #TABLE}, in order
     * @throws CorruptException if they show a gap or a mix
     */
    WriteGapCheck(List<byte[]> found) {
        if (found.isEmpty()) {
            return;
        }
        if (!Arrays.equals(found.getFirst(), ORIGIN)) {
            throw new CorruptException("its first writes are missing");
        }
        if (found.size() != 2) {
            throw new CorruptException("it has a gap or mixes two states, as after a backup was copied over it"
                    + " (expected one run of writes, found " + (found.size() - 1) + ")");
        }
        newest = found.getLast();
    }

    /** The marker of the last write, or an empty array if there was none. */
    byte[] newest() {
        return newest == null ? NOTHING : newest;
    }

    /** Whether the last write is the one with that marker, or a later one of the same run. */
    boolean hasReached(byte[] marker) {
        return newest != null
                && marker.length == newest.length
                && Arrays.equals(newest, 0, 1 + Long.BYTES, marker, 0, 1 + Long.BYTES)
                && Arrays.compareUnsigned(newest, marker) >= 0;
    }

    /** Makes the batch the next write. If that write fails, the store must be opened anew. */
    void extend(WriteBatch batch) throws RocksDBException {
        if (newest == null) {
            batch.put(ORIGIN, NOTHING);
        } else {
            batch.singleDelete(newest); // A marker is put only once, so both vanish at the next flush.
        }
        newest = ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(TABLE)
                .putLong(run)
                .putLong(count++)
                .array();
        batch.put(newest, NOTHING);
    }
}
