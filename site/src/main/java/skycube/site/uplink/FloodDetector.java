package skycube.site.uplink;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.Supplier;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;

/**
 * Tells whether a window is <em>flooded</em>: it has many groups of a single record, and they are most of its groups.
 * It goes by a fixed sample of the keys. If an attacker avoids that sample, the hubs still declare the window full.
 */
final class FloodDetector {
    /** A flood brings so many in a few seconds. */
    static final int FLOOD_GROUPS = 50_000;

    private static final int KEYS_PER_SAMPLE = 256;

    /** A window with so many groups in its sample, 16 million in all, is flooded whatever they hold. */
    private static final int MOST_SAMPLES = 1 << 16;

    /** A table with fewer groups is no flood's. Most of a site's tables are that small. */
    private static final int LEAST_GROUPS = 1_000;

    private static final int RECURRENCES = 8;

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final Long2LongOpenHashMap recordsByHash = new Long2LongOpenHashMap(0);
    private int singles;
    private boolean isFlooded;
    private boolean followsFlood;

    /**
     * Whether the groups are mostly combinations of a few names. Frames spell each name once, and pages would spell it again
     * and again.
     */
    static boolean haveRecurringNames(KeyedTotals groups, ViewShape shape) {
        var seen = new LongOpenHashSet();
        var key = new GroupKeyBuilder();
        long distinctBytes = 0;
        for (int row = 0; row < groups.size(); row++) {
            byte[] bytes = key.clear().encoded(groups.keys(), row).bytes();
            int at = 0;
            for (Column.Type type : shape.keys()) {
                int length = GroupKeyBuilder.skip(type, bytes, at) - at;
                distinctBytes += seen.add(HASHER.hashBytesToLong(bytes, at, length)) ? length : 0;
                at += length;
            }
        }
        return RECURRENCES * distinctBytes < groups.keys().keyBytes();
    }

    /** A window stays flooded. */
    boolean isFlooded() {
        return isFlooded;
    }

    /** The window before it was flooded. */
    void expectFlood() {
        followsFlood = true;
    }

    /** Whether it is flooded, or the flood of the window before it seems to go on. */
    boolean isLikelyFlooded() {
        return isFlooded || (followsFlood && areMostSingle());
    }

    /** Returns the records of those groups that are in the sample, by their keys' hashes. */
    static Long2LongMap sampleOf(KeyedTotals groups) {
        if (groups.size() < LEAST_GROUPS) {
            return Long2LongMaps.EMPTY_MAP;
        }
        var sample = new Long2LongOpenHashMap();
        var key = new GroupKeyBuilder();
        for (int row = 0; row < groups.size(); row++) {
            key.clear().encoded(groups.keys(), row);
            long hash = HASHER.hashBytesToLong(key.bytes(), 0, key.length());
            if (hash % KEYS_PER_SAMPLE == 0) {
                sample.addTo(hash, groups.get(row, 0));
            }
        }
        return sample;
    }

    /** Adds what another has seen of a part of the window. One that has fired has stopped looking. */
    void add(FloodDetector part) {
        add(() -> part.recordsByHash);
        isFlooded |= part.isFlooded;
    }

    void add(Supplier<Long2LongMap> sample) {
        if (isFlooded) {
            return;
        }
        sample.get().forEach((hash, records) -> {
            long before = recordsByHash.addTo(hash, records);
            singles += (before + records == 1 ? 1 : 0) - (before == 1 ? 1 : 0);
        });
        isFlooded =
                (singles > FLOOD_GROUPS / KEYS_PER_SAMPLE && areMostSingle()) || recordsByHash.size() > MOST_SAMPLES;
    }

    private boolean areMostSingle() {
        return 3 * singles > 2 * recordsByHash.size();
    }
}
