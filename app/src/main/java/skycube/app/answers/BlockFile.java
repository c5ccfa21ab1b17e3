package skycube.app.answers;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.SpillChecks;

/**
 * Blocks of bytes, one after another in a file. Their places and checksums stay in memory, and
 * in each {@link PinRecoveryFile} that needs them. It is neither mapped nor kept open, so it costs no resident memory and no descriptor. Safe for any thread.
 */
final class BlockFile {
    private final CursorFolder folder;
    private final Path path;
    private final LongArrayList starts = LongArrayList.of(0);
    private final IntArrayList checksums = new IntArrayList();
    private int syncedBlocks;

    BlockFile(CursorFolder folder, Path path) {
        this.folder = folder;
        this.path = path;
    }

    /** The blocks that an earlier process {@linkplain #describe described}. Its folder deletes them. */
    static Supplier<byte[]> described(CursorFolder folder, ByteReader in) {
        var file = new BlockFile(folder, folder.resolve(in.text()));
        for (int left = in.count(); left > 0; left--) {
            file.starts.add(file.starts.topLong() + in.varint());
            file.checksums.add((int) in.signed());
        }
        return file.from(0);
    }

    /** The file's name; the number of blocks so far; the length and checksum of each. */
    synchronized void describe(ByteWriter out) {
        out.text(path.getFileName().toString()).varint(checksums.size());
        for (int index = 0; index < checksums.size(); index++) {
            out.varint(starts.getLong(index + 1) - starts.getLong(index)).signed(checksums.getInt(index));
        }
    }

    /** If it fails, the blocks before it are still good. */
    synchronized void append(byte[] block) throws IOException {
        folder.reserve(block.length);
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(starts.topLong());
            file.write(block);
        } catch (IOException e) {
            folder.release(block.length);
            throw e;
        }
        starts.add(starts.topLong() + block.length);
        checksums.add(checksum(block));
    }

    /** Makes its blocks outlast a power cut, once the folder has been synced too. */
    synchronized void sync() throws IOException {
        if (syncedBlocks < checksums.size()) {
            SpillChecks.beforeOutput();
            folder.sync(path);
            syncedBlocks = checksums.size();
        }
    }

    /** Gives that block, and then each that follows. */
    Supplier<byte[]> from(int first) {
        return IntStream.iterate(first, index -> index + 1).mapToObj(this::read).iterator()::next;
    }

    synchronized void delete() {
        folder.delete(path, starts.topLong());
    }

    private synchronized byte[] read(int index) {
        byte[] block = new byte[(int) (starts.getLong(index + 1) - starts.getLong(index))];
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(starts.getLong(index));
            file.readFully(block);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        }
        if (checksum(block) != checksums.getInt(index)) {
            throw new CorruptException(path + ": block " + index + " is not what was written");
        }
        return block;
    }

    static int checksum(byte[] block) {
        return FileOperations.checksum(block, 0, block.length);
    }
}
