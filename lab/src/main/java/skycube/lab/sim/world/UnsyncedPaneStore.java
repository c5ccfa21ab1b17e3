package skycube.lab.sim.world;

import java.io.IOException;
import java.util.SortedMap;
import skycube.site.views.PaneStore;

/** Leaves out the syncs, of which a site's roll-up makes a million in a year. */
record UnsyncedPaneStore(PaneStore files) implements PaneStore {
    @Override
    public SortedMap<String, Long> list() throws IOException {
        return files.list();
    }

    @Override
    public Draft create(String name) throws IOException {
        return new UnsyncedDraft(files.create(name));
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
        return files.read(name, offset, length);
    }

    @Override
    public void delete(String name) throws IOException {
        files.delete(name);
    }

    private record UnsyncedDraft(Draft draft) implements Draft {
        @Override
        public void append(byte[] bytes) throws IOException {
            draft.append(bytes);
        }

        @Override
        public byte[] read(long offset, int length) throws IOException {
            return draft.read(offset, length);
        }

        @Override
        public void publish(boolean durable) throws IOException {
            draft.publish(false);
        }

        @Override
        public void close() throws IOException {
            draft.close();
        }
    }
}
