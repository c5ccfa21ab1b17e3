package skycube.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.cube.Disk;

/**
 * A node's folder, locked against a second process and labelled with its owner.
 *
 * <p>The file {@code identity} holds one line: {@code skycube 1 OWNER CRC32C}. A line that fails its checksum is
 * written anew, because a damaged disk must not need an operator; what lies beside it has checksums of its own.
 */
public final class DataFolder implements AutoCloseable {
    private static final Pattern LABEL = Pattern.compile("skycube 1 (.+) [0-9a-f]{8}\n");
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
        try {
            Path folder = Files.createDirectories(path.toAbsolutePath());
            var data = new DataFolder(folder, FileChannel.open(folder.resolve("identity"), CREATE, READ, WRITE));
            try {
                data.claim(owner);
            } catch (Failure | IOException e) {
                data.close();
                throw e;
            }
            return data;
        } catch (IOException e) {
            throw new Failure("cannot use the data folder " + path + ": " + e);
        }
    }

    public Path path() {
        return path;
    }

    @Override
    public void close() throws IOException {
        HELD.remove(file);
        file.close();
    }

    private void claim(String owner) throws IOException {
        if (!tryLock()) {
            throw new Failure("another process is using the data folder " + path + "; stop it first");
        }
        var bytes = ByteBuffer.allocate(MAX_LABEL_BYTES);
        file.read(bytes, 0);
        Matcher found = LABEL.matcher(new String(bytes.array(), 0, bytes.position(), UTF_8));
        if (!found.matches() || !found.group().equals(label(found.group(1)))) {
            file.truncate(0).write(ByteBuffer.wrap(label(owner).getBytes(UTF_8)), 0);
            file.force(true);
            Disk.sync(path);
            Disk.sync(Objects.requireNonNullElse(path.getParent(), path));
        } else if (!found.group(1).equals(owner)) {
            throw new Failure("%s belongs to %s, not to %s; give each node a folder of its own"
                    .formatted(path, found.group(1), owner));
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static String label(String owner) {
        byte[] bytes = owner.getBytes(UTF_8);
        return "skycube 1 %s %08x\n".formatted(owner, Disk.checksum(bytes, 0, bytes.length));
    }
}
