package skycube.lab.light;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;

/**
 * When a light site sent the first frame of a cut, and when it heard that a hub had that on its disk. A site's file is a
 * {@link CompressedLineFile} of JSON.
 *
 * @param position the cut covers the site's log through this
 * @param behindMillis how much later than its original a twin sent it
 * @param waitedMillis how long the hub says that it had the frame before it acknowledged it
 */
public record FrameTimes(
        long position,
        long sealedBefore,
        long sentMillis,
        long behindMillis,
        long acknowledgedMillis,
        long waitedMillis) {
    private static final String SUFFIX = ".frames.zst";

    /** Those of every file anywhere under the folder, by site, in the order of their positions. */
    public static SortedMap<String, List<FrameTimes>> readAll(Path folder) throws IOException {
        var sites = new TreeMap<String, List<FrameTimes>>();
        for (Path file : Folders.find(folder, SUFFIX)) {
            var times = new ArrayList<FrameTimes>();
            CompressedLineFile.read(file, line -> times.add(NodeHttpClient.JSON.readValue(line, FrameTimes.class)));
            sites.put(file.getFileName().toString().replace(SUFFIX, ""), times);
        }
        return sites;
    }

    static void write(List<FrameTimes> times, String site, Path folder) throws IOException {
        try (var file = new CompressedLineFile(folder.resolve(site + SUFFIX))) {
            for (FrameTimes one : times) {
                file.add(NodeHttpClient.JSON.writeValueAsString(one));
            }
        }
    }
}
