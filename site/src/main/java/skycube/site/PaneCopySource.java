package skycube.site;

import java.io.IOException;

/** A node's files of totals, as the other nodes of its site copy them. Safe for any thread. */
public interface PaneCopySource {
    int CHUNK_BYTES = 1 << 20;

    /**
     * A chunk of one of a slice's files, which are numbered from 0. It is short at the file's end, and empty if there is
     * no such file.
     */
    byte[] readPane(long slice, int file, long offset) throws IOException;
}
