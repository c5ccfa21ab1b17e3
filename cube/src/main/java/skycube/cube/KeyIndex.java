package skycube.cube;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds keys among some rows of several sets, which it neither copies nor changes. It takes 11 to 21 bytes for a key.
 * No result depends on the order of the hashes.
 */
public final class KeyIndex {
    /** @param set counted from 0, in the order in which the sets were added */
    public record Location(int set, int row) {}

    private final List<NumberedKeySet> sets = new ArrayList<>();

    /** The rows of all sets are numbered through. This has each set's first number, and then the next free one. */
    private final IntArrayList firstNumbers = IntArrayList.of(0);

    /** As those of {@link NumberedKeySet}, with a number in place of the row. */
    private Slab slots = new Slab(64);

    private int slotBits = 3;
    private int size;

    public long memoryBytes() {
        return slots.size();
    }

    public boolean hasRoomFor(NumberedKeySet set) {
        return set.size() < Integer.MAX_VALUE - firstNumbers.topInt();
    }

    /** @param rows at least one, and none whose key is here already */
    public void add(HashOrderedKeys set, BitSet rows) {
        size += rows.cardinality();
        int bits = Long.SIZE - Long.numberOfLeadingZeros(size + size / 3L);
        if (bits > slotBits) {
            slots = NumberedKeySet.rehashed(slots, bits);
            slotBits = bits;
        }
        int first = firstNumbers.topInt();
        for (long entry : set.entries()) {
            if (rows.get(NumberedKeySet.rowOf(entry))) {
                NumberedKeySet.insert(entry + first, slots, slotBits);
            }
        }
        sets.add(set.keys());
        firstNumbers.add(first + set.keys().size());
    }

    /** Takes those of the rows out whose keys are here, and returns where they are, by set and row. */
    public List<Location> removeKnown(HashOrderedKeys other, BitSet rows) {
        var numbers = new IntArrayList();
        for (long entry : other.entries()) {
            int number = rows.get(NumberedKeySet.rowOf(entry)) ? numberOf(entry, other.keys()) : NumberedKeySet.ABSENT;
            if (number != NumberedKeySet.ABSENT) {
                numbers.add(number);
                rows.clear(NumberedKeySet.rowOf(entry));
            }
        }
        return numbers.intStream().sorted().mapToObj(this::locate).toList();
    }

    private int numberOf(long wanted, NumberedKeySet other) {
        long mask = (1L << slotBits) - 1;
        for (long slot = wanted >>> -slotBits; ; slot = (slot + 1) & mask) {
            long entry = slots.word(slot);
            if (entry == 0
                    || (NumberedKeySet.haveSameHash(entry, wanted)
                            && isKeyAt(entry, other.get(NumberedKeySet.rowOf(wanted))))) {
                return NumberedKeySet.rowOf(entry);
            }
        }
    }

    private boolean isKeyAt(long entry, byte[] key) {
        Location at = locate(NumberedKeySet.rowOf(entry));
        return sets.get(at.set).matches(at.row, key, 0, key.length);
    }

    private Location locate(int number) {
        int found = Arrays.binarySearch(firstNumbers.elements(), 0, sets.size(), number);
        int set = found >= 0 ? found : -found - 2;
        return new Location(set, number - firstNumbers.getInt(set));
    }
}
