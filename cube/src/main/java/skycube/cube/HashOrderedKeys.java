package skycube.cube;

/**
 * A set of keys, listed about in the order of their hashes. Every table has its slots in that order, so looking them all up
 * is one sweep through memory. It reads a key's bytes only where the hashes agree.
 */
public final class HashOrderedKeys {
    private final NumberedKeySet keys;

    /** As the used slots of {@link NumberedKeySet}. */
    private final long[] entries;

    /** @param keys no longer changing, and neither a snapshot nor unindexed */
    public HashOrderedKeys(NumberedKeySet keys) {
        this.keys = keys;
        entries = keys.usedSlots();
    }

    /** Returns, by row, the key's row in the other set or {@link NumberedKeySet#ABSENT}. */
    public int[] rowsIn(NumberedKeySet other) {
        int[] rows = new int[keys.size()];
        other.findAll(entries, keys, rows);
        return rows;
    }

    NumberedKeySet keys() {
        return keys;
    }

    long[] entries() {
        return entries;
    }
}
