package skycube.site.views;

import java.io.IOException;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;

/** A disk on which files can be written and deleted, but not opened again, as when a process has run out of descriptors. */
record UnreadableDisk(PaneStore files, BooleanSupplier isFailing) implements PaneStore {
    UnreadableDisk(PaneStore files) {
        this(files, () -> true);
    }

    @Override
    public SortedMap<String, Long> list() throws IOException {
        return files.list();
    }

    @Override
    public Draft create(String name) throws IOException {
        return files.create(name);
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
        if (isFailing.getAsBoolean()) {
            throw new IOException("Too many open files");
        }
        return files.read(name, offset, length);
    }

    @Override
    public void delete(String name) throws IOException {
        files.delete(name);
    }
}
