package skycube.hub.links;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.wire.Message.DiskLostAt;

/**
 * When each hub last may have lost what only its disk held, and when it surely did. A start after a reboot is only a possible
 * loss. A disk that has turned out to be empty or old is a sure one, and so is a removal. The hubs tell each other.
 *
 * <pre>
 * 'L'     ownPossibly otherHubsPossibly [ownSurely otherHubsSurely]
 * </pre>
 */
public final class DiskLosses {
    private static final byte[] KEY = {'L'};
    private static final long NEVER = Long.MIN_VALUE;

    /** A smaller correction of the time is not worth a message. */
    private static final long TOLERANCE_MILLIS = 1_000;

    private final Store store;
    private final Announcement<DiskLostAt> announcement;
    private final boolean wasCurrentAtStart;
    private DiskLostAt own = new DiskLostAt(NEVER, NEVER);
    private DiskLostAt otherHubs = own;
    /** When this process started, for as long as {@link #own} names that moment and may rest on a wrong clock. */
    private @Nullable Now start;

    DiskLosses(Store store, Peer peer, Now start) {
        this.store = store;
        announcement = new Announcement<>(peer);
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            long ownPossibly = in.signed();
            long otherHubsPossibly = in.signed();
            own = new DiskLostAt(ownPossibly, in.remaining() > 0 ? in.signed() : NEVER);
            otherHubs = new DiskLostAt(otherHubsPossibly, in.remaining() > 0 ? in.signed() : NEVER);
        }
        wasCurrentAtStart = store.isKnownCurrent();
        if (!wasCurrentAtStart) {
            this.start = start;
            save(new DiskLostAt(start.wall(), own.surely()), otherHubs);
        }
    }

    DiskLostAt atOtherHub() {
        return otherHubs;
    }

    /** The last possible loss. */
    public long atEitherHub() {
        return Math.max(own.possibly(), otherHubs.possibly());
    }

    /** The write of the fleet that follows makes the note last. */
    public void onDiskFoundOld(long time) {
        save(new DiskLostAt(own.possibly(), wasCurrentAtStart ? time : own.possibly()), otherHubs);
    }

    /** The write of the fleet that follows makes the note last. */
    public void onOtherHubRemoved(long time) {
        save(own, new DiskLostAt(time, time));
    }

    void onPeersWord(DiskLostAt word) {
        if (!word.equals(otherHubs)) {
            save(own, word);
        }
    }

    void poll(ClusterTime time, Now now) {
        if (start != null) {
            long startedAt = time.now(now) - now.since(start.elapsed());
            if (Math.abs(startedAt - own.possibly()) > TOLERANCE_MILLIS) {
                save(new DiskLostAt(startedAt, own.surely() == own.possibly() ? startedAt : own.surely()), otherHubs);
            }
            start = time.isVouchedFor(now) ? null : start;
        }
        announcement.keepTold(own, now);
    }

    private void save(DiskLostAt nextOwn, DiskLostAt nextOtherHubs) {
        own = nextOwn;
        otherHubs = nextOtherHubs;
        var out = new ByteWriter().signed(own.possibly()).signed(otherHubs.possibly());
        store.write(List.of(new Store.Put(
                KEY, out.signed(own.surely()).signed(otherHubs.surely()).toArray())));
    }
}
