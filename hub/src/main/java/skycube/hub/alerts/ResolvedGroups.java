package skycube.hub.alerts;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;

/**
 * Remembers which window resolved each of a rule's recent alerts, so that neither it nor an older window raises the
 * alert again. When it is full it forgets the oldest, and from then on lets no window that old raise any alert. Windows
 * are known by their ends.
 */
final class ResolvedGroups {
    /** The window that resolved each group, by the group's digest, oldest first. */
    private final LinkedHashMap<Long, Long> resolvedBy = new LinkedHashMap<>();

    private long floor;
    private long newest;

    /** @param floor windows that end by then raise nothing */
    ResolvedGroups(long floor) {
        this.floor = floor;
        newest = floor;
    }

    int size() {
        return resolvedBy.size();
    }

    boolean mayRaise(Supplier<List<String>> group, long windowEnd) {
        return windowEnd > newest
                || (windowEnd > floor && windowEnd > resolvedBy.getOrDefault(digest(group.get()), floor));
    }

    void add(List<String> group, long windowEnd) {
        resolvedBy.putLast(digest(group), windowEnd);
        newest = Math.max(newest, windowEnd);
    }

    void trimTo(int room) {
        while (resolvedBy.size() > room) {
            Map.Entry<Long, Long> oldest = resolvedBy.pollFirstEntry();
            floor = Math.max(floor, oldest.getValue());
        }
    }

    void write(ByteWriter out) {
        out.signed(floor).varint(resolvedBy.size());
        resolvedBy.forEach((group, windowEnd) -> out.fixed(group).signed(windowEnd));
    }

    static ResolvedGroups read(ByteReader in) {
        var groups = new ResolvedGroups(in.signed());
        for (int left = in.count(); left > 0; left--) {
            long group = in.fixed();
            long windowEnd = in.signed();
            groups.resolvedBy.put(group, windowEnd);
            groups.newest = Math.max(groups.newest, windowEnd);
        }
        return groups;
    }

    private static long digest(List<String> group) {
        var out = new ByteWriter();
        return Digest.of(out.list(group, out::text).toArray());
    }
}
