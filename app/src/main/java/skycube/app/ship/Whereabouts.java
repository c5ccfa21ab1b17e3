package skycube.app.ship;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Where the files of the logs are, as far as the arguments do not tell.
 *
 * @param logs the logs that are followed, each with the files to which it has been a symbolic link
 * @param places where rotated files have been found, other than beside their logs under the usual names
 */
record Whereabouts(SortedMap<Path, SortedSet<Path>> logs, List<RotationPlace> places) {
    Whereabouts() {
        this(new TreeMap<>(), new ArrayList<>());
    }

    void write(ByteWriter out) {
        out.list(
                logs.entrySet(),
                log -> out.text(log.getKey().toString()).list(log.getValue(), target -> out.text(target.toString())));
        out.list(places, place -> place.write(out));
    }

    byte[] toBytes() {
        var out = new ByteWriter();
        write(out);
        return out.toArray();
    }

    static Whereabouts read(ByteReader in) {
        var whereabouts = new Whereabouts();
        for (int logs = in.count(); logs > 0; logs--) {
            whereabouts.logs.put(Path.of(in.text()), new TreeSet<>(in.list(() -> Path.of(in.text()))));
        }
        whereabouts.places.addAll(in.list(() -> RotationPlace.read(in)));
        return whereabouts;
    }
}
