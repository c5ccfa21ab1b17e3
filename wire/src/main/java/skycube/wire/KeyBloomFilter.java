package skycube.wire;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.BitSet;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PooledZstd;

/**
 * A Bloom filter with one hash, the same at all nodes. It tells a hub which keys a site surely does not withhold, for a few bits a key.
 *
 * <pre>
 * bits, the length of the slots' bytes, those bytes under zstd
 * </pre>
 *
 * @param bits it has two to the power of so many slots
 * @param slots never changed
 */
public record KeyBloomFilter(int bits, BitSet slots) {
    public static final int MIN_BITS = 6;

    /** A megabyte, which takes four seconds on the thinnest link that is promised fresh answers. */
    public static final int MAX_BITS = 23;

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    public static KeyBloomFilter empty(int bits) {
        return new KeyBloomFilter(bits, new BitSet());
    }

    public static int slotOf(GroupKeyBuilder key, int bits) {
        return (int) (HASHER.hashBytesToLong(key.bytes(), 0, key.length()) >>> (Long.SIZE - bits));
    }

    public KeyBloomFilter complement() {
        var others = (BitSet) slots.clone();
        others.flip(0, 1 << bits);
        return new KeyBloomFilter(bits, others);
    }

    /** Returns the filter that passes the keys which both do. */
    public KeyBloomFilter and(KeyBloomFilter other) {
        int finer = Math.max(bits, other.bits);
        var both = (BitSet) slotsAt(finer).clone();
        both.and(other.slotsAt(finer));
        return new KeyBloomFilter(finer, both);
    }

    /** Returns, for reading, the slots of a filter with no fewer bits that passes the same keys. */
    public BitSet slotsAt(int moreBits) {
        int shift = moreBits - bits;
        if (shift == 0) {
            return slots;
        }
        var finer = new BitSet();
        slots.stream().forEach(slot -> finer.set(slot << shift, (slot + 1) << shift));
        return finer;
    }

    public long memoryBytes() {
        return slots.length() / Byte.SIZE;
    }

    public ByteWriter write(ByteWriter out) {
        byte[] plain = slots.toByteArray();
        return out.varint(bits - MIN_BITS).varint(plain.length).bytes(PooledZstd.compress(plain, 0, plain.length));
    }

    public static KeyBloomFilter read(ByteReader in) {
        int bits = MIN_BITS + in.below(MAX_BITS - MIN_BITS + 1);
        int length = in.below((1 << bits) / Byte.SIZE + 1);
        byte[] packed = in.bytes();
        return new KeyBloomFilter(bits, BitSet.valueOf(PooledZstd.decompress(packed, 0, packed.length, length)));
    }
}
