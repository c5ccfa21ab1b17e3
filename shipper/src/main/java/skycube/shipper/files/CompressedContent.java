package skycube.shipper.files;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.XZInputStream;

/**
 * The text of a compressed file. Reading forwards is cheap. Reading backwards starts over, or in a gzip file at an earlier
 * {@linkplain GzipMembers member}. A file that is cut short or damaged ends where it can no longer be decompressed.
 */
public final class CompressedContent implements LogContent {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int MAX_FOUND_LINES = 4_096;

    /** The place asked for is far ahead. The reader has come closer to it, so the caller should ask again later. */
    public static final class NotReached extends IOException {}

    private final Compression compression;
    private final LogContent source;
    private final DecompressorBudget budget;
    private final GzipMembers.Index members = new GzipMembers.Index();
    private long stepBytes;
    /** A comparison that was interrupted by {@link NotReached} is repeated, and must not make the reader start over. */
    private final LinkedHashMap<LineFingerprint, LineFingerprint.Found> found = new LinkedHashMap<>(16, 0.75f, true);

    private @Nullable Long key;
    private @Nullable InputStream text;
    private @Nullable String damage;
    /** How much of the text has been decompressed. */
    private long position;
    /** The most that has been. */
    private long furthest;
    /** The text just before the position. */
    private byte[] recent = {};

    /** @param stepBytes how much text a read passes over before it throws {@link NotReached} */
    CompressedContent(Compression compression, LogContent source, long stepBytes, DecompressorBudget budget) {
        this.budget = budget;
        this.stepBytes = stepBytes;
        this.compression = compression;
        this.source = source;
    }

    /** Why decompressing stopped before the proper end of the file, if it did. */
    Optional<String> damage() {
        return Optional.ofNullable(damage)
                .or(() -> source instanceof CompressedContent outer ? outer.damage() : Optional.empty());
    }

    /** The places that could not be decompressed, and after which reading went on. */
    List<String> tears() {
        return members.tears();
    }

    /**
     * Keeps what is known of the file although bytes were added to it, or returns false if this format must start over.
     *
     * @param isLog whether it may grow for ever. If it is one long member, steps would then never reach its end.
     */
    boolean tryGrow(boolean isLog) throws IOException {
        if (compression != Compression.GZIP || source instanceof CompressedContent) {
            return false;
        }
        if (isLog && furthest - members.startFor(furthest) >= stepBytes / 2) {
            stepBytes = Long.MAX_VALUE;
        }
        close();
        found.values().removeIf(result -> result != LineFingerprint.Found.SAME);
        key = null;
        damage = null;
        return true;
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
        long start = members.startFor(offset);
        if (offset < position - recent.length || start > position) {
            close();
            position = start;
        }
        budget.beforeUse(this);
        if (offset > position) {
            skipTo(offset);
        }
        var bytes = new ByteArrayOutputStream();
        int kept = (int) Math.max(0, position - offset);
        bytes.write(recent, recent.length - kept, kept);
        decompress(length - kept, bytes);
        recent = bytes.toByteArray();
        return Arrays.copyOf(recent, Math.min(length, recent.length));
    }

    @Override
    public LineFingerprint.Found find(LineFingerprint line) throws IOException {
        LineFingerprint.Found result = found.get(line);
        if (result == null) {
            result = LogContent.super.find(line);
            found.put(line, result);
            if (found.size() > MAX_FOUND_LINES) {
                found.pollFirstEntry();
            }
        }
        return result;
    }

    @Override
    public long key() throws IOException {
        if (key == null) {
            key = LogContent.super.key();
        }
        return key;
    }

    @Override
    public long memoryBytes() {
        return compression.memoryBytes() + source.memoryBytes();
    }

    @Override
    public void close() throws IOException {
        budget.onClosed(this);
        if (text != null) {
            text.close();
        }
        source.close();
        text = null;
        position = 0;
        recent = new byte[0];
    }

    private void skipTo(long offset) throws IOException {
        long goal = position + Math.min(offset - position, stepBytes);
        recent = new byte[0];
        decompress(goal - position, OutputStream.nullOutputStream());
        if (position == goal && goal < offset) {
            throw new NotReached();
        }
    }

    private void decompress(long length, OutputStream out) throws IOException {
        byte[] buffer = new byte[Math.clamp(length, 0, BUFFER_BYTES)];
        long end = position + length;
        while (position < end) {
            int count = next(buffer, (int) Math.min(buffer.length, end - position));
            if (count < 0) {
                return;
            }
            out.write(buffer, 0, count);
            position += count;
            furthest = Math.max(furthest, position);
        }
    }

    private InputStream open() throws IOException {
        return switch (compression) {
            case GZIP -> new GzipMembers(source, members, position);
            case ZSTD -> new ZstdInputStream(new ContentStream(source));
            case XZ -> new XZInputStream(new ContentStream(source));
            case BZIP2 -> new BZip2CompressorInputStream(new ContentStream(source), true);
        };
    }

    private int next(byte[] buffer, int length) throws IOException {
        try {
            if (text == null) {
                text = open();
            }
            return text.read(buffer, 0, length);
        } catch (IOException e) {
            damage = e.toString();
            if (text != null) {
                text.close();
            }
            text = InputStream.nullInputStream();
            return -1;
        }
    }
}
