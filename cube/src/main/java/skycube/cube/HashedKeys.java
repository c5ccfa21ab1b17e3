package skycube.cube;

import java.util.BitSet;

/**
 * A set of keys, listed about in the order of their hashes. Every table has its slots in that order, so looking them all up
 * is one sweep through memory. It reads a key's bytes only where the hashes agree.
 */
public final class HashedKeys {
    private final Keys keys;

    /** As the used slots of {@link Keys}. */
    private final long[] entries;

    /** @param keys no longer changing, and neither a snapshot nor unindexed */
    public HashedKeys(Keys keys) {
        this.keys = keys;
        entries = keys.usedSlots();
    }

    /** Returns the rows whose keys the other set lacks. */
    public BitSet rowsAbsentFrom(Keys other) {
        var absent = new BitSet();
        absent.set(0, keys.size());
        for (long entry : entries) {
            if (other.hasKeyOf(entry, keys)) {
                absent.clear(Keys.rowOf(entry));
            }
        }
        return absent;
    }

    Keys keys() {
        return keys;
    }

    long[] entries() {
        return entries;
    }
}
