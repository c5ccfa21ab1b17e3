package skycube.wire;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A {@link Catalog}'s entries of one kind, by a number. It is immutable, and shares its tree with the map that it was made from. It
 * also knows which numbers the last steps have changed, so neither a change nor finding it again costs more in a larger map.
 */
final class CatalogEntryMap {
    static final CatalogEntryMap EMPTY = new CatalogEntryMap(TreePMap.empty(), 0, new Step(0, null, 0));

    /** After this many steps the earlier ones are forgotten, and one comparison goes through all entries. */
    private static final int STEPS_KEPT = 256;

    /** Steps are compared by identity. */
    private static final class Step {
        final long key;
        final @Nullable Step previous;
        final int depth;

        Step(long key, @Nullable Step previous, int depth) {
            this.key = key;
            this.previous = previous;
            this.depth = depth;
        }

        Step then(long changed) {
            return depth < STEPS_KEPT ? new Step(changed, this, depth + 1) : new Step(changed, null, 0);
        }
    }

    private final TreePMap<Long, SignedEntry> entries;
    private final long digest;
    private final Step last;

    private CatalogEntryMap(TreePMap<Long, SignedEntry> entries, long digest, Step last) {
        this.entries = entries;
        this.digest = digest;
        this.last = last;
    }

    NavigableMap<Long, SignedEntry> entries() {
        return entries;
    }

    /** The sum of the entries' digests. */
    long digest() {
        return digest;
    }

    @Nullable
    SignedEntry get(long key) {
        return entries.get(key);
    }

    CatalogEntryMap with(long key, SignedEntry entry) {
        return new CatalogEntryMap(entries.plus(key, entry), digest - digestAt(key) + entry.digest(), last.then(key));
    }

    /** Drops those of the entries from the first number to the last that pass the test. */
    CatalogEntryMap without(long first, long lastKey, Predicate<SignedEntry> isDropped) {
        CatalogEntryMap rest = this;
        for (Long key = entries.ceilingKey(first); key != null && key <= lastKey; key = entries.higherKey(key)) {
            if (isDropped.test(requireNonNull(get(key)))) {
                rest = new CatalogEntryMap(rest.entries.minus(key), rest.digest - digestAt(key), rest.last.then(key));
            }
        }
        return rest;
    }

    /** The entries that the earlier map does not have, in the order of their numbers. */
    Stream<SignedEntry> addedSince(CatalogEntryMap earlier) {
        return unlike(earlier, keysChangedSince(earlier).orElseGet(entries::keySet));
    }

    /** The entries of the earlier map that this one no longer has. */
    Stream<SignedEntry> removedSince(CatalogEntryMap earlier) {
        return earlier.unlike(this, keysChangedSince(earlier).orElseGet(earlier.entries::keySet));
    }

    private Stream<SignedEntry> unlike(CatalogEntryMap other, Set<Long> keys) {
        return keys.stream().flatMap(key -> Stream.ofNullable(get(key)).filter(mine -> !mine.equals(other.get(key))));
    }

    /** Empty unless this map is known to have been made from that one. */
    private Optional<Set<Long>> keysChangedSince(CatalogEntryMap earlier) {
        var keys = new ArrayList<Long>();
        for (Step step = last; step != null; step = step.previous) {
            if (step == earlier.last) {
                return Optional.of(new TreeSet<>(keys));
            }
            keys.add(step.key);
        }
        return Optional.empty();
    }

    private long digestAt(long key) {
        return get(key) instanceof SignedEntry entry ? entry.digest() : 0;
    }
}
