package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.ViewDemand;

/**
 * Keeps the views of a query with several parts in step. Another query may have one of them reported more often, and the parts
 * would then be at different positions most of the time.
 */
final class SiblingViews {
    /** By view, the queries with several parts that use it. */
    private final Map<Long, List<Long>> queriesByView = new HashMap<>();

    SiblingViews(Map<Long, List<ViewDemand>> demandsByView) {
        demandsByView.forEach((view, demands) -> demands.forEach(demand -> demand.partOf()
                .ifPresent(query -> queriesByView
                        .computeIfAbsent(view, _ -> new ArrayList<>())
                        .add(query))));
    }

    /** Those of the cut's reporters that are due, and those that share a query with one that is, in their order. */
    Stream<ViewReporter> joining(List<ViewReporter> all, Predicate<ViewReporter> isDue, Now now) {
        var reported = new HashSet<Long>();
        Predicate<ViewReporter> joins = view -> view.isInCut()
                && (isDue.test(view) || (!Collections.disjoint(reported, queriesOf(view)) && view.mayReportEarly(now)));
        // A view that joins may bring in the other views of a further query.
        for (int known = -1; known < reported.size() && !queriesByView.isEmpty(); ) {
            known = reported.size();
            all.stream().filter(joins).forEach(view -> reported.addAll(queriesOf(view)));
        }
        return all.stream().filter(joins);
    }

    /** Whether some query has views both among those and outside them. */
    boolean areSplitBy(Collection<ViewReporter> some) {
        Set<Long> ids = some.stream().map(ViewReporter::id).collect(Collectors.toSet());
        Set<Long> queries =
                some.stream().flatMap(view -> queriesOf(view).stream()).collect(Collectors.toSet());
        return queriesByView.entrySet().stream()
                .anyMatch(view -> !ids.contains(view.getKey()) && !Collections.disjoint(queries, view.getValue()));
    }

    private List<Long> queriesOf(ViewReporter view) {
        return queriesByView.getOrDefault(view.id(), List.of());
    }
}
