package skycube.hub.answers;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.hub.model.QuerySuspension;

/**
 * Remembers which sites have lately found a view too costly. That only explains why answers lack them, since the hub
 * goes on asking.
 */
public final class CostlyViews {
    /** A site tries again after a minute, and may take some seconds to fail. */
    private static final long REMEMBERED_MILLIS = 90_000;

    private static final int MOST_FOR_A_VIEW = 10_000;

    private record Refusal(String site, Span window) {}

    /** When each refusal was last heard, the oldest first. */
    private final Map<Long, SequencedMap<Refusal, Long>> byView = new HashMap<>();

    void note(String site, WindowId id, Now now) {
        SequencedMap<Refusal, Long> heardAt = byView.computeIfAbsent(id.view(), _ -> new LinkedHashMap<>());
        heardAt.putLast(new Refusal(site, id.window()), now.elapsed());
        if (heardAt.size() > MOST_FOR_A_VIEW) {
            heardAt.pollFirstEntry();
        }
    }

    void forgetOld(Now now) {
        byView.values().forEach(heardAt -> heardAt.values().removeIf(at -> now.since(at) > REMEMBERED_MILLIS));
        byView.values().removeIf(Map::isEmpty);
    }

    public Set<String> sitesThatRefuse(Collection<Long> views, Span window) {
        return refusalsOf(views)
                .filter(refusal -> refusal.window.equals(window))
                .map(Refusal::site)
                .collect(Collectors.toSet());
    }

    public Optional<QuerySuspension> suspensionOf(Collection<Long> views) {
        return refusalsOf(views)
                .findFirst()
                .map(first -> new QuerySuspension(
                        "an expression over the records needs too much time or memory at the site " + first.site,
                        refusalsOf(views)
                                .map(refusal -> refusal.window.start())
                                .distinct()
                                .sorted()
                                .limit(QuerySuspension.MOST_WINDOWS)
                                .toList()));
    }

    private Stream<Refusal> refusalsOf(Collection<Long> views) {
        return views.stream()
                .flatMap(view -> Stream.ofNullable(byView.get(view)))
                .flatMap(heardAt -> heardAt.keySet().stream());
    }
}
