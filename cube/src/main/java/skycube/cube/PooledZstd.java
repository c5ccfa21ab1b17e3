package skycube.cube;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Compresses with zstd's quickest level, in contexts that are used again. A new context asks the processor for its features, which
 * is slow in a virtual machine, and takes fresh memory. For a small batch that costs more than the work. Safe for any thread.
 */
public final class PooledZstd {
    private static final int LEVEL = 1;
    /** The level's own table is four times as large, compresses a batch no better, and is never in the cache. */
    private static final int HASH_BITS = 12;
    /** Each holds up to a megabyte outside the heap. */
    private static final int MAX_IDLE = 8;

    private static final Deque<ZstdCompressCtx> COMPRESSORS = new LinkedBlockingDeque<>(MAX_IDLE);
    private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new LinkedBlockingDeque<>(MAX_IDLE);

    private PooledZstd() {}

    /** Returns one frame. */
    public static byte[] compress(byte[] plain, int from, int length) {
        ZstdCompressCtx context = Objects.requireNonNullElseGet(
                COMPRESSORS.pollFirst(),
                () -> new ZstdCompressCtx().setLevel(LEVEL).setHashLog(HASH_BITS));
        try {
            byte[] frame = new byte[(int) Zstd.compressBound(length)];
            return Arrays.copyOf(frame, context.compressByteArray(frame, 0, frame.length, plain, from, length));
        } finally {
            if (!COMPRESSORS.offerFirst(context)) {
                context.close();
            }
        }
    }

    /** @throws CorruptException unless the frame holds exactly {@code plainLength} bytes */
    public static byte[] decompress(byte[] frame, int from, int length, int plainLength) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(DECOMPRESSORS.pollFirst(), ZstdDecompressCtx::new);
        try {
            byte[] plain = new byte[plainLength];
            int found = context.decompressByteArray(plain, 0, plainLength, frame, from, length);
            if (found != plainLength) {
                throw new CorruptException("a compressed text's length: expected " + plainLength + ", found " + found);
            }
            return plain;
        } catch (ZstdException e) {
            throw new CorruptException("a text does not decompress: " + e.getMessage(), e);
        } finally {
            if (!DECOMPRESSORS.offerFirst(context)) {
                context.close();
            }
        }
    }
}
