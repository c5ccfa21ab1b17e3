package skycube.shipper.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * A file as a listing of its folder found it.
 *
 * @param log the argument through which it was found
 * @param listedMillis the time of day just before the listing, by the clock that stamps files, or a little earlier
 */
public record ListedFile(
        Path path, Id id, long createdMicros, FileTime modified, Path log, Role role, long listedMillis) {
    /** The clock by which files are stamped lags the time of day by up to a tick. */
    public static final long TICK_MILLIS = 10;

    /** A file that is found in several ways has the first of its roles. */
    public enum Role {
        /** An argument names it. */
        LIVE,
        /** An argument names it, and it is also a rotated file of another, as {@code access.log*} brings about. */
        NAMED_ROTATED,
        /** No argument names it. */
        ROTATED
    }

    /** Tells apart the files that exist at one moment. It says nothing about what they hold. */
    public record Id(long device, long inode) {
        static Id of(Path path) throws IOException {
            return of(Files.readAttributes(path, "unix:dev,ino"));
        }

        private static Id of(Map<String, Object> attributes) {
            return new Id((Long) requireNonNull(attributes.get("dev")), (Long) requireNonNull(attributes.get("ino")));
        }
    }

    /** The same for a file and for what a compressor makes of it. */
    public Path uncompressedPath() {
        return Path.of(RotatedNames.withoutCompression(path.toString()));
    }

    /** Empty if the path leads to no regular file, which in the midst of a rotation is usual. */
    public static Optional<ListedFile> at(Path path, Path log, Role role) throws IOException {
        long nowMillis = System.currentTimeMillis() - TICK_MILLIS;
        try {
            Map<String, Object> attributes =
                    Files.readAttributes(path, "unix:dev,ino,isRegularFile,creationTime,lastModifiedTime");
            long createdMicros = ((FileTime) requireNonNull(attributes.get("creationTime"))).to(TimeUnit.MICROSECONDS);
            var modified = (FileTime) requireNonNull(attributes.get("lastModifiedTime"));
            return Boolean.TRUE.equals(attributes.get("isRegularFile"))
                    ? Optional.of(
                            new ListedFile(path, Id.of(attributes), createdMicros, modified, log, role, nowMillis))
                    : Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}
