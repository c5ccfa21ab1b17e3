package skycube.site.views;

import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;

/** A store that takes no file. */
final class FullDisk implements PaneStore {
    @Override
    public SortedMap<String, Long> list() {
        return new TreeMap<>();
    }

    @Override
    public Draft create(String name) throws IOException {
        throw new IOException("No space left on device");
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
        throw new IOException("No such file");
    }

    @Override
    public void delete(String name) {}
}
