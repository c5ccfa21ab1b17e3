package skycube.hub.evidence;

import java.util.BitSet;
import java.util.List;
import skycube.cube.GroupKeyBuilder;
import skycube.wire.KeyBloomFilter;

/** Counts for each slot how many of some {@link KeyBloomFilter}s have it. It adds 64 slots at a time, so 300 filters take tens of milliseconds. */
public final class BloomFilterSlotCounts {
    private final int bits;

    /** For each binary digit of the counts, the lowest first, one bit for each slot. */
    private final long[][] digits;

    public BloomFilterSlotCounts(List<KeyBloomFilter> filters) {
        bits = filters.stream().mapToInt(KeyBloomFilter::bits).max().orElse(KeyBloomFilter.MIN_BITS);
        digits = new long[Integer.SIZE - Integer.numberOfLeadingZeros(filters.size())][(1 << bits) / Long.SIZE];
        filters.forEach(filter -> add(filter.slotsAt(bits).toLongArray()));
    }

    int of(GroupKeyBuilder key) {
        int slot = KeyBloomFilter.slotOf(key, bits);
        int count = 0;
        for (int digit = 0; digit < digits.length; digit++) {
            count |= (int) (digits[digit][slot / Long.SIZE] >>> slot & 1) << digit;
        }
        return count;
    }

    int greatest() {
        int count = 0;
        for (int digit = digits.length - 1; digit >= 0; digit--) {
            count |= above((count | 1 << digit) - 1).slots().isEmpty() ? 0 : 1 << digit;
        }
        return count;
    }

    /** Returns the slots that more than so many filters have. */
    public KeyBloomFilter above(int count) {
        long[] greater = new long[(1 << bits) / Long.SIZE];
        for (int digit = 0; count >> digits.length == 0 && digit < digits.length; digit++) {
            boolean isSet = (count >> digit & 1) == 1;
            for (int word = 0; word < greater.length; word++) {
                greater[word] = isSet ? greater[word] & digits[digit][word] : greater[word] | digits[digit][word];
            }
        }
        return new KeyBloomFilter(bits, BitSet.valueOf(greater));
    }

    private void add(long[] words) {
        for (long[] digit : digits) {
            for (int word = 0; word < words.length; word++) {
                long carry = digit[word] & words[word];
                digit[word] ^= words[word];
                words[word] = carry;
            }
        }
    }
}
