package skycube.hub.links;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.PeerMessage.DiskLostAt;

/**
 * Tracks when each hub last may have lost what only its disk held: when it started after a reboot, found its disk empty
 * or old, or was removed. The hubs tell each other.
 *
 * <pre>
 * 'L'     own otherHubs      earlier releases wrote two more times, which are not read
 * </pre>
 */
public final class HubDiskLossTimes {
    private static final byte[] KEY = StoreTable.DISK_LOSSES.prefix();
    private static final long NEVER = Long.MIN_VALUE;
    /** A smaller correction of the time is not worth a message. */
    private static final long TOLERANCE_MILLIS = 1_000;

    private final Store store;
    private final PeerAnnouncement<DiskLostAt> announcement;
    private final boolean wasCurrentAtStart;
    private long own = NEVER;
    private long otherHubs = NEVER;
    /** When this process started, for as long as {@link #own} names that moment and may rest on a wrong clock. */
    private @Nullable Now start;

    private boolean isVouchedFor;

    HubDiskLossTimes(Store store, PeerHub peer, Now start) {
        this.store = store;
        announcement = new PeerAnnouncement<>(peer);
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            own = in.signed();
            otherHubs = in.signed();
        }
        wasCurrentAtStart = store.isKnownCurrent();
        if (!wasCurrentAtStart) {
            this.start = start;
            save(start.wall(), otherHubs);
        }
    }

    /** The time of the last possible loss. */
    public long atEitherHub() {
        return Math.max(own, otherHubs);
    }

    /** The same for this hub alone. */
    public long atThisHub() {
        return own;
    }

    public long atOtherHub() {
        return otherHubs;
    }

    /** The write of the fleet that follows makes the note last. */
    public void onDiskFoundOld(long time) {
        save(wasCurrentAtStart ? time : own, otherHubs);
    }

    /** The write of the proposal that follows makes the note last. */
    public void onOtherHubRemoved(long time) {
        save(own, time);
    }

    void onPeersWord(DiskLostAt word) {
        if (word.time() != otherHubs) {
            save(own, word.time());
        }
    }

    void poll(ClusterTime time, Now now) {
        // Two clocks that agree can both be wrong, but only the sites may overrule them.
        if (start != null && (!isVouchedFor || time.isBySites(now))) {
            long startedAt = time.now(now) - now.since(start.elapsed());
            if (Math.abs(startedAt - own) > TOLERANCE_MILLIS) {
                save(startedAt, otherHubs);
            }
            isVouchedFor = time.isVouchedFor(now);
            start = time.isBySites(now) ? null : start;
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
