package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;

/**
 * A site or a hub at one second, seen from outside its processes. Counts run from the start of those. A meter's file is
 * a {@link CompressedLineFile} of JSON.
 *
 * @param capacity of its link, in bytes a second
 * @param residentMegabytes of its largest process
 */
public record MeterReading(
        long millis,
        long capacity,
        long bytesUp,
        long bytesDown,
        long cpuMillis,
        long residentMegabytes,
        long records,
        long rawBytes) {
    public static final String SUFFIX = ".meter.zst";

    public long linkBytes() {
        return bytesUp + bytesDown;
    }

    /** The readings of every meter anywhere under the folder, by member, then by time. */
    static SortedMap<String, NavigableMap<Long, MeterReading>> readAll(Path folder) throws IOException {
        var members = new TreeMap<String, NavigableMap<Long, MeterReading>>();
        for (Path file : Folders.find(folder, SUFFIX)) {
            var readings = new TreeMap<Long, MeterReading>();
            CompressedLineFile.read(file, line -> {
                MeterReading reading = NodeHttpClient.JSON.readValue(line, MeterReading.class);
                readings.put(reading.millis(), reading);
            });
            members.put(file.getFileName().toString().replace(SUFFIX, ""), readings);
        }
        return members;
    }
}
