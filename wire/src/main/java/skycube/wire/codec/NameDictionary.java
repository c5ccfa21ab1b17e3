package skycube.wire.codec;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;

/**
 * The values of key columns that have crossed the chain, numbered in the order of their arrival. All views share them,
 * so a name is spelled once however many keys it is part of.
 */
final class NameDictionary {
    private static final byte[] NOTHING = {};

    private int size;
    private byte[] bytes = {};
    /** Name {@code n} lies between offsets {@code n} and {@code n + 1}. */
    private int[] offsets = {0};
    /** Filled only when a name is looked for, which spares a hub half the memory. */
    private NumberedKeySet index = new NumberedKeySet();

    private @Nullable NewNameCoder speller;

    record Snapshot(byte[] bytes, int[] offsets) {
        void appendTo(GroupKeyBuilder key, int name) {
            key.encoded(bytes, offsets[name], offsets[name + 1]);
        }
    }

    int size() {
        return size;
    }

    long memoryBytes() {
        return offsets[size] + (long) Integer.BYTES * size;
    }

    int memoryBytes(int name) {
        return length(name) + Integer.BYTES;
    }

    int length(int name) {
        return offsets[name + 1] - offsets[name];
    }

    /** The name's number, or {@link NumberedKeySet#ABSENT}. Only for an encoder, which never has a name twice. */
    int find(byte[] source, int from, int to) {
        for (int name = index.size(); name < size; name++) {
            index.add(bytes, offsets[name], length(name));
        }
        return index.find(source, from, to - from);
    }

    /** The names so far. Later changes leave them as they are, since they only append to the arrays or replace them. */
    Snapshot snapshot() {
        return new Snapshot(bytes, offsets);
    }

    /** @param ascending to a decoder, an empty list */
    void introduce(RangeCoder coder, int count, List<byte[]> ascending) {
        byte[] previous = NOTHING;
        for (int i = 0; i < count; i++) {
            coder.spend(16);
            previous = speller().code(coder, previous, count, i < ascending.size() ? ascending.get(i) : NOTHING);
            add(previous);
        }
    }

    /** Spells some bytes without remembering them. */
    byte[] spell(RangeCoder coder, byte[] name) {
        return speller().code(coder, NOTHING, 1, name);
    }

    /** Forgets all other names, and returns the new numbers of these. */
    int[] retain(BitSet kept) {
        int[] numbers = new int[size];
        if (kept.cardinality() < size) {
            index = new NumberedKeySet();
        }
        bytes = bytes.clone();
        offsets = offsets.clone();
        size = 0;
        for (int name = kept.nextSetBit(0); name >= 0; name = kept.nextSetBit(name + 1)) {
            int length = length(name);
            System.arraycopy(bytes, offsets[name], bytes, offsets[size], length);
            offsets[size + 1] = offsets[size] + length;
            numbers[name] = size++;
        }
        offsets = Arrays.copyOf(offsets, size + 1);
        bytes = Arrays.copyOf(bytes, offsets[size]);
        return numbers;
    }

    private void add(byte[] name) {
        int end = offsets[size] + name.length;
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, end + end / 16);
        }
        if (size + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, size + size / 16 + 2);
        }
        System.arraycopy(name, 0, bytes, offsets[size], name.length);
        offsets[++size] = end;
    }

    private NewNameCoder speller() {
        speller = speller == null ? new NewNameCoder() : speller;
        return speller;
    }
}
