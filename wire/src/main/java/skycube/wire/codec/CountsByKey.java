package skycube.wire.codec;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A copy of one table's counts, whose keys go by their numbers in the {@link NameDictionary}, and so mean the same to every lane.
 *
 * @param names by cell, then by column
 */
record CountsByKey(int columns, int[] names, long[] counts) {
    static CountsByKey of(KnownKeys roster, TableCellBuffer listing) {
        int[] names = new int[listing.size * roster.columns];
        for (int cell = 0, at = 0; cell < listing.size; cell++) {
            for (int column = 0; column < roster.columns; column++) {
                names[at++] = roster.name(listing.slots[cell], column);
            }
        }
        return new CountsByKey(roster.columns, names, Arrays.copyOf(listing.columns[0], listing.size));
    }

    static long bytes(long cells, int columns) {
        return cells * ((long) Integer.BYTES * columns + Long.BYTES);
    }

    /** A hash of a table's keys and counts. That of a sum of tables is the sum of theirs. */
    static long fingerprint(KnownKeys roster, TableCellBuffer listing) {
        long sum = 0;
        for (int cell = 0; cell < listing.size; cell++) {
            sum += listing.columns[0][cell] * HashCommon.murmurHash3((long) roster.hash(listing.slots[cell], 1));
        }
        return sum;
    }

    int size() {
        return counts.length;
    }

    /** Adds or subtracts the counts of the keys that the lane knows. */
    void addTo(long[] bySlot, int sign, SlotIndex slots) {
        for (int cell = 0; cell < counts.length; cell++) {
            int slot = slots.find(names, cell * columns, columns);
            if (slot != SlotIndex.ABSENT) {
                bySlot[slot] += sign * counts[cell];
            }
        }
    }
}
