package skycube.site.views;

import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.SpilledBytes;

/** Keeps arrays of bytes for one question: the first on the heap, and the others in the spill. Safe for any thread. */
final class SpillingByteStore {
    private static final long FILE_BYTES = 16 << 20;

    private final LongFunction<Optional<MemorySegment>> spill;
    private long heapLeft;
    private @Nullable SpilledBytes file;
    private long fileBytes;
    private long end;

    /** @param spill see {@link CubeSettings#spill} */
    SpillingByteStore(long heapBytes, LongFunction<Optional<MemorySegment>> spill) {
        this.heapLeft = heapBytes;
        this.spill = spill;
    }

    /** Returns what reads them back, or nothing if there is no room. */
    synchronized Optional<Supplier<byte[]>> keep(byte[] bytes) {
        if (bytes.length <= heapLeft) {
            heapLeft -= bytes.length;
            return Optional.of(() -> bytes);
        }
        if (file == null || end + bytes.length > fileBytes) {
            fileBytes = Math.max(FILE_BYTES, bytes.length);
            file = spill.apply(fileBytes).map(SpilledBytes::new).orElse(null);
            end = 0;
        }
        if (!(file instanceof SpilledBytes target)) {
            return Optional.empty();
        }
        long from = end;
        long to = end += bytes.length;
        target.write(from, MemorySegment.ofArray(bytes), 0, bytes.length);
        return Optional.of(() -> target.checkedCopy(from, to));
    }
}
