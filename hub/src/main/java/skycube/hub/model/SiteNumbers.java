package skycube.hub.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Numbers the sites, so that a set of them is a few words to compare or combine. A site keeps its number for as long as the
 * process runs. Workers may look numbers up while the hub's thread waits for them.
 */
public final class SiteNumbers {
    private final Map<String, Integer> numbers = new HashMap<>();
    private final List<String> names = new ArrayList<>();
    private final HubThread thread;

    public SiteNumbers(HubThread thread) {
        this.thread = thread;
    }

    public int of(String site) {
        return numbers.computeIfAbsent(site, _ -> {
            thread.check();
            names.add(site);
            return names.size() - 1;
        });
    }

    /** The site's number, or -1 if it has none yet.  */
    public int find(String site) {
        return numbers.getOrDefault(site, -1);
    }

    public String nameOf(int number) {
        return names.get(number);
    }

    public BitSet setOf(Stream<String> sites) {
        var set = new BitSet();
        sites.forEach(site -> set.set(of(site)));
        return set;
    }

    public Stream<String> namesOf(BitSet set) {
        return set.stream().mapToObj(names::get);
    }

    public static BitSet both(BitSet one, BitSet other) {
        var both = (BitSet) one.clone();
        both.and(other);
        return both;
    }
}
