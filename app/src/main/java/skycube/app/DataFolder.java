package skycube.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.function.Predicate.not;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.FileOperations;
import skycube.wire.FormatVersions;

/**
 * A node's folder, locked against a second process, closed to other users and labelled with its owner.
 *
 * <p>The {@link OwnerLabel} is kept twice: as the content of the file {@code identity}, and as the name of an empty file.
 * Either restores the other, because a damaged disk must not need an operator. If one folder is copied over another,
 * both names remain, which reveals the mix.
 */
public final class DataFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    private static final String LABEL_FILE = "identity";
    private static final int MAX_LABEL_BYTES = 512;
    /** The garbage collector would close an unreachable channel, and its lock with it. */
    private static final Set<FileChannel> HELD = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel file;

    private final FolderOwner owner;
    private OwnerLabel label;

    private DataFolder(Path path, FileChannel file, FolderOwner owner, OwnerLabel label) {
        this.owner = owner;
        this.label = label;
        this.path = path;
        this.file = file;
        HELD.add(file);
    }

    public static DataFolder lock(Path path, String owner) {
        return lock(path, owner, "Give it a folder of its own");
    }

    /**
     * @param advice what the operator should do if the folder is not this owner's
     * @throws CommandFailure if it is not; the folder is then unchanged
     */
    public static DataFolder lock(Path path, String owner, String advice) {
        return lock(path, new FolderOwner(owner, List.of()), advice);
    }

    /** A folder that has one of the owner's former names is labelled with the present one. */
    static DataFolder lock(Path path, FolderOwner owner, String advice) {
        return lock(path, owner, advice, FormatVersions.WRITTEN);
    }

    /** A new folder, or one of an older format, is labelled with the oldest that is written. Any other keeps its format. */
    static DataFolder lock(Path path, FolderOwner owner, String advice, FormatVersions written) {
        var label = new OwnerLabel(written.oldest(), owner.name());
        var readable = new FormatVersions(FormatVersions.FOLDER.oldest(), written.newest());
        try {
            Path folder = Files.createDirectories(path.toAbsolutePath());
            if (Files.notExists(folder.resolve(LABEL_FILE))) {
                requireOwn(folder, labelsInNames(folder).toList(), owner, readable, advice);
            }
            var data = new DataFolder(
                    folder, FileChannel.open(folder.resolve(LABEL_FILE), CREATE, READ, WRITE), owner, label);
            try {
                data.claim(readable, advice);
            } catch (CommandFailure | IOException e) {
                data.close();
                throw e;
            }
            closeToOthers(folder);
            return data;
        } catch (IOException e) {
            throw CommandFailure.ofFile("cannot use the data folder " + path, e);
        }
    }

    /** Whose that folder is, by the label that is a file's name. Closing the other label would release the folder's lock. */
    public static Optional<String> ownerOf(Path folder) throws IOException {
        return labelsInNames(folder).map(OwnerLabel::owner).findFirst();
    }

    private static Stream<OwnerLabel> labelsInNames(Path folder) throws IOException {
        return FileOperations.list(folder).stream()
                .flatMap(entry -> OwnerLabel.fromFileName(entry.toFile().getName()).stream());
    }

    public FolderOwner owner() {
        return owner;
    }

    public Path path() {
        return path;
    }

    /** From then on, a release that cannot read that format refuses the folder. If the disk is full, a later call does it. */
    public synchronized void raiseFormat(int format) {
        try {
            if (format > label.version()) {
                writeLabel(new OwnerLabel(format, label.owner()));
                LOG.info("The fleet has confirmed format {}, so this node can no longer be rolled back", format);
            }
        } catch (IOException e) {
            LOG.debug("Cannot label {} with format {} yet: {}", path, format, e.toString());
        }
    }

    @Override
    public void close() throws IOException {
        HELD.remove(file);
        file.close();
    }

    private void claim(FormatVersions readable, String advice) throws IOException {
        if (!tryLock()) {
            throw new CommandFailure("another process is using the data folder " + path + "; stop it first");
        }
        var bytes = ByteBuffer.allocate(MAX_LABEL_BYTES);
        file.read(bytes, 0);
        Optional<OwnerLabel> written = OwnerLabel.fromLine(new String(bytes.array(), 0, bytes.position(), UTF_8));
        List<OwnerLabel> named = labelsInNames(path).toList();
        List<OwnerLabel> found = Stream.concat(written.stream(), named.stream()).toList();
        requireOwn(path, found, owner, readable, advice);
        label = new OwnerLabel(
                found.stream().map(OwnerLabel::version).reduce(label.version(), Math::max), label.owner());
        if (!written.equals(Optional.of(label)) || !named.equals(List.of(label))) {
            writeLabel(label);
        }
    }

    private void writeLabel(OwnerLabel next) throws IOException {
        Path named = path.resolve(next.fileName());
        if (Files.notExists(named)) {
            Files.createFile(named);
        }
        FileOperations.sync(path);
        FileOperations.sync(Objects.requireNonNullElse(path.getParent(), path));
        byte[] line = next.line().getBytes(UTF_8);
        file.truncate(line.length).write(ByteBuffer.wrap(line), 0);
        file.force(true);
        for (OwnerLabel earlier : labelsInNames(path).filter(not(next::equals)).toList()) {
            Files.delete(path.resolve(earlier.fileName()));
        }
        label = next;
    }

    /** The folder holds records and answers. Closing it also hides files that were written or restored with wide modes. */
    private static void closeToOthers(Path folder) {
        try {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
        } catch (IOException e) {
            LOG.warn(
                    "Other users may be able to read {}. Make this user its owner, or run chmod 700 on it: {}",
                    folder,
                    e.toString());
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static void requireOwn(
            Path folder, List<OwnerLabel> found, FolderOwner owner, FormatVersions readable, String advice)
            throws IOException {
        for (OwnerLabel label : found) {
            if (!readable.contains(label.version())) {
                throw new CommandFailure(
                        "%s was written by %s version of Skycube, in format %d; this one reads formats %s. Nothing in it was changed. Run that version"
                                .formatted(
                                        folder,
                                        label.version() < readable.oldest() ? "an older" : "a newer",
                                        label.version(),
                                        readable));
            }
        }
        List<String> owners =
                found.stream().map(OwnerLabel::owner).distinct().sorted().toList();
        if (owners.isEmpty() ? holdsData(folder) : !owners.stream().allMatch(owner::hasHadName)) {
            throw new CommandFailure(
                    "%s %s. Nothing in it was changed. %s".formatted(folder, describe(owners, owner.name()), advice));
        }
    }

    private static String describe(List<String> owners, String own) {
        return switch (owners.size()) {
            case 0 -> "holds data, but no label that says whose it is";
            case 1 -> "belongs to %s, not to %s".formatted(owners.getFirst(), own);
            default ->
                "mixes the folders of %s, as if one was copied over another".formatted(String.join(" and ", owners));
        };
    }

    /** All data lies in subfolders. File systems keep {@code lost+found} and hidden folders of their own. */
    private static boolean holdsData(Path folder) throws IOException {
        for (Path entry : FileOperations.list(folder)) {
            String name = entry.toFile().getName();
            if (Files.isDirectory(entry)
                    && !name.startsWith(".")
                    && !FileOperations.filesUnder(entry).isEmpty()) {
                return true;
            }
        }
        return false;
    }
}
