package skycube.hub.links;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.Store;
import skycube.wire.Message.DiskLostAt;

/**
 * When each hub last may have lost what only its disk held: it started on a disk that it could not prove to be current, or
 * it was removed. The hubs tell each other. A time is the least long if there was no such event.
 *
 * <pre>
 * 'L'     own otherHubs
 * </pre>
 */
public final class DiskLosses {
    private static final byte[] KEY = {'L'};

    /** A smaller correction of the time is not worth a message. */
    private static final long TOLERANCE_MILLIS = 1_000;

    private final Store store;
    private final Announcement<DiskLostAt> announcement;
    private long own = Long.MIN_VALUE;
    private long otherHubs = Long.MIN_VALUE;
    /** When this process started, for as long as {@link #own} names that moment and may rest on a wrong clock. */
    private @Nullable Now start;

    DiskLosses(Store store, Peer peer, Now start) {
        this.store = store;
        announcement = new Announcement<>(peer);
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            own = in.signed();
            otherHubs = in.signed();
        }
        if (!store.isKnownCurrent()) {
            this.start = start;
            save(start.wall(), otherHubs);
        }
    }

    public long atOtherHub() {
        return otherHubs;
    }

    public long atEitherHub() {
        return Math.max(own, otherHubs);
    }

    /** The write of the fleet that follows makes the note last. */
    public void onOtherHubRemoved(long time) {
        save(own, time);
    }

    void onPeersWord(DiskLostAt word) {
        if (word.time() != otherHubs) {
            save(own, word.time());
        }
    }

    void poll(ClusterTime time, Now now) {
        if (start != null) {
            long startedAt = time.now(now) - now.since(start.elapsed());
            if (Math.abs(startedAt - own) > TOLERANCE_MILLIS) {
                save(startedAt, otherHubs);
            }
            start = time.isVouchedFor(now) ? null : start;
        }
        announcement.keepTold(new DiskLostAt(own), now);
    }

    private void save(long nextOwn, long nextOtherHubs) {
        own = nextOwn;
        otherHubs = nextOtherHubs;
        store.write(List.of(new Store.Put(
                KEY, new ByteWriter().signed(own).signed(otherHubs).toArray())));
    }
}
