package skycube.hub.tails;

import skycube.cube.KeyedTotals;

/** Reads exact groups in the order of their keys, a batch at a time. One thread at a time may use it. */
public interface GroupReader {
    int GROUPS_IN_LOT = 16_384;
    int KEY_BYTES_IN_LOT = 2 << 20;

    /**
     * The next lot, which is empty only at the end.
     *
     * @throws java.util.NoSuchElementException if a run has been deleted meanwhile
     * @throws BrokenRunException if a run has a page that no site would send
     */
    KeyedTotals next();

    /** Whether the lot has no room for another group. */
    static boolean isFull(KeyedTotals lot) {
        return lot.size() >= GROUPS_IN_LOT || lot.keys().keyBytes() >= KEY_BYTES_IN_LOT;
    }
}
