package skycube.app.ship;

import java.nio.file.Path;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The file in which a text was last read, as it was then.
 *
 * @param log the argument through which the file was found
 * @param hasMore whether reading stopped before the end of the file
 */
record LastRead(Path log, Path path, long modifiedMillis, boolean hasMore) {
    void write(ByteWriter out) {
        out.text(log.toString()).text(path.toString()).fixed(modifiedMillis).flag(hasMore);
    }

    static LastRead read(ByteReader in) {
        return new LastRead(Path.of(in.text()), Path.of(in.text()), in.fixed(), in.flag());
    }
}
