package skycube.shipper.follow;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.shipper.files.RotatedFileLocation;

/**
 * Where the files of the logs are, as far as the arguments do not tell.
 *
 * @param logs the logs that are followed, each with the files to which it has been a symbolic link
 * @param places where rotated files have been found, other than beside their logs under the usual names
 * @param emptyLogs the logs of whose present file no record has been read
 */
public record LogLocations(
        SortedMap<Path, SortedSet<Path>> logs,
        List<RotatedFileLocation> places,
        SortedMap<Path, EmptyLogTracker.Seen> emptyLogs) {
    public LogLocations() {
        this(new TreeMap<>(), new ArrayList<>(), new TreeMap<>());
    }

    public void write(ByteWriter out) {
        out.list(
                logs.entrySet(),
                log -> out.text(log.getKey().toString()).list(log.getValue(), target -> out.text(target.toString())));
        out.list(places, place -> place.write(out));
        out.list(
                emptyLogs.entrySet(),
                log -> log.getValue().write(out.text(log.getKey().toString())));
    }

    public byte[] toBytes() {
        var out = new ByteWriter();
        write(out);
        return out.toArray();
    }

    public static LogLocations read(ByteReader in, long version) {
        var locations = new LogLocations();
        for (int logs = in.count(); logs > 0; logs--) {
            locations.logs.put(Path.of(in.text()), new TreeSet<>(in.list(() -> Path.of(in.text()))));
        }
        locations.places.addAll(in.list(() -> RotatedFileLocation.read(in, version)));
        for (int logs = version > 3 ? in.count() : 0; logs > 0; logs--) {
            locations.emptyLogs.put(Path.of(in.text()), EmptyLogTracker.Seen.read(in));
        }
        return locations;
    }
}
