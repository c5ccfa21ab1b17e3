package skycube.site.views;

import java.util.LinkedHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.site.views.PaneFormat.Directory;

/** The directories of the panes that were read last, by file name. Safe for any thread. */
final class DirectoryCache {
    private final LinkedHashMap<String, Directory> byUse = new LinkedHashMap<>(16, 0.75f, true);
    private final long maxBytes;
    private long bytes;

    DirectoryCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Reads without holding the lock, so two threads may read the same directory. */
    Directory get(String name, Supplier<Directory> read) {
        Directory known = find(name);
        return known != null ? known : put(name, read.get());
    }

    private synchronized @Nullable Directory find(String name) {
        return byUse.get(name);
    }

    private synchronized Directory put(String name, Directory directory) {
        if (byUse.putIfAbsent(name, directory) == null) {
            bytes += directory.memoryBytes();
        }
        while (bytes > maxBytes) {
            bytes -= byUse.pollFirstEntry().getValue().memoryBytes();
        }
        return directory;
    }
}
