package skycube.site.ingest;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/**
 * Decompresses one or more zstd frames. The library's own stream takes a second frame that is cut short for the end of
 * the input, which would drop records without a word. Only the thread that made it may use it.
 */
final class ZstdDecompressingStream extends BulkReadInputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    private final InputStream frames;
    private final ZstdDecompressCtx context = new ZstdDecompressCtx();
    private final Arena arena = Arena.ofConfined();
    private final byte[] arrived = new byte[BUFFER_BYTES];
    private final ByteBuffer input = arena.allocate(BUFFER_BYTES).asByteBuffer().flip();
    private final ByteBuffer output =
            arena.allocate(BUFFER_BYTES).asByteBuffer().flip();
    private boolean betweenFrames = true;

    ZstdDecompressingStream(InputStream frames) {
        this.frames = frames;
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
        while (!output.hasRemaining()) {
            boolean ended = !input.hasRemaining() && !fill();
            if (ended && betweenFrames) {
                return -1;
            }
            decompress();
            if (ended && !output.hasRemaining() && !betweenFrames) {
                throw new EOFException("it ends in the middle of a frame");
            }
        }
        int count = Math.min(length, output.remaining());
        output.get(into, from, count);
        return count;
    }

    @Override
    public void close() {
        context.close();
        arena.close();
    }

    private boolean fill() throws IOException {
        int count = frames.readNBytes(arrived, 0, arrived.length);
        input.clear().put(arrived, 0, count).flip();
        return count > 0;
    }

    private void decompress() throws IOException {
        try {
            betweenFrames = context.decompressDirectByteBufferStream(output.clear(), input);
            output.flip();
        } catch (ZstdException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
