package skycube.site.views;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import skycube.cube.FileOperations;
import skycube.cube.SpillChecks;

/** Panes as the files of one folder, which holds nothing else. */
public final class FolderPaneStore implements PaneStore {
    private static final String DRAFT_SUFFIX = ".draft";

    private final Path folder;
    private final LongSupplier spareBytes;

    /** A store that may fill its disk. */
    public FolderPaneStore(Path folder) throws IOException {
        this(folder, () -> Long.MAX_VALUE);
    }

    /**
     * Makes the folder if need be, and removes the drafts that a crash left in it.
     *
     * @param spareBytes how much more of the disk it may take
     */
    public FolderPaneStore(Path folder, LongSupplier spareBytes) throws IOException {
        this.folder = folder;
        this.spareBytes = spareBytes;
        FileOperations.makeFolder(folder);
        try (var drafts = Files.newDirectoryStream(folder, "*" + DRAFT_SUFFIX)) {
            for (Path draft : drafts) {
                Files.delete(draft);
            }
        }
    }

    @Override
    public SortedMap<String, Long> list() throws IOException {
        FileOperations.makeFolder(folder);
        var sizes = new TreeMap<String, Long>();
        try (var files =
                Files.newDirectoryStream(folder, file -> !file.toString().endsWith(DRAFT_SUFFIX))) {
            for (Path file : files) {
                try {
                    sizes.put(file.getFileName().toString(), Files.size(file));
                } catch (NoSuchFileException _) {
                    // Another thread has just deleted it.
                }
            }
        }
        return sizes;
    }

    // Streams, not channels: a channel copies through a direct buffer of the same size, and keeps one for each thread.
    @Override
    public Draft create(String name) throws IOException {
        Path draft = folder.resolve(name + DRAFT_SUFFIX);
        var out = new FileOutputStream(draft.toFile());
        return new Draft() {
            @Override
            public void append(byte[] bytes) throws IOException {
                if (bytes.length > spareBytes.getAsLong()) {
                    throw new IOException("what is left of the disk of " + folder + " is kept for the log");
                }
                out.write(bytes);
            }

            @Override
            public byte[] read(long offset, int length) throws IOException {
                return FolderPaneStore.this.read(name + DRAFT_SUFFIX, offset, length);
            }

            @Override
            public void publish(boolean durable) throws IOException {
                SpillChecks.beforeOutput();
                if (durable) {
                    out.getFD().sync();
                }
                Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                if (durable) {
                    FileOperations.sync(folder);
                }
            }

            @Override
            public void close() throws IOException {
                out.close();
                Files.deleteIfExists(draft);
            }
        };
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
        try (var file = new RandomAccessFile(folder.resolve(name).toFile(), "r")) {
            byte[] bytes = new byte[length];
            file.seek(offset);
            file.readFully(bytes);
            return bytes;
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(folder.resolve(name));
    }
}
