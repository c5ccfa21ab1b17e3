package skycube.app;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import skycube.hub.model.HeapShare;

/** The heap and the open files that this process may have. The limits of its ports are shares of these. */
public record ProcessLimits(long heapBytes, long openFiles) {
    public static ProcessLimits current() {
        return new ProcessLimits(
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount()
                        : Integer.MAX_VALUE);
    }

    /** How many connections of that size fit both into that share of the heap, and into one part in so many of the files. */
    public int connections(long bytesEach, HeapShare share, int fileParts) {
        return (int) Math.min(share.of(heapBytes) / bytesEach, openFiles / fileParts);
    }
}
