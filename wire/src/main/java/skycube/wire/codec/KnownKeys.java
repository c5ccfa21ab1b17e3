package skycube.wire.codec;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import skycube.cube.GroupKeyBuilder;
import skycube.wire.KeyNumbers;

/**
 * The keys that a {@link TableCodingModel} knows, in numbered slots. A slot has the key's numbers in the {@link
 * NameDictionary}, when it was listed, and some floats in which the models keep what they have learned of it.
 */
final class KnownKeys {
    private static final int MAX_LISTINGS = 255;
    private static final int MAX_IDLE = 1023;
    private static final int MISS_SHIFT = 26;
    private static final int MISS_BITS = -1 << MISS_SHIFT;
    private static final float MISS_STEPS = 15;
    private static final int LEAST_FLOAT = Float.floatToIntBits(0x1p-22f);
    private static final int DROPPED_BITS = 13;

    private static final float BUSY_MEAN = 128;

    final int columns;
    final int floatsPerKey;

    private final int largeKeys;
    private int size;
    private int[] names = {};
    /** From the top: 6 bits for its last miss, 10 for the blocks since it was listed, 8 for its listings, and 1 for each of the last 8. */
    private int[] attendance = {};

    /** Each has 6 bits of exponent and 10 of mantissa, and no sign. */
    private char[] floats = {};

    /** It is replaced when keys move to other slots. */
    private Object lineage = new Object();

    private record Snapshot(Object lineage, int size, int columns, int[] names, NameDictionary.Snapshot dictionary)
            implements KeyNumbers {
        @Override
        public GroupKeyBuilder key(int slot, GroupKeyBuilder buffer) {
            buffer.clear();
            for (int column = 0; column < columns; column++) {
                dictionary.appendTo(buffer, names[slot * columns + column]);
            }
            return buffer;
        }
    }

    KnownKeys(int columns, int floatsPerKey, int largeKeys) {
        this.largeKeys = largeKeys;
        this.columns = columns;
        this.floatsPerKey = floatsPerKey;
    }

    int size() {
        return size;
    }

    int bytesPerKey() {
        return Integer.BYTES * (columns + 1) + Character.BYTES * floatsPerKey;
    }

    int name(int slot, int column) {
        return names[slot * columns + column];
    }

    /** A large lane has statistics of its own, and saves time where the bytes hardly suffer. */
    boolean isLarge() {
        return size > largeKeys;
    }

    /** Whether a value should teach the lane how its values spread. In a large lane the busy keys and every eighth other will do. */
    boolean teaches(int index, float mean) {
        return (index & 7) == 0 || !isLarge() || mean >= BUSY_MEAN;
    }

    /** It is the same in every lane that has the key. */
    int hash(int slot, int seed) {
        return hash(names, slot * columns, columns, seed);
    }

    static int hash(int[] names, int from, int columns, int seed) {
        int hash = seed;
        for (int column = 0; column < columns; column++) {
            hash = hash * 0x9e3779b1 + names[from + column];
        }
        return hash;
    }

    long keyBytes(TableCellBuffer listing, NameDictionary dictionary) {
        long bytes = 0;
        for (int cell = 0; cell < listing.size; cell++) {
            for (int column = 0; column < columns; column++) {
                bytes += dictionary.length(name(listing.slots[cell], column));
            }
        }
        return bytes;
    }

    /** The keys by their slots. Later changes leave it as it is, since they only append to the arrays or replace them. */
    KeyNumbers snapshot(NameDictionary dictionary) {
        return new Snapshot(lineage, size, columns, names, dictionary.snapshot());
    }

    /** @param at counts the floats of all keys, slot after slot */
    float get(int at) {
        return Float.intBitsToFloat((floats[at] << DROPPED_BITS) + LEAST_FLOAT);
    }

    /** Gets two neighbouring floats of each key in a run of slots. */
    void getPairs(int firstSlot, int offset, float[] firsts, float[] seconds, int count) {
        for (int index = 0, at = firstSlot * floatsPerKey + offset; index < count; index++, at += floatsPerKey) {
            firsts[index] = get(at);
            seconds[index] = get(at + 1);
        }
    }

