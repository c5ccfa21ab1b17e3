package skycube.hub.asks;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Name;

/** The groups that one evaluation wants many sites to keep current. What is new in it is worked out once for them all. */
public final class Watch {
    private final List<Name> names;
    private final Map<List<Name>, List<Name>> newsSince = new IdentityHashMap<>();

    public Watch(List<Name> names) {
        this.names = names;
    }

    List<Name> names() {
        return names;
    }

    synchronized List<Name> beyond(List<Name> earlier) {
        return newsSince.computeIfAbsent(earlier, _ -> {
            var known = new HashSet<>(earlier);
            return names.stream().filter(name -> !known.contains(name)).toList();
        });
    }
}
