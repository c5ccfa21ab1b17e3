package skycube.app.hub;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.FileOperations;

/**
 * The stores that a hub has set aside, as {@code store.damaged.N} in its data folder. The newest is always kept. Older ones
 * are deleted, oldest first, while there are more than three or all together take more room than the disk has free.
 */
record DamagedStores(Path data) {
    private static final int MAX_KEPT = 3;
    private static final String PREFIX = "store.damaged.";
    private static final Pattern NAME = Pattern.compile(Pattern.quote(PREFIX) + "(\\d{1,18})");
    private static final Logger LOG = LoggerFactory.getLogger(DamagedStores.class);

    /** Moves the store among them, and returns where. */
    Path add(Path store, long freeBytes) throws IOException {
        TreeMap<Long, Path> kept = byNumber();
        long number = kept.isEmpty() ? 1 : kept.lastKey() + 1;
        Path newest = Files.move(store, data.resolve(PREFIX + number));
        FileOperations.sync(data);
        kept.put(number, newest);
        long heldBytes = 0;
        for (Path folder : kept.values()) {
            heldBytes += bytesIn(folder);
        }
        long freedBytes = 0;
        while (kept.size() > MAX_KEPT || (kept.size() > 1 && heldBytes - freedBytes > freeBytes + freedBytes)) {
            freedBytes += delete(kept.pollFirstEntry().getValue());
        }
        return newest;
    }

    private TreeMap<Long, Path> byNumber() throws IOException {
        var found = new TreeMap<Long, Path>();
        for (Path entry : FileOperations.list(data)) {
            Matcher name = NAME.matcher(entry.toFile().getName());
            if (name.matches()) {
                found.put(Long.parseLong(name.group(1)), entry);
            }
        }
        return found;
    }

    /** Returns the bytes freed. */
    private static long delete(Path folder) throws IOException {
        long bytes = bytesIn(folder);
        LOG.warn(
                "Deleting {} ({} bytes): a hub keeps at most {} damaged stores, in no more room than its disk has free",
                folder,
                bytes,
                MAX_KEPT);
        for (Path file : deepestFirst(folder)) {
            Files.delete(file);
        }
        return bytes;
    }

    private static long bytesIn(Path folder) throws IOException {
        return deepestFirst(folder).stream()
                .filter(Files::isRegularFile)
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static List<Path> deepestFirst(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.sorted(Comparator.reverseOrder()).toList();
        }
    }
}
