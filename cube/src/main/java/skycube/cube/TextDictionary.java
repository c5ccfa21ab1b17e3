package skycube.cube;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.security.SecureRandom;
import java.util.Arrays;

/** Numbers the distinct texts of one column of a batch, in the order of their first appearance. */
public final class TextDictionary {
    /** Texts come from the open internet, so nobody may know which collide. No output depends on the seed. */
    private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

    private static final int FETCHED_AT_ONCE = 64;
    /** The texts of a dictionary up to this size are still in the cache from when they were added. */
    private static final int MAX_CACHED_ENTRIES = 8_192;

    /** Open addressing, at most a quarter full. A slot is 0, or half of the hash above the entry's number plus 1. */
    private long[] slots = new long[64];

    private byte[] bytes = new byte[256];
    private int[] offsets = new int[slots.length / 4 + 1];
    private int entries;
    /** For each text that is being looked up, first its hash and then its entry. */
    private int[] found = {};
    /** Java has no prefetch, so what is fetched ahead is summed into this, which keeps the reads. */
    @SuppressWarnings("unused")
    private long fetched;

    /** Returns the entry of each of so many texts, which lie one after another. The array is only lent. */
    public int[] entriesOf(byte[] texts, int[] textOffsets, int count) {
        if (entries == 0) {
            Arrays.fill(slots, 0); // Now, and not in clear(), since it also brings the table into this core's cache.
        }
        found = found.length >= count ? found : new int[count + count / 2];
        for (int from = 0; from < count; from += FETCHED_AT_ONCE) {
            int to = Math.min(count, from + FETCHED_AT_ONCE);
            for (int text = from; text < to; text++) {
                found[text] = (int)
                        HASHER.hashBytesToLong(texts, textOffsets[text], textOffsets[text + 1] - textOffsets[text]);
            }
            fetchAhead(from, to);
            for (int text = from; text < to; text++) {
                found[text] = entryOf(found[text], texts, textOffsets[text], textOffsets[text + 1]);
            }
        }
        return found;
    }

    /** Reads what looking those texts up will read, step by step, so that the misses of the cache overlap. */
    private void fetchAhead(int from, int to) {
        long sum = 0;
        for (int text = from; text < to; text++) {
            sum += likelyEntry(text);
        }
        for (int text = from; text < to && entries > MAX_CACHED_ENTRIES; text++) {
            sum += offsets[likelyEntry(text)];
        }
        for (int text = from; text < to && entries > MAX_CACHED_ENTRIES; text++) {
            sum += bytes[Math.min(offsets[likelyEntry(text)], bytes.length - 1)];
        }
        fetched = sum;
    }

    private int likelyEntry(int text) {
        return Math.max(0, (int) slots[found[text] & (slots.length - 1)] - 1);
    }

    private int entryOf(int hash, byte[] text, int from, int to) {
        int mask = slots.length - 1;
        int at = hash & mask;
        for (long slot = slots[at]; slot != 0; slot = slots[at]) {
            int entry = (int) slot - 1;
            if ((int) (slot >>> 32) == hash
                    && Arrays.equals(bytes, offsets[entry], offsets[entry + 1], text, from, to)) {
                return entry;
            }
            at = (at + 1) & mask;
        }
        slots[at] = (long) hash << 32 | (entries + 1);
        return append(text, from, to - from);
    }

    /** Two texts whose 64 bits of hash are equal count as equal, so it errs only towards false, and next to never. */
    static boolean areDistinct(Batch.Texts texts) {
        var hashes = new LongOpenHashSet(texts.entries(), 0.4f);
        int[] offsets = texts.offsets();
        for (int entry = 0; entry < texts.entries(); entry++) {
            hashes.add(HASHER.hashBytesToLong(texts.bytes(), offsets[entry], offsets[entry + 1] - offsets[entry]));
        }
        return hashes.size() == texts.entries();
    }

    public Batch.Texts toTexts(int[] codes) {
        return new Batch.Texts(
                entries, Arrays.copyOf(bytes, offsets[entries]), Arrays.copyOf(offsets, entries + 1), codes);
    }

    void clear() {
        if (entries > 0 && slots.length > 64 * (entries + 16)) {
            slots = new long[slots.length / 4]; // One huge batch must not make all later ones pay for clearing.
        }
        entries = 0;
    }

    private int append(byte[] text, int from, int length) {
        int start = offsets[entries];
        if (start + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(start + length, 2 * bytes.length));
        }
        System.arraycopy(text, from, bytes, start, length);
        offsets[++entries] = start + length;
        if (4 * entries == slots.length) {
            grow();
        }
        return entries - 1;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        offsets = Arrays.copyOf(offsets, slots.length / 4 + 1);
        int mask = slots.length - 1;
        for (long slot : old) {
            if (slot != 0) {
                int at = (int) (slot >>> 32) & mask;
                while (slots[at] != 0) {
                    at = (at + 1) & mask;
                }
                slots[at] = slot;
            }
        }
    }
}
