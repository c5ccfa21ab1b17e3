package skycube.hub.links;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.wire.Message.DiskLostAt;
import skycube.wire.Message.LostFinals;
import skycube.wire.Message.LostWithSite;

/**
 * For each site, when it may have reported to the other hub unknown to this one. The other may have made finals from those
 * reports. They are safe once this hub has copied all that the other has, and lost if that one loses its disk first. The hubs
 * tell each other what was lost, so that neither makes such a final again, and the note outlasts this hub's disk.
 *
 * <pre>
 * 'M' site     likely(from to) lostUpTo [unlikely(from to)]
 * 'a'          no value: there was a long absence, and the recovery of finals has yet to take it over
 * </pre>
 */
public final class MissedReports {
    private static final char TABLE = 'M';
    private static final byte[] LONG_ABSENCE_KEY = {'a'};
    private static final long NEVER = Long.MIN_VALUE;

    /** The span of the absences whose finals have yet to be copied. */
    private record Gap(long from, long to) {
        static final Gap NONE = new Gap(Long.MAX_VALUE, NEVER);

        Gap plus(Gap other) {
            return new Gap(Math.min(from, other.from), Math.max(to, other.to));
        }

        long lostUpToAfter(long diskLostAt) {
            return diskLostAt < from ? NEVER : Math.min(to, diskLostAt);
        }
    }

    /**
     * @param likely its finals count as lost also if the other hub has only rebooted
     * @param unlikely its finals count as lost only if that hub's disk surely is
     * @param lostUpTo what was lost of earlier gaps, or of the other hub's
     */
    private record Note(Gap likely, Gap unlikely, long lostUpTo) {
        static Note settled(long lostUpTo) {
            return new Note(Gap.NONE, Gap.NONE, lostUpTo);
        }

        long lostUpToAfter(DiskLostAt loss) {
            return Math.max(
                    lostUpTo, Math.max(likely.lostUpToAfter(loss.possibly()), unlikely.lostUpToAfter(loss.surely())));
        }
    }

    private final Store store;
    private final DiskLosses diskLosses;
    private final Announcement<LostFinals> announcement;
    private final Map<String, Note> notes = new TreeMap<>();
    private final HiddenSites hidden;
    private boolean wasLongAbsent;

    MissedReports(Store store, DiskLosses diskLosses, Peer peer) {
        this.store = store;
        this.diskLosses = diskLosses;
        announcement = new Announcement<>(peer);
        hidden = new HiddenSites(store, diskLosses, peer);
        wasLongAbsent = store.get(LONG_ABSENCE_KEY) != null;
        store.scan(new byte[] {TABLE}, (key, value) -> {
            var name = new ByteReader(key);
            var _ = name.oneByte();
            notes.put(name.text(), read(new ByteReader(value)));
        });
    }

    /** Whether there is a long absence that the recovery of finals has yet to take over. */
    public boolean wasLongAbsent() {
        return wasLongAbsent;
    }

    /** Call it once the absence is stored elsewhere. */
    public void forgetLongAbsence() {
        if (wasLongAbsent) {
            wasLongAbsent = false;
            store.write(List.of(new Store.Delete(LONG_ABSENCE_KEY)));
        }
    }

    /** This hub is in touch with the other and has all its finals, or there is no other. */
    public void onFinalsCopied() {
        List.copyOf(notes.keySet()).forEach(site -> put(site, Note.settled(lostUpTo(site))));
        hidden.onFinalsCopied();
    }

    /** A hub may have lost finals with that site, unknown to the other, of windows that end by the time returned. */
    public long lostUpTo(String site) {
        return noteOf(site).lostUpToAfter(diskLosses.atOtherHub());
    }

    /** The same for a final that needs only {@link HiddenSites}: it may be lost if this holds for each of its sites. */
    public long lostWhileHiddenUpTo(String site) {
        return hidden.lostUpTo(site);
    }

    HiddenSites hiddenSites() {
        return hidden;
    }

    void onLongAbsence() {
        wasLongAbsent = true;
        store.write(List.of(new Store.Put(LONG_ABSENCE_KEY, new byte[0])));
    }

    void addLikely(String site, long from, long to) {
        Note old = noteOf(site);
        put(site, new Note(old.likely.plus(new Gap(from, to)), old.unlikely, old.lostUpTo));
    }

    void addUnlikely(String site, long from, long to) {
        Note old = noteOf(site);
        put(site, new Note(old.likely, old.unlikely.plus(new Gap(from, to)), old.lostUpTo));
    }

    void onPeersWord(LostFinals word) {
        for (LostWithSite lost : word.sites()) {
            Note old = noteOf(lost.site());
            put(lost.site(), new Note(old.likely, old.unlikely, Math.max(old.lostUpTo, lost.upTo())));
        }
    }

    void tellPeer(Now now) {
        List<LostWithSite> lost = notes.keySet().stream()
                .map(site -> new LostWithSite(site, lostUpTo(site)))
                .filter(one -> one.upTo() != NEVER)
                .toList();
        announcement.keepTold(new LostFinals(lost), now);
        hidden.tellPeer(now);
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
            store.write(List.of(new Store.Put(key, encode(note))));
        }
    }

    private static Note read(ByteReader in) {
        var likely = new Gap(in.signed(), in.signed());
        long lostUpTo = in.signed();
        return new Note(likely, in.remaining() > 0 ? new Gap(in.signed(), in.signed()) : Gap.NONE, lostUpTo);
    }

    private static byte[] encode(Note note) {
        var out =
                new ByteWriter().signed(note.likely.from).signed(note.likely.to).signed(note.lostUpTo);
        return out.signed(note.unlikely.from).signed(note.unlikely.to).toArray();
    }
}
