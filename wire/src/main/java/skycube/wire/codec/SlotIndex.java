package skycube.wire.codec;

/**
 * Finds a lane's slots by the numbers of their keys' names. It is built for one table and then dropped. Its hash keeps neighbouring names
 * together, since lanes list them in long ascending runs.
 */
final class SlotIndex {
    static final int ABSENT = -1;

    /** A key that lies deeper in its bucket counts as absent at both ends, so no choice of keys makes a search slow. */
    private static final int MAX_PROBES = 16;

    private final KnownKeys roster;
    /** These hold one more than a slot, and 0 for none. */
    private final int[] firstInBucket;

    private final int[] nextInBucket;

    SlotIndex(KnownKeys roster) {
        this.roster = roster;
        firstInBucket = new int[2 * Integer.highestOneBit(roster.size() | 1)];
        nextInBucket = new int[roster.size()];
        for (int slot = 0; slot < nextInBucket.length; slot++) {
            int bucket = roster.hash(slot, 0) & (firstInBucket.length - 1);
            nextInBucket[slot] = firstInBucket[bucket];
            firstInBucket[bucket] = slot + 1;
        }
    }

    /** The key is that many names from {@code from} on. */
    int find(int[] names, int from, int columns) {
        if (columns != roster.columns) {
            return ABSENT;
        }
        int slot = firstInBucket[KnownKeys.hash(names, from, columns, 0) & (firstInBucket.length - 1)] - 1;
        for (int probes = 1; slot != ABSENT && !hasKey(slot, names, from); probes++) {
            slot = probes < MAX_PROBES ? nextInBucket[slot] - 1 : ABSENT;
        }
        return slot;
    }

    private boolean hasKey(int slot, int[] names, int from) {
        int column = 0;
        while (column < roster.columns && roster.name(slot, column) == names[from + column]) {
            column++;
        }
        return column == roster.columns;
    }
}
