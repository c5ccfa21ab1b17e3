package skycube.site.views;

import java.io.IOException;
import java.util.SortedMap;

/** Where panes lie: named files that are written once. Any of them may be lost or damaged. Safe for any thread. */
public interface PaneStore {
    /** A file in the making, which nobody sees until it is published. Closing it before that discards it. */
    interface Draft extends AutoCloseable {
        void append(byte[] bytes) throws IOException;

        /** Reads back what has been appended. */
        byte[] read(long offset, int length) throws IOException;

        /** @param durable whether the file must outlast a loss of power */
        void publish(boolean durable) throws IOException;

        @Override
        void close() throws IOException;
    }

    /** The size of each file, by its name. */
    SortedMap<String, Long> list() throws IOException;

    Draft create(String name) throws IOException;

    byte[] read(String name, long offset, int length) throws IOException;

    /** Does nothing if there is no such file. */
    void delete(String name) throws IOException;
}
