package skycube.wire.codec;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import skycube.cube.Key;

/**
 * The keys that a {@link Lane} knows, in numbered slots: for each its {@link Names}, when it was listed, and some
 * floats in which the models keep what they have learned of it.
 */
final class Roster {
    private static final int MAX_LISTINGS = 255;
    private static final int MAX_IDLE = 0xffff;

    final int columns;
    final int floatsPerKey;

    private int size;
    private int[] names = {};
    /** From the top: 16 bits for the blocks since it was listed, 8 for its listings, and 1 for each of the last 8. */
    private int[] attendance = {};

    private float[] floats = {};

    Roster(int columns, int floatsPerKey) {
        this.columns = columns;
        this.floatsPerKey = floatsPerKey;
    }

    int size() {
        return size;
    }

    int bytesPerKey() {
        return 4 * (columns + 1 + floatsPerKey);
    }

    int name(int slot, int column) {
        return names[slot * columns + column];
    }

    Key key(int slot, Names dictionary, Key key) {
        key.clear();
        for (int column = 0; column < columns; column++) {
            dictionary.appendTo(key, name(slot, column));
        }
        return key;
    }

    /** The floats of all keys, slot after slot. Good until the next key is added. */
    float[] floats() {
        return floats;
    }

    void add(int[] key) {
        if (size == attendance.length) {
            resize(size + size / 4 + 1);
        }
        System.arraycopy(key, 0, names, size++ * columns, columns);
    }

    int listings(int slot) {
        return attendance[slot] >> 8 & MAX_LISTINGS;
    }

    /** A bit for each of the last eight blocks, the newest lowest, that is set if it listed the key. */
    int history(int slot) {
        return attendance[slot] & 0xff;
    }

    void attend(int slot, boolean listed) {
        int idle = listed ? 0 : Math.min(MAX_IDLE, (attendance[slot] >>> 16) + 1);
        int listings = Math.min(MAX_LISTINGS, listings(slot) + (listed ? 1 : 0));
        attendance[slot] = idle << 16 | listings << 8 | (history(slot) << 1 & 0xff) | (listed ? 1 : 0);
    }

    /** How likely the key is to come again. One that came once is worth little, so a flood pushes out only itself. */
    float worth(int slot) {
        return (listings(slot) - 0.9f) / ((attendance[slot] >>> 16) + 4);
    }

    void retain(IntPredicate keeps) {
        int kept = 0;
        for (int slot = 0; slot < size; slot++) {
            if (keeps.test(slot)) {
                System.arraycopy(names, slot * columns, names, kept * columns, columns);
                System.arraycopy(floats, slot * floatsPerKey, floats, kept * floatsPerKey, floatsPerKey);
                attendance[kept++] = attendance[slot];
            }
        }
        size = kept;
        resize(size);
    }

    void markNames(BitSet used) {
        for (int i = 0; i < size * columns; i++) {
            used.set(names[i]);
        }
    }

    void renumber(int[] numbers) {
        for (int i = 0; i < size * columns; i++) {
            names[i] = numbers[names[i]];
        }
    }

    private void resize(int capacity) {
        names = Arrays.copyOf(names, Math.multiplyExact(capacity, columns));
        attendance = Arrays.copyOf(attendance, capacity);
        floats = Arrays.copyOf(floats, Math.multiplyExact(capacity, floatsPerKey));
    }
}
