package skycube.wire.codec;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Key;
import skycube.cube.Keys;

/**
 * The values of key columns that have crossed the chain, numbered in the order of their arrival. All views share them,
 * so a name is spelled once however many keys it is part of.
 */
final class Names {
    /** Beside its bytes a name takes an offset, and a slot in a table that is about half full. */
    private static final int OVERHEAD_BYTES = 24;

    private static final byte[] NOTHING = {};

    private Keys keys = new Keys();
    private long bytes;
    private @Nullable Speller speller;

    int size() {
        return keys.size();
    }

    long memoryBytes() {
        return bytes;
    }

    int memoryBytes(int name) {
        return keys.length(name) + OVERHEAD_BYTES;
    }

    int length(int name) {
        return keys.length(name);
    }

    /** The name's number, or {@link Keys#ABSENT}. */
    int find(byte[] source, int from, int to) {
        return keys.find(source, from, to - from);
    }

    void appendTo(Key key, int name) {
        key.encoded(keys, name);
    }

    /** @param ascending to a decoder, an empty list */
    void introduce(Coder coder, int count, List<byte[]> ascending) {
        byte[] previous = NOTHING;
        for (int i = 0; i < count; i++) {
            previous = speller().code(coder, previous, count, i < ascending.size() ? ascending.get(i) : NOTHING);
            int expected = keys.size();
            Coder.require(keys.add(previous) == expected, "a name that it has already");
            bytes += memoryBytes(expected);
            coder.spend(OVERHEAD_BYTES);
        }
    }

    /** Forgets all other names, and returns the new numbers of these. */
    int[] retain(BitSet kept) {
        Keys old = keys;
        keys = new Keys();
        bytes = 0;
        int[] numbers = new int[old.size()];
        for (int name = kept.nextSetBit(0); name >= 0; name = kept.nextSetBit(name + 1)) {
            numbers[name] = keys.add(old, name);
            bytes += memoryBytes(numbers[name]);
        }
        return numbers;
    }

    /** Spells some bytes without remembering them. */
    byte[] spell(Coder coder, byte[] name) {
        return speller().code(coder, NOTHING, 1, name);
    }

    private Speller speller() {
        speller = speller == null ? new Speller() : speller;
        return speller;
    }
}
