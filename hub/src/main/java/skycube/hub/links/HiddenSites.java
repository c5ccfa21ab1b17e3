package skycube.hub.links;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.wire.Message.LostWhileHidden;
import skycube.wire.Message.LostWithSite;

/**
 * The sites that went out of reach together with the other hub. They may be lost, or run on with that hub behind a partition,
 * where it makes finals of the queries that need no other site. Those are safe once this hub has copied all that the other has,
 * and lost if that one surely loses its disk first. The hubs tell each other what was lost.
 *
 * <pre>
 * 'J' site     from to lostUpTo
 * </pre>
 */
final class HiddenSites {
    private static final char TABLE = 'J';
    private static final long NEVER = Long.MIN_VALUE;
    private static final long STILL_HIDDEN = Long.MAX_VALUE;

    /** A site that only turns to this hub when the other dies is back sooner. */
    private static final long BRIEF_MILLIS = 10_000;

    /**
     * @param from when the site was first found hidden since finals were last copied
     * @param lostUpTo what was lost of earlier such times, or of the other hub's
     */
    private record Note(long from, long to, long lostUpTo) {
        static Note settled(long lostUpTo) {
            return new Note(Long.MAX_VALUE, NEVER, lostUpTo);
        }

        boolean wasLongHiddenBy(long time) {
            return from != Long.MAX_VALUE && time >= from + BRIEF_MILLIS;
        }

        long lostUpToAfter(long diskLostAt) {
            long end = Math.min(to, diskLostAt);
            return wasLongHiddenBy(end) ? Math.max(lostUpTo, end) : lostUpTo;
        }
    }

    private final Store store;
    private final DiskLosses diskLosses;
    private final Announcement<LostWhileHidden> announcement;
    private final Map<String, Note> notes = new TreeMap<>();

    HiddenSites(Store store, DiskLosses diskLosses, Peer peer) {
        this.store = store;
        this.diskLosses = diskLosses;
        announcement = new Announcement<>(peer);
        store.scan(new byte[] {TABLE}, (key, value) -> {
            var name = new ByteReader(key);
            var _ = name.oneByte();
            var in = new ByteReader(value);
            notes.put(name.text(), new Note(in.signed(), in.signed(), in.signed()));
        });
    }

    /** That site may have reported to a hub that this one did not hear, and that has lost its disk, until the time returned. */
    long lostUpTo(String site) {
        return noteOf(site).lostUpToAfter(diskLosses.atOtherHub().surely());
    }

    void onHidden(String site, long time) {
        Note old = noteOf(site);
        put(site, new Note(Math.min(old.from, time), STILL_HIDDEN, old.lostUpTo));
    }

    boolean isHidden(String site) {
        return noteOf(site).to == STILL_HIDDEN;
    }

    /** Call it only for a site that is hidden. */
    void onBack(String site, long time) {
        Note old = noteOf(site);
        put(site, old.wasLongHiddenBy(time) ? new Note(old.from, time, old.lostUpTo) : Note.settled(old.lostUpTo));
    }

    void onFinalsCopied() {
        List.copyOf(notes.keySet()).forEach(site -> put(site, Note.settled(lostUpTo(site))));
    }

    void onPeersWord(LostWhileHidden word) {
        for (LostWithSite lost : word.sites()) {
            Note old = noteOf(lost.site());
            put(lost.site(), new Note(old.from, old.to, Math.max(old.lostUpTo, lost.upTo())));
        }
    }

    void tellPeer(Now now) {
        List<LostWithSite> lost = notes.keySet().stream()
                .map(site -> new LostWithSite(site, lostUpTo(site)))
                .filter(one -> one.upTo() != NEVER)
                .toList();
        announcement.keepTold(new LostWhileHidden(lost), now);
    }

    private Note noteOf(String site) {
        return notes.getOrDefault(site, Note.settled(NEVER));
    }

    private void put(String site, Note note) {
        if (note.equals(noteOf(site))) {
            return;
        }
        byte[] key = new ByteWriter().oneByte(TABLE).text(site).toArray();
        if (note.equals(Note.settled(NEVER))) {
            notes.remove(site);
            store.write(List.of(new Store.Delete(key)));
        } else {
            notes.put(site, note);
            var out = new ByteWriter().signed(note.from).signed(note.to).signed(note.lostUpTo);
            store.write(List.of(new Store.Put(key, out.toArray())));
        }
    }
}
