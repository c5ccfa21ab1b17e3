package skycube.wire.pages;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys from one byte string up to, but without, another.
 *
 * @param to null if the range has no end
 */
public record KeyRange(byte[] from, byte @Nullable [] to) {
    public static final KeyRange ALL = new KeyRange(new byte[0], null);

    public boolean contains(byte[] key, int length) {
        return !beginsAfter(key, length) && !endsBy(key, length);
    }

    boolean beginsAfter(byte[] key, int length) {
        return Arrays.compareUnsigned(key, 0, length, from, 0, from.length) < 0;
    }

    boolean endsBy(byte[] key, int length) {
        return to != null && Arrays.compareUnsigned(key, 0, length, to, 0, to.length) >= 0;
    }
}
