package skycube.hub.asks;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.GroupKey;

/** The groups that one evaluation wants many sites to keep current. What is new in it is worked out once for them all. */
public final class WatchedGroups {
    private final List<GroupKey> names;
    private final Map<List<GroupKey>, List<GroupKey>> newsSince = new IdentityHashMap<>();

    public WatchedGroups(List<GroupKey> names) {
        this.names = names;
    }

    List<GroupKey> names() {
        return names;
    }

    synchronized List<GroupKey> beyond(List<GroupKey> earlier) {
        return newsSince.computeIfAbsent(earlier, _ -> {
            var known = new HashSet<>(earlier);
            return names.stream().filter(name -> !known.contains(name)).toList();
        });
    }
}
