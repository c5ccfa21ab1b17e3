package skycube.shipper.files;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import skycube.cube.FileOperations;

/** One open file of a log, which stays readable when it is renamed or deleted. */
public final class LogFile implements Closeable {
    private static final int FINGERPRINT_BYTES = 4 << 10;
    /** Rotation may compress a log that its server has compressed. A file could also decompress to itself. */
    private static final int MAX_LAYERS = 4;

    private final FileChannel channel;
    private final DecompressorBudget budget;
    private ListedFile listed;
    private boolean hasName = true;
    private LogContent content = this::readRaw;
    private long fingerprint;
    private long fingerprintedSize;

    public LogFile(FileChannel channel, ListedFile listed) {
        this(channel, listed, new DecompressorBudget());
    }

    LogFile(FileChannel channel, ListedFile listed, DecompressorBudget budget) {
        this.budget = budget;
        this.channel = channel;
        this.listed = listed;
    }

    /** The file as it was last found in its folder. */
    public ListedFile listed() {
        return listed;
    }

    void foundAs(ListedFile now) {
        listed = now;
        hasName = true;
    }

    void notFound() {
        hasName = false;
    }

    public boolean hasName() {
        return hasName;
    }

    /** Whether it was not deleted. */
    public boolean isInSomeFolder() throws IOException {
        return namesOfOpenFile(listed.id()).orElse(0) > 0;
    }

    /**
     * How many names a file has, or empty if this process does not hold it open. Java cannot ask that of a channel, so this looks
     * among the process's descriptors.
     */
    static OptionalInt namesOfOpenFile(ListedFile.Id id) throws IOException {
        for (Path descriptor : FileOperations.list(Path.of("/proc/self/fd"))) {
            try {
                if (ListedFile.Id.of(descriptor).equals(id)) {
                    return OptionalInt.of((Integer) Files.getAttribute(descriptor, "unix:nlink"));
                }
            } catch (FileSystemException _) {
                // That descriptor has been closed since.
            }
        }
        return OptionalInt.empty();
    }

    public long inode() {
        return listed.id().inode();
    }

    /** Whether a server is expected to write to it: it has the name of a log, and not that of a rotated file. */
    public boolean isLive() {
        return isLog() && !isCompressed();
    }

    public boolean isCompressed() {
        return content instanceof CompressedContent;
    }

    /** Whether it is compressed and yet has the name of a log, so that a server may add to it. */
    public boolean isCompressedLog() {
        return listed.role() == ListedFile.Role.LIVE && isCompressed();
    }

    /** Whether it has the name of a log, compressed or not. */
    public boolean isLog() {
        return hasName && listed.role() == ListedFile.Role.LIVE;
    }

    public LogContent content() {
        return content;
    }

    /** The size on disk, which for a compressed file is not that of its content. */
    public long size() throws IOException {
        return channel.size();
    }

    /** A hash of the file's size and of both its ends, as of the last {@link #refresh}. */
    public long fingerprint() {
        return fingerprint;
    }

    public void refresh() throws IOException {
        long size = channel.size();
        long now = fingerprintUpTo(size);
        if (now == fingerprint) {
            return;
        }
        boolean hasGrown = content instanceof CompressedContent compressed
                && size > fingerprintedSize
                && fingerprintUpTo(fingerprintedSize) == fingerprint
                && compressed.tryGrow(isCompressedLog());
        fingerprint = now;
        fingerprintedSize = size;
        if (!hasGrown) {
            content.close();
            content = decompressed(this::readRaw, MAX_LAYERS);
        }
    }

    /** After this, a loss of power cannot take back the lines that were read. */
    public void sync() throws IOException {
        channel.force(false);
    }

    /** Why a compressed file could not be read to its proper end, if it could not. */
    public Optional<String> damage() {
        return content instanceof CompressedContent compressed ? compressed.damage() : Optional.empty();
    }

    /** The places in a compressed file that could not be read, and after which it goes on. */
    public List<String> tears() {
        return content instanceof CompressedContent compressed ? compressed.tears() : List.of();
    }

    @Override
    public void close() throws IOException {
        content.close();
        channel.close();
    }

    private long fingerprintUpTo(long size) throws IOException {
        int length = (int) Math.min(size, FINGERPRINT_BYTES);
        return Hashing.xxh3_64()
                .hashStream()
                .putLong(size)
                .putByteArray(readRaw(0, length))
                .putByteArray(readRaw(size - length, length))
                .getAsLong();
    }

    /**
     * Only the innermost layer is read in steps. If it starts over at each change, steps might never reach the end of a
     * log that grows.
     */
    private LogContent decompressed(LogContent bytes, int layersLeft) throws IOException {
        Optional<Compression> format = Compression.of(bytes.read(0, Compression.MAGIC_BYTES));
        if (format.isEmpty()) {
            return bytes;
        }
        // The innermost layer answers to the files' budget for all of them.
        var whole = new CompressedContent(format.get(), bytes, Long.MAX_VALUE, new DecompressorBudget());
        if (layersLeft > 1
                && Compression.of(whole.read(0, Compression.MAGIC_BYTES)).isPresent()) {
            return decompressed(whole, layersLeft - 1);
        }
        whole.close();
        boolean startsOver = isCompressedLog()
                && format.get() != Compression.GZIP; // It was a compressed log before this change already.
        return new CompressedContent(
                format.get(), bytes, startsOver ? Long.MAX_VALUE : format.get().stepBytes(), budget);
    }

    private byte[] readRaw(long offset, int length) throws IOException {
        var buffer = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, length));
        int count = 0;
        while (count >= 0 && buffer.hasRemaining()) {
            count = channel.read(buffer, offset + buffer.position());
        }
        return buffer.hasRemaining() ? Arrays.copyOf(buffer.array(), buffer.position()) : buffer.array();
    }
}
