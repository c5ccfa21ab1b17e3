package skycube.site;

import java.io.IOException;
import skycube.cube.Span;

/** A node's long-term roll-up, as the other nodes of its site copy it. Safe for any thread. */
public interface RollUpSource {
    /**
     * Returns up to {@link PaneSource#CHUNK_BYTES} of the file for a minute or an hour. The chunk is short at the file's
     * end, and empty if the node has no such file.
     *
     * @throws IOException if it is not known whether the node has the file
     */
    byte[] readRollUp(Span span, long offset) throws IOException;
}
