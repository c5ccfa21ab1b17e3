package skycube.site;

import java.io.IOException;
import skycube.cube.Span;

/** A node's totals that outlive the records, as the other nodes of its site copy them. Safe for any thread. */
public interface RollUpCopySource {
    enum Family {
        /** The long-term roll-up. */
        STANDING,
        /** The standing queries' totals that are kept for a hub which is behind. */
        RETAINED
    }

    /**
     * Returns up to {@link PaneCopySource#CHUNK_BYTES} of the file for a minute or an hour. The chunk is short at the file's
     * end, and empty if the node has no such file.
     *
     * @throws IOException if it is not known whether the node has the file
     */
    byte[] readRollUp(Family family, Span span, long offset) throws IOException;
}
