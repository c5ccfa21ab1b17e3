package skycube.hub.links;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Notices that this hub was long stopped, paused or cut off, so that the other may have the only copy of some finals. That only
 * decides whether removing the other hub takes {@code --lost}. No answer depends on it. Times are by this machine's clock.
 *
 * <pre>
 * 'A'     time wasPeerUp      when this hub was last in touch; earlier releases wrote more, which is not read
 * 'a'     no value: there was a long absence, and the recovery of finals has yet to take it over
 * </pre>
 */
public final class AbsenceDetector {
    private static final byte[] KEY = StoreTable.LAST_IN_TOUCH.prefix();
    private static final byte[] LONG_ABSENCE_KEY = StoreTable.LONG_ABSENCE.prefix();
    private static final long SAVE_MILLIS = 1_000;
    /** A plain restart takes less. */
    private static final long BRIEF_MILLIS = 15_000;
    /** If the other hub was down before a shorter absence, it is taken not to have come and gone again within it. */
    private static final long HUB_RETURN_MILLIS = 60_000;

    private final Store store;
    private long inTouchAt;
    private boolean wasPeerUp;
    private boolean wasLong;

    AbsenceDetector(Store store, Now start) {
        this.store = store;
        wasLong = store.get(LONG_ABSENCE_KEY) != null;
        inTouchAt = start.wall();
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            inTouchAt = in.signed();
            wasPeerUp = in.flag();
        }
        noteIfLong(start);
    }

    /** Whether there is a long absence that the recovery of finals has yet to take over. */
    public boolean wasLong() {
        return wasLong;
    }

    /** Call it once the absence is stored elsewhere. */
    public void forget() {
        wasLong = false;
        store.write(List.of(new Store.Delete(LONG_ABSENCE_KEY)));
    }

    /** This hub hears the other, or a site that sees the other down. */
    void onInTouch(boolean isPeerUp, Now now) {
        if (isPeerUp != wasPeerUp || Math.abs(now.wall() - inTouchAt) >= SAVE_MILLIS) {
            noteIfLong(now);
            inTouchAt = now.wall();
            wasPeerUp = isPeerUp;
            store.write(List.of(new Store.Put(
                    KEY, new ByteWriter().signed(inTouchAt).flag(wasPeerUp).toArray())));
        }
    }

    private void noteIfLong(Now now) {
        if (now.wall() - inTouchAt >= (wasPeerUp ? BRIEF_MILLIS : HUB_RETURN_MILLIS)) {
            wasLong = true;
            store.write(List.of(new Store.Put(LONG_ABSENCE_KEY, new byte[0])));
        }
    }
}
