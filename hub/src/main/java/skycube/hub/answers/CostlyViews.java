package skycube.hub.answers;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.hub.model.Suspension;

/** Which sites have lately found a view too costly. It only explains why answers lack them, since the hub goes on asking. */
public final class CostlyViews {
    /** A site tries again after a minute, and may take some seconds to fail. */
    private static final long REMEMBERED_MILLIS = 90_000;

    private record Refusal(Span window, long at) {}

    private final Map<Long, SortedMap<String, Refusal>> byViewAndSite = new HashMap<>();

    void note(String site, WindowId id, Now now) {
        byViewAndSite
                .computeIfAbsent(id.view(), _ -> new TreeMap<>())
                .put(site, new Refusal(id.window(), now.elapsed()));
    }

    void forgetOld(Now now) {
        byViewAndSite
                .values()
                .forEach(bySite -> bySite.values().removeIf(refusal -> now.since(refusal.at) > REMEMBERED_MILLIS));
        byViewAndSite.values().removeIf(Map::isEmpty);
    }

    /** Those whose latest refusal is of that window. */
    public Set<String> sitesThatRefuse(Collection<Long> views, Span window) {
        SortedMap<String, Refusal> refusals = refusalsOf(views);
        refusals.values().removeIf(refusal -> !refusal.window.equals(window));
        return refusals.keySet();
    }

    public Optional<Suspension> suspensionOf(Collection<Long> views) {
        SortedMap<String, Refusal> refusals = refusalsOf(views);
        return refusals.isEmpty()
                ? Optional.empty()
                : Optional.of(new Suspension(
                        "an expression over the records needs too much time or memory at %d of the sites, such as %s"
                                .formatted(refusals.size(), refusals.firstKey()),
                        refusals.values().stream()
                                .map(refusal -> refusal.window.start())
                                .distinct()
                                .sorted()
                                .limit(Suspension.MOST_WINDOWS)
                                .toList()));
    }

    private SortedMap<String, Refusal> refusalsOf(Collection<Long> views) {
        var all = new TreeMap<String, Refusal>();
        views.forEach(view -> all.putAll(byViewAndSite.getOrDefault(view, new TreeMap<>())));
        return all;
    }
}
