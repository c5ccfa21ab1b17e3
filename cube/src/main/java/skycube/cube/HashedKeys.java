package skycube.cube;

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

    /** Returns, by row, the key's row in the other set or {@link Keys#ABSENT}. */
    public int[] rowsIn(Keys other) {
        int[] rows = new int[keys.size()];
        for (long entry : entries) {
            rows[Keys.rowOf(entry)] = other.findKeyOf(entry, keys);
        }
        return rows;
    }

    Keys keys() {
        return keys;
    }

    long[] entries() {
        return entries;
    }
}
