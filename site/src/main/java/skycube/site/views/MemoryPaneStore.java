package skycube.site.views;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Panes on the heap, for simulations and tests. */
public final class MemoryPaneStore implements PaneStore {
    private final SortedMap<String, byte[]> files = new TreeMap<>();

    @Override
    public synchronized SortedMap<String, Long> list() {
        var sizes = new TreeMap<String, Long>();
        files.forEach((name, bytes) -> sizes.put(name, (long) bytes.length));
        return sizes;
    }

    @Override
    public Draft create(String name) {
        var written = new ByteArrayOutputStream();
        return new Draft() {
            @Override
            public void append(byte[] bytes) {
                written.writeBytes(bytes);
            }

            @Override
            public byte[] read(long offset, int length) throws IOException {
                return part(name, written.toByteArray(), offset, length);
            }

            @Override
            public void publish(boolean durable) {
                put(name, written.toByteArray());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public synchronized byte[] read(String name, long offset, int length) throws IOException {
        return part(name, files.get(name), offset, length);
    }

    private static byte[] part(String name, byte @Nullable [] bytes, long offset, int length) throws IOException {
        if (bytes == null || offset + length > bytes.length) {
            throw new EOFException(name + " does not reach byte " + (offset + length));
        }
        return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    @Override
    public synchronized void delete(String name) {
        files.remove(name);
    }

    /** Adds or overwrites a file, which is how a simulation damages one. */
    public synchronized void put(String name, byte[] bytes) {
        files.put(name, bytes);
    }
}
