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

    private final List<Keys> sets = new ArrayList<>();

    /** The rows of all sets are numbered through. This has each set's first number, and then the next free one. */
    private final IntArrayList firstNumbers = IntArrayList.of(0);

    /** As those of {@link Keys}, with a number in place of the row. */
    private Slab slots = new Slab(64);

    private int slotBits = 3;
    private int size;

    public long memoryBytes() {
        return slots.size();
    }

    public boolean hasRoomFor(Keys set) {
        return set.size() < Integer.MAX_VALUE - firstNumbers.topInt();
    }

    /** @param rows at least one, and none whose key is here already */
    public void add(HashedKeys set, BitSet rows) {
        size += rows.cardinality();
        int bits = Long.SIZE - Long.numberOfLeadingZeros(size + size / 3L);
        if (bits > slotBits) {
            slots = Keys.rehashed(slots, bits);
            slotBits = bits;
        }
        int first = firstNumbers.topInt();
        for (long entry : set.entries()) {
            if (rows.get(Keys.rowOf(entry))) {
                Keys.insert(entry + first, slots, slotBits);
            }
        }
        sets.add(set.keys());
        firstNumbers.add(first + set.keys().size());
    }

    /** Takes those of the rows out whose keys are here, and returns where they are, by set and row. */
    public List<Location> removeKnown(HashedKeys other, BitSet rows) {
        var numbers = new IntArrayList();
        for (long entry : other.entries()) {
            int number = rows.get(Keys.rowOf(entry)) ? numberOf(entry, other.keys()) : Keys.ABSENT;
            if (number != Keys.ABSENT) {
                numbers.add(number);
                rows.clear(Keys.rowOf(entry));
            }
        }
        return numbers.intStream().sorted().mapToObj(this::locate).toList();
    }

    private int numberOf(long wanted, Keys other) {
        long mask = (1L << slotBits) - 1;
        for (long slot = wanted >>> -slotBits; ; slot = (slot + 1) & mask) {
            long entry = slots.word(slot);
            if (entry == 0 || (Keys.haveSameHash(entry, wanted) && isKeyAt(entry, other.get(Keys.rowOf(wanted))))) {
                return Keys.rowOf(entry);
            }
        }
    }

    private boolean isKeyAt(long entry, byte[] key) {
        Location at = locate(Keys.rowOf(entry));
        return sets.get(at.set).matches(at.row, key, 0, key.length);
    }

    private Location locate(int number) {
        int found = Arrays.binarySearch(firstNumbers.elements(), 0, sets.size(), number);
        int set = found >= 0 ? found : -found - 2;
        return new Location(set, number - firstNumbers.getInt(set));
    }
}