    /** The reverse of {@link #getPairs}. It rounds in a loop of its own, which can use vector instructions. */
    void setPairs(int firstSlot, int offset, float[] firsts, float[] seconds, int[] scratch, int count) {
        for (int index = 0; index < count; index++) {
            scratch[index] = shortened(firsts[index]) << Character.SIZE | shortened(seconds[index]);
        }
        for (int index = 0, at = firstSlot * floatsPerKey + offset; index < count; index++, at += floatsPerKey) {
            floats[at] = (char) (scratch[index] >>> Character.SIZE);
            floats[at + 1] = (char) scratch[index];
        }
    }

    /** Keeps the nearest value from 2^-22 to 2^42. The sign is dropped, since machines differ in that of a NaN. */
    void set(int at, float value) {
        floats[at] = (char) shortened(value);
    }

    private static int shortened(float value) {
        int rounded = ((Float.floatToRawIntBits(value) & Integer.MAX_VALUE) - LEAST_FLOAT + (1 << (DROPPED_BITS - 1)))
                >> DROPPED_BITS;
        return Math.max(1, Math.min(Character.MAX_VALUE, rounded));
    }

    /** Whether the float has never been set. It is then next to zero. */
    boolean isBlank(int at) {
        return floats[at] == 0;
    }

    /** Makes that many of every key's floats blank, from that one on. */
    void blank(int offset, int count) {
        for (int at = offset; at < size * floatsPerKey; at += floatsPerKey) {
            Arrays.fill(floats, at, at + count, (char) 0);
        }
    }

    /** By how many deviations the key's count last missed, from -2 to 2. */
    float lastMiss(int slot) {
        return (attendance[slot] >> MISS_SHIFT) / MISS_STEPS;
    }

    void setLastMiss(int slot, float miss) {
        attendance[slot] = Math.round(miss * MISS_STEPS) << MISS_SHIFT | (attendance[slot] & ~MISS_BITS);
    }

    void reserve(int moreKeys) {
        if (size + moreKeys > attendance.length) {
            resize(size + Math.max(moreKeys, size / 16));
        }
    }

    /** Room for it must be {@linkplain #reserve reserved}. */
    void add(int[] key) {
        System.arraycopy(key, 0, names, size++ * columns, columns);
    }

    int listings(int slot) {
        return attendance[slot] >> 8 & MAX_LISTINGS;
    }

    /** A bit for each of the last eight blocks, the newest lowest, that is set if it listed the key. */
    int history(int slot) {
        return attendance[slot] & 0xff;
    }

    /** @param listed 1 or 0, so that it takes no branch */
    void attend(int slot, int listed) {
        int idle = Math.min(MAX_IDLE, idle(slot) + 1) & (listed - 1);
        int listings = Math.min(MAX_LISTINGS, listings(slot) + listed);
        attendance[slot] =
                (attendance[slot] & MISS_BITS) | idle << 16 | listings << 8 | (history(slot) << 1 & 0xff) | listed;
    }

    /** The same for a run of slots, of which those were listed that had a record or more. */
    void attendAll(int firstSlot, float[] records, int count) {
        for (int index = 0; index < count; index++) {
            attend(firstSlot + index, (Float.floatToRawIntBits(0.5f) - Float.floatToRawIntBits(records[index])) >>> 31);
        }
    }

    /** How likely the key is to come again. One that came once is worth little, so a flood pushes out only itself. */
    float worth(int slot) {
        return (listings(slot) - 0.9f) / (idle(slot) + 4);
    }

    void retain(IntPredicate keeps) {
        names = names.clone();
        int kept = 0;
        for (int slot = 0; slot < size; slot++) {
            if (keeps.test(slot)) {
                System.arraycopy(names, slot * columns, names, kept * columns, columns);
                System.arraycopy(floats, slot * floatsPerKey, floats, kept * floatsPerKey, floatsPerKey);

                attendance[kept++] = attendance[slot];
            }
        }
        lineage = kept == size ? lineage : new Object();
        size = kept;
        resize(size);
    }

    void markNames(BitSet used) {
        for (int i = 0; i < size * columns; i++) {
            used.set(names[i]);
        }
    }

    void renumber(int[] numbers) {
        names = names.clone();
        for (int i = 0; i < size * columns; i++) {
            names[i] = numbers[names[i]];
        }
    }

    private int idle(int slot) {
        return attendance[slot] >> 16 & MAX_IDLE;
    }

    private void resize(int capacity) {
        names = Arrays.copyOf(names, Math.multiplyExact(capacity, columns));

        attendance = Arrays.copyOf(attendance, capacity);
        floats = Arrays.copyOf(floats, Math.multiplyExact(capacity, floatsPerKey));
    }
}
