package skycube.hub.links;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.Store;

/**
 * For each site, when it may have reported to the other hub unknown to this one. The other may have made finals from those
 * reports. They are safe once this hub has copied all that the other has, and lost if that one loses its disk first.
 *
 * <pre>
 * 'M' site     from to lostUpTo
 * </pre>
 */
public final class MissedReports {
    private static final char TABLE = 'M';
    private static final long NEVER = Long.MIN_VALUE;

    /**
     * @param from with {@code to}, the span of the absences whose finals have yet to be copied
     * @param lostUpTo what was lost of earlier ones
     */
    private record Note(long from, long to, long lostUpTo) {
        static Note settled(long lostUpTo) {
            return new Note(Long.MAX_VALUE, NEVER, lostUpTo);
        }

        long lostUpToAfter(long diskLostAt) {
            return diskLostAt < from ? lostUpTo : Math.max(lostUpTo, Math.min(to, diskLostAt));
        }
    }

    private final Store store;
    private final DiskLosses diskLosses;
    private final Map<String, Note> notes = new TreeMap<>();
    private boolean needsCopying;

    MissedReports(Store store, DiskLosses diskLosses) {
        this.store = store;
        this.diskLosses = diskLosses;
        store.scan(new byte[] {TABLE}, (key, value) -> {
            var name = new ByteReader(key);
            var in = new ByteReader(value);
            var _ = name.oneByte();
            notes.put(name.text(), new Note(in.signed(), in.signed(), in.signed()));
        });
        needsCopying = notes.values().stream().anyMatch(note -> note.to != NEVER);
    }

    /** True once after each absence. The caller then copies the other hub's finals, and calls {@link #onFinalsCopied}. */
    public boolean takeNeedOfCopying() {
        boolean wasNeeded = needsCopying;
        needsCopying = false;
        return wasNeeded;
    }

    public void onFinalsCopied() {
        if (!needsCopying) {
            List.copyOf(notes.keySet()).forEach(site -> put(site, Note.settled(lostUpTo(site))));
        }
    }

    /** The other hub may have lost finals with that site, unknown to this one, of windows that end by the time returned. */
    long lostUpTo(String site) {
        return noteOf(site).lostUpToAfter(diskLosses.atOtherHub());
    }

    void add(Collection<String> sites, long from, long to) {
        for (String site : sites) {
            Note old = noteOf(site);
            put(site, new Note(Math.min(old.from, from), Math.max(old.to, to), old.lostUpTo));
            needsCopying = true;
        }
    }

    private Note noteOf(String site) {
        return notes.getOrDefault(site, Note.settled(NEVER));
    }

    private void put(String site, Note note) {
        byte[] key = new ByteWriter().oneByte(TABLE).text(site).toArray();
        if (note.equals(Note.settled(NEVER))) {
            notes.remove(site);
            store.write(List.of(new Store.Delete(key)));
        } else {
            notes.put(site, note);
            store.write(List.of(new Store.Put(
                    key,
                    new ByteWriter()
                            .signed(note.from)
                            .signed(note.to)
                            .signed(note.lostUpTo)
                            .toArray())));
        }
    }
}
