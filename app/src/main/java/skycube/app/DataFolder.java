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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Disk;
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
    private static final int VERSION = FormatVersions.FOLDER.newest();

    /** Such a folder is still read. It gets the present label before anything else is written. */
    private static final int OLDEST_VERSION = FormatVersions.FOLDER.oldest();

    private static final String LABEL_FILE = "identity";
    private static final int MAX_LABEL_BYTES = 512;
    /** The garbage collector would close an unreachable channel, and its lock with it. */
    private static final Set<FileChannel> HELD = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel file;

    private DataFolder(Path path, FileChannel file) {
        this.path = path;
        this.file = file;
        HELD.add(file);
    }

    public static DataFolder lock(Path path, String owner) {
        return lock(path, owner, "Give it a folder of its own");
    }

    /**
     * @param advice what the operator should do if the folder is not this owner's
     * @throws Failure if it is not; the folder is then unchanged
     */
    public static DataFolder lock(Path path, String owner, String advice) {
        var label = new OwnerLabel(VERSION, owner);
        try {
            Path folder = Files.createDirectories(path.toAbsolutePath());
            if (Files.notExists(folder.resolve(LABEL_FILE))) {
                requireOwn(folder, Optional.empty(), label, advice);
            }
            var data = new DataFolder(folder, FileChannel.open(folder.resolve(LABEL_FILE), CREATE, READ, WRITE));
            try {
                data.claim(label, advice);
            } catch (Failure | IOException e) {
                data.close();
                throw e;
            }
            closeToOthers(folder);
            return data;
        } catch (IOException e) {
            // A full disk is no mistake in the setup, so a supervisor should try again.
            int exitCode = path.toFile().getTotalSpace() > 0 && path.toFile().getUsableSpace() == 0
                    ? Failure.BROKEN
                    : Failure.MISCONFIGURED;
            throw new Failure(exitCode, "cannot use the data folder " + path + ": " + e);
        }
    }

    /** Whose that folder is, by the label that is a file's name. Closing the other label would release the folder's lock. */
    public static Optional<String> ownerOf(Path folder) throws IOException {
        return labelsInNames(folder).map(OwnerLabel::owner).findFirst();
    }

    private static Stream<OwnerLabel> labelsInNames(Path folder) throws IOException {
        return Disk.list(folder).stream()
                .flatMap(entry -> OwnerLabel.fromFileName(entry.toFile().getName()).stream());
    }

    public Path path() {
        return path;
    }

    @Override
    public void close() throws IOException {
        HELD.remove(file);
        file.close();
    }

    private void claim(OwnerLabel label, String advice) throws IOException {
        if (!tryLock()) {
            throw new Failure("another process is using the data folder " + path + "; stop it first");
        }
        var bytes = ByteBuffer.allocate(MAX_LABEL_BYTES);
        file.read(bytes, 0);
        Optional<OwnerLabel> written = OwnerLabel.fromLine(new String(bytes.array(), 0, bytes.position(), UTF_8));
        requireOwn(path, written, label, advice);
        Path named = path.resolve(label.fileName());
        if (!written.equals(Optional.of(label)) || Files.notExists(named)) {
            if (Files.notExists(named)) {
                Files.createFile(named);
            }
            Disk.sync(path);
            Disk.sync(Objects.requireNonNullElse(path.getParent(), path));
            byte[] line = label.line().getBytes(UTF_8);
            file.truncate(line.length).write(ByteBuffer.wrap(line), 0);
            file.force(true);
        }
        for (OwnerLabel earlier : labelsInNames(path).filter(not(label::equals)).toList()) {
            Files.delete(path.resolve(earlier.fileName()));
        }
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

    private static void requireOwn(Path folder, Optional<OwnerLabel> written, OwnerLabel own, String advice)
            throws IOException {
        Set<OwnerLabel> found = Stream.concat(written.stream(), labelsInNames(folder))
                .map(DataFolder::upgraded)
                .collect(Collectors.toSet());
        if (found.isEmpty() ? holdsData(folder) : !found.equals(Set.of(own))) {
            throw new Failure("%s %s. Nothing in it was changed. %s".formatted(folder, describe(found, own), advice));
        }
    }

    private static OwnerLabel upgraded(OwnerLabel label) {
        return OLDEST_VERSION <= label.version() && label.version() < VERSION
                ? new OwnerLabel(VERSION, label.owner())
                : label;
    }

    private static String describe(Set<OwnerLabel> found, OwnerLabel own) {
        if (found.isEmpty()) {
            return "holds data, but no label that says whose it is";
        }
        for (OwnerLabel label : found) {
            if (label.version() != VERSION) {
                return "was written by %s version of Skycube, in format %d; this one reads formats %d to %d"
                        .formatted(
                                label.version() < VERSION ? "an older" : "a newer",
                                label.version(),
                                OLDEST_VERSION,
                                VERSION);
            }
        }
        var owners = new TreeSet<>(found.stream().map(OwnerLabel::owner).toList());
        return owners.size() == 1
                ? "belongs to %s, not to %s".formatted(owners.first(), own.owner())
                : "mixes the folders of %s, as if one was copied over another".formatted(String.join(" and ", owners));
    }

    /** All data lies in subfolders. File systems keep {@code lost+found} and hidden folders of their own. */
    private static boolean holdsData(Path folder) throws IOException {
        for (Path entry : Disk.list(folder)) {
            String name = entry.toFile().getName();
            if (Files.isDirectory(entry) && !name.startsWith(".") && !name.equals("lost+found")) {
                try (Stream<Path> files = Files.walk(entry.toRealPath())) {
                    if (files.anyMatch(Files::isRegularFile)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
