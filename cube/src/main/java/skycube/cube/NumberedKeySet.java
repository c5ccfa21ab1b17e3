package skycube.cube;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/**
 * A set of byte strings, numbered from 0 in the order of their arrival. An attacker may choose the keys, so the hash
 * has a secret seed. Nothing but speed depends on it.
 *
 * <p>One thread may add. Any number may read a set that no longer changes, or a {@link #snapshot}.
 */
public final class NumberedKeySet {
    public static final int ABSENT = -1;

    private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());
    private static final int ENTRIES_AHEAD = 128;
    private static final int MIN_SIZE_TO_FETCH_AHEAD = 256;
    /** Fetching ahead copies the keys, which long ones are not worth. */
    private static final int MAX_FETCHED_BYTES = 1 << 16;

    private static final long HASH_BITS = 0xffff_ffff_0000_0000L;

    private Slab bytes = new Slab(64);
    /** Key {@code row} lies between words {@code row} and {@code row + 1}. */
    private Slab offsets = new Slab(64);
    /** Open addressing. A used slot holds the upper half of the hash, and the row plus one. */
    private Slab slots = new Slab(64);

    private Object lineage = new Object();
    private int slotBits = 3;
    private int size;
    private byte[] scratch = new byte[0];

    @SuppressWarnings("unused")
    private long fetched;

    /**
     * Keys that can only be read by row, as a {@link #snapshot}. They take no more room than they need.
     *
     * @param keyOf is asked for each row once, in order
     */
    public static NumberedKeySet listed(int size, long keyBytes, IntFunction<byte[]> keyOf) {
        var keys = new NumberedKeySet();
        keys.bytes = new Slab(keyBytes);
        keys.offsets = new Slab(8L * (size + 1));
        keys.slots = new Slab(0);
        for (long end = 0; keys.size < size; ) {
            byte[] key = keyOf.apply(keys.size);
            keys.bytes.write(end, key, 0, key.length);
            end += key.length;
            keys.offsets.setWord(++keys.size, end);
        }
        return keys;
    }

    /** Keys that are known to differ. They are {@linkplain #append appended}, and can only be read by row. */
    public static NumberedKeySet unindexed() {
        return new NumberedKeySet().snapshot();
    }

    /** Bits of a key's secret hash that no set uses. So keys that are picked by them still spread over a set's slots. */
    public static int spareHashBits(byte[] key, int from, int length) {
        return (int) HASHER.hashBytesToLong(key, from, length);
    }

    /** Identifies a set and all its snapshots, which agree on every row that they have in common. It holds no keys. */
    public Object lineage() {
        return lineage;
    }

    public int size() {
        return size;
    }

    /** The lengths of all keys together. */
    public long keyBytes() {
        return offsets.word(size);
    }

    public long memoryBytes() {
        return bytes.size() + offsets.size() + slots.size();
    }

    /** What it takes of the heap at present. The rest has spilled. */
    public long heapBytes() {
        return bytes.heapBytes() + offsets.heapBytes() + slots.heapBytes() + scratch.length;
    }

    /** The key's row, which is {@code size()} if it is new. */
    public int add(byte[] key, int from, int length) {
        return add(HASHER.hashBytesToLong(key, from, length), key, from, length);
    }

    /**
     * Adds all of a list's keys, and notes their rows in it. In a table larger than the cache a lookup is three misses,
     * each waiting for the one before. Taking every key through each step in turn lets the misses overlap.
     */
    public void addAll(KeyList list) {
        hash(list);
        if (size >= MIN_SIZE_TO_FETCH_AHEAD) {
            fetchAhead(list);
        }
        for (int i = 0; i < list.size; i++) {
            list.rows[i] = add(list.hashes[i], list.bytes, list.starts[i], list.lengths[i]);
        }
    }

    private static void hash(KeyList list) {
        for (int i = 0; i < list.size; i++) {
            list.hashes[i] = HASHER.hashBytesToLong(list.bytes, list.starts[i], list.lengths[i]);
        }
    }

    private void fetchAhead(NumberedKeySet other, int firstRow) {
        var list = new KeyList().in(copyOf(other, firstRow, firstRow + KeyList.CAPACITY));
        for (int row = firstRow, at = 0; !list.isFull(); at += other.length(row++)) {
            list.add(at, other.length(row));
        }
        hash(list);
        fetchAhead(list);
    }

    /** Those rows' keys, one after another, in an array that is only lent. */
    private byte[] copyOf(NumberedKeySet other, int fromRow, int toRow) {
        long start = other.offsets.word(fromRow);
        int length = (int) (other.offsets.word(toRow) - start);
        if (scratch.length < length) {
            scratch = new byte[2 * length];
        }
        other.bytes.read(start, scratch, 0, length);
        return scratch;
    }

    /** Reads what adding will read. Java has no prefetch, so the words are summed into a field to keep the reads. */
    private void fetchAhead(KeyList list) {
        long sum = 0;
        for (int i = 0; i < list.size; i++) {
            sum += slots.word(list.hashes[i] >>> -slotBits);
        }
        for (int i = 0; i < list.size; i++) {
            list.rows[i] = Math.max(0, firstRowWith(list.hashes[i]));
        }
        fetchAhead(list.rows, 0, list.size);
        fetched += sum;
    }

    void fetchAhead(int[] rows, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += offsets.word(rows[i]) + offsets.word(rows[i] + 1L);
        }
        long lastWord = bytes.size() / 8 - 1;
        for (int i = from; i < to; i++) {
            sum += bytes.word(Math.min(lastWord, offsets.word(rows[i]) >>> 3));
            sum += bytes.word(Math.min(lastWord, offsets.word(rows[i] + 1L) >>> 3));
        }
        fetched = sum;
    }

    /** The first row with that hash, or {@link #ABSENT}. */
    private int firstRowWith(long hash) {
        long mask = (1L << slotBits) - 1;
        for (long slot = hash >>> -slotBits; ; slot = (slot + 1) & mask) {
            long entry = slots.word(slot);
            if (entry == 0 || haveSameHash(entry, hash)) {
                return rowOf(entry);
            }
        }
    }

    private int add(long hash, byte[] key, int from, int length) {
        long slot = slotOf(hash, key, from, length);
        int known = (int) slots.word(slot) - 1;
        if (known != ABSENT) {
            return known;
        }
        append(key, from, length);
        slots.setWord(slot, (hash & HASH_BITS) | size);
        if (size > 5L << (slotBits - 3)) {
            slots = rehashed(slots, ++slotBits);
        }
        return size - 1;
    }

    /** Gives the key the next row, without looking for it. Outside this class it is only for {@link #unindexed} keys. */
    public int append(byte[] key, int from, int length) {
        long end = offsets.word(size);
        bytes = bytes.atLeast(end + length);
        bytes.write(end, key, from, length);
        offsets = offsets.atLeast(8L * (size + 2));
        offsets.setWord(++size, end + length);
        return size - 1;
    }

    public int add(byte[] key) {
        return add(key, 0, key.length);
    }

    /** Quickest if the other's rows come in their order, for then the misses of those to come overlap too. */
    public int add(NumberedKeySet other, int row) {
        if (row % KeyList.CAPACITY == 0
                && size >= MIN_SIZE_TO_FETCH_AHEAD
                && other.size - row >= KeyList.CAPACITY
                && other.offsets.word(row + (long) KeyList.CAPACITY) - other.offsets.word(row) <= MAX_FETCHED_BYTES) {
            fetchAhead(other, row);
        }
        return add(copyOf(other, row, row + 1), 0, other.length(row));
    }

    /** The key's row, or {@link #ABSENT}. */
    public int find(byte[] key, int from, int length) {
        return (int) slots.word(slotOf(HASHER.hashBytesToLong(key, from, length), key, from, length)) - 1;
    }

    public int find(byte[] key) {
        return find(key, 0, key.length);
    }

    public int length(int row) {
        return (int) (offsets.word(row + 1L) - offsets.word(row));
    }

    public void copy(int row, byte[] target, int at) {
        bytes.read(offsets.word(row), target, at, length(row));
    }

    public byte[] get(int row) {
        byte[] key = new byte[length(row)];
        copy(row, key, 0);
        return key;
    }

    /** Orders two rows by their unsigned bytes, which for a {@link GroupKeyBuilder} is the order of its columns. */
    public int compare(int row, int other) {
        return bytes.compare(offsets.word(row), offsets.word(row + 1L), offsets.word(other), offsets.word(other + 1L));
    }

    /** The key's four bytes from that place on, the first one highest. Those beyond its end are 0. */
    int fourBytes(int row, int at) {
        long start = offsets.word(row) + at;
        long end = offsets.word(row + 1L);
        int four = 0;
        for (long next = start; next < start + Integer.BYTES; next++) {
            four = four << 8 | (next < end ? bytes.byteAt(next) & 0xff : 0);
        }
        return four;
    }

    /** The keys so far, at no cost, for another thread to read by row. It cannot find or add. */
    public NumberedKeySet snapshot() {
        var snapshot = new NumberedKeySet();
        snapshot.bytes = bytes;
        snapshot.offsets = offsets;
        snapshot.slots = new Slab(0);
        snapshot.lineage = lineage;
        snapshot.size = size;
        return snapshot;
    }

    private long slotOf(long hash, byte[] key, int from, int length) {
        long mask = (1L << slotBits) - 1;
        for (long slot = hash >>> -slotBits; ; slot = (slot + 1) & mask) {
            long entry = slots.word(slot);
            if (entry == 0) {
                return slot;
            }
            if (haveSameHash(entry, hash) && matches(rowOf(entry), key, from, length)) {
                return slot;
            }
        }
    }

    boolean matches(int row, byte[] key, int from, int length) {
        return length(row) == length && bytes.matches(offsets.word(row), key, from, length);
    }

    /**
     * Notes, by the other's row, the row here of each key for which those entries of its slots stand. It finds the rows by their
     * hashes first, so that the misses of comparing the keys overlap. Only the thread that adds may call it.
     */
    void findAll(long[] entries, NumberedKeySet other, int[] rows) {
        Arrays.fill(rows, ABSENT);
        long[] hits = new long[ENTRIES_AHEAD];
        int[] ours = new int[ENTRIES_AHEAD];
        int[] theirs = new int[ENTRIES_AHEAD];
        for (int from = 0; from < entries.length; from += ENTRIES_AHEAD) {
            int to = Math.min(entries.length, from + ENTRIES_AHEAD);
            for (int at = from; at < to; at++) {
                fetched += slots.word(entries[at] >>> -slotBits);
            }
            int count = 0;
            for (int at = from; at < to; at++) {
                hits[count] = entries[at];
                theirs[count] = rowOf(entries[at]);
                ours[count] = firstRowWith(entries[at]);
                count += ours[count] == ABSENT ? 0 : 1;
            }
            fetchAhead(ours, 0, count);
            other.fetchAhead(theirs, 0, count);
            for (int hit = 0; hit < count; hit++) {
                rows[theirs[hit]] = findKeyOf(hits[hit], other);
            }
        }
    }

    private int findKeyOf(long wanted, NumberedKeySet other) {
        int row = rowOf(wanted);
        long mask = (1L << slotBits) - 1;
        for (long slot = wanted >>> -slotBits; ; slot = (slot + 1) & mask) {
            long entry = slots.word(slot);
            if (entry == 0
                    || (haveSameHash(entry, wanted)
                            && matches(rowOf(entry), copyOf(other, row, row + 1), 0, other.length(row)))) {
                return rowOf(entry);
            }
        }
    }

    /** It has no branch, since no predictor could tell which slots are used. */
    long[] usedSlots() {
        long[] used = new long[size];
        long slot = 0;
        for (int found = 0; found < size; slot++) {
            used[found] = slots.word(slot);
            found += -(int) used[found] >>> 31;
        }
        return used;
    }

    /** It is {@link #ABSENT} for an empty slot. */
    static int rowOf(long entry) {
        return (int) entry - 1;
    }

    static boolean haveSameHash(long entry, long other) {
        return ((entry ^ other) & HASH_BITS) == 0;
    }

    static Slab rehashed(Slab old, int bits) {
        var larger = new Slab(8L << bits);
        for (long i = 0; i < old.size() / 8; i++) {
            long entry = old.word(i);
            if (entry != 0) {
                insert(entry, larger, bits);
            }
        }
        return larger;
    }

    static void insert(long entry, Slab slots, int bits) {
        long mask = (1L << bits) - 1;
        long slot = entry >>> -bits;
        while (slots.word(slot) != 0) {
            slot = (slot + 1) & mask;
        }
        slots.setWord(slot, entry);
    }

    void replaceSlabs(UnaryOperator<Slab> byEqualSlab) {
        bytes = byEqualSlab.apply(bytes);
        offsets = byEqualSlab.apply(offsets);
        slots = byEqualSlab.apply(slots);
    }
}
