package skycube.shipper.progress;

import java.nio.file.Path;
import java.util.Objects;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The file in which a text was last read, as it was then.
 *
 * @param log the argument through which the file was found
 * @param liveAtMillis when the file was seen to be the log, so that no successor existed yet; 0 if it was rotated
 * @param hasMore whether reading stopped before the end of the file
 */
public record LastReadFile(Path log, Path path, long modifiedMillis, long liveAtMillis, boolean hasMore) {
    void write(ByteWriter out) {
        out.text(log.toString())
                .text(path.toString())
                .fixed(modifiedMillis)
                .fixed(liveAtMillis)
                .flag(hasMore);
    }

    static LastReadFile read(ByteReader in, long version) {
        return new LastReadFile(
                Path.of(in.text()), Path.of(in.text()), in.fixed(), version > 3 ? in.fixed() : 0, in.flag());
    }

    /** Whether the file had the log's own name then, so that its server may have added to it since. */
    public boolean wasLog() {
        return Objects.equals(path.getFileName(), log.getFileName());
    }
}
