package skycube.cube;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The key that a {@link GroupKeyBuilder} has built, as a value. Only the few keys that are handled one by one take this
 * form.
 */
public final class GroupKey implements Comparable<GroupKey> {
    private final byte[] bytes;

    public GroupKey(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Not a copy: do not write to it. */
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int compareTo(GroupKey other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof GroupKey name && Arrays.equals(bytes, name.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return new String(bytes, UTF_8).replace('\0', '|');
    }
}
