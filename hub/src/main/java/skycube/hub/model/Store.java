package skycube.hub.model;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A hub's disk: byte strings by key, in unsigned order. Safe for any thread. A failure throws, and stops the hub. */
public interface Store {
    byte @Nullable [] get(byte[] key);

    /** Visits the entries whose keys begin so, in order. */
    void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor);

    /** The first key that begins so and is not before {@code from}, if there is one. */
    default byte @Nullable [] firstKeyFrom(byte[] prefix, byte[] from) {
        var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
        scan(prefix, (key, _) -> keys.add(key));
        return keys.ceiling(from);
    }

    /**
     * Applies the changes in order, all or none. A crash may lose the newest writes since {@link #sync}, but leaves no
     * gap.
     */
    void write(List<Change> changes);

    void sync();

    /** Whether its latest syncs have all taken so long that a hub may not keep up with the sites. */
    default boolean isSlow() {
        return false;
    }

    /** The room that is left on its disk, to which large windows spill too. */
    default long freeBytes() {
        return Long.MAX_VALUE;
    }

    /** Whether it is known to hold all that the hub wrote when it last served, and so to be no old copy. */
    default boolean isKnownCurrent() {
        return false;
    }

    /** Whether the hub is known to have made writes that it lacks. After a reboot, neither this nor the opposite is known. */
    default boolean isKnownOld() {
        return false;
    }

    /** The hub has caught up, so its next start may take this store for current. */
    default void markCurrent() {}

    sealed interface Change {}

    record Put(byte[] key, byte[] value) implements Change {}

    /** Deletes every key that begins so. */
    record Delete(byte[] prefix) implements Change {}

    /** Deletes that one key. Unlike a {@link Delete}, it reads nothing. */
    record Remove(byte[] key) implements Change {}
}
