package skycube.shipper.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Bounds each store of lines in the state, since the disk is also the server's. */
final class StateDiskQuota {
    private StateDiskQuota() {}

    /** A store also leaves as much room on its disk as it takes. */
    static boolean isUsedUp(long bytes, long maxBytes, Path folder) throws IOException {
        return bytes >= Math.min(maxBytes, Files.getFileStore(folder).getUsableSpace());
    }
}
