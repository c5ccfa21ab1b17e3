package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.CostlyViews;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.links.SiteReceiverRegistry;
import skycube.hub.model.CpuMeter;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.QueryCost;
import skycube.hub.model.QuerySuspension;
import skycube.hub.model.StandingQuery;
import skycube.wire.QueryDefinition;

/** Describes standing queries at one moment. It remembers what it has worked out for a view, so it is used at once and dropped. */
public final class QueryDescriber {
    /** A list gives each query's bytes by site only up to this many pairs. Sixty sites and 400 queries are within it. */
    static final long MOST_PAIRS = 25_000;

    private final SharedPlans plans;
    private final CostlyViews costlyViews;
    private final SiteReceiverRegistry sites;
    private final LookupIndex lookups;
    private final Now now;

    private final Map<Long, Integer> usersByView = new HashMap<>();
    private @Nullable LongUnaryOperator bytesByView;

    public QueryDescriber(
            SharedPlans plans, CostlyViews costlyViews, SiteReceiverRegistry sites, LookupIndex lookups, Now now) {
        this.lookups = lookups;
        this.costlyViews = costlyViews;
        this.plans = plans;
        this.sites = sites;
        this.now = now;
    }

    public StandingQuery describe(String name, QueryDefinition definition) {
        return describe(name, definition, true);
    }

    public List<StandingQuery> describeAll(SortedMap<String, QueryDefinition> byName) {
        boolean isBySite = (long) byName.size() * sites.all().size() <= MOST_PAIRS;
        return byName.entrySet().stream()
                .map(query -> describe(query.getKey(), query.getValue(), isBySite))
                .toList();
    }

    /** Each view's cost and each plan's is divided among the parts of the standing queries that use it. */
    public List<QueryCost> costsOf(SortedMap<String, QueryDefinition> byName, CpuMeter cpu) {
        var viewsByName = new TreeMap<String, List<SharedPlans.PartView>>();
        var users = new HashMap<Long, Integer>();
        byName.forEach((name, query) -> viewsByName.put(name, viewsOf(query)));
        viewsByName.values().stream().flatMap(List::stream).forEach(view -> {
            users.merge(view.id(), 1, Integer::sum);
            users.merge(view.plan().fingerprint(), 1, Integer::sum);
        });
        var costs = new ArrayList<QueryCost>();
        byName.forEach((name, query) -> {
            double bytes = 0;
            double millis = cpu.millisPerMinute(query.id());
            for (SharedPlans.PartView view : viewsByName.getOrDefault(name, List.of())) {
                long plan = view.plan().fingerprint();
                millis += cpu.millisPerMinute(plan) / users.getOrDefault(plan, 1);
                for (Map.Entry<Long, Double> share : view.shares().entrySet()) {
                    double own = share.getValue() / users.getOrDefault(view.id(), 1);
                    bytes += own * bytesAtAllSites(share.getKey());
                    millis += own * cpu.millisPerMinute(share.getKey());
                }
            }
            costs.add(new QueryCost(name, query.owner(), (long) Math.ceil(bytes), millis));
        });
        return costs;
    }

    private List<SharedPlans.PartView> viewsOf(QueryDefinition query) {
        return query.parts().stream()
                .flatMap(part -> plans.viewOf(part).stream())
                .toList();
    }

    /** What those queries and those other views have lately cost on all links. Each view counts once. */
    public long bytesPerMinute(Stream<QueryDefinition> queries, Set<Long> otherViews) {
        Map<Long, Double> shares =
                sharesOf(queries.flatMap(query -> viewsOf(query).stream()).toList());
        otherViews.forEach(view -> shares.put(view, 1.0));
        return sum(shares, this::bytesAtAllSites);
    }

    /** A view that no query uses any more is still measured for a minute. */
    public long bytesPerMinute(long view) {
        return bytesPerMinute(plans.usersOf(view).stream(), Set.of(view));
    }

    /** The view and its cost are those of all the query's parts together. */
    private StandingQuery describe(String name, QueryDefinition definition, boolean isBySite) {
        List<QueryDefinition> parts = definition.parts();
        List<SharedPlans.PartView> views = viewsOf(definition);
        int users = views.stream()
                .map(SharedPlans.PartView::id)
                .distinct()
                .mapToInt(view -> usersByView.computeIfAbsent(view, plans::queriesOf))
                .sum();
        return new StandingQuery(
                name,
                definition,
                plans.viewTextOf(definition),
                users - views.size(),
                bytesOf(views, isBySite),
                parts.stream()
                        .flatMap(part -> plans.suspensionOf(part).stream())
                        .findFirst()
                        .or(() -> costlyViews.suspensionOf(idsOf(views)))
                        .or(() -> lackOfLookup(definition)));
    }

    private Optional<QuerySuspension> lackOfLookup(QueryDefinition definition) {
        return definition
                .cut()
                .filter(cut -> cut.hasOuterSql()
                        && cut.lookups().stream()
                                .anyMatch(id -> lookups.whole(id).isEmpty()))
                .map(_ -> new QuerySuspension(
                        "this hub lacks its version of a lookup. If that lasts, replace the query by its own text",
                        List.of()));
    }

    private SortedMap<String, Long> bytesOf(List<SharedPlans.PartView> views, boolean isBySite) {
        Map<Long, Double> shares = sharesOf(views);
        var bytes = new TreeMap<String, Long>();
        if (isBySite) {
            sites.all().stream()
                    .filter(site -> views.stream()
                            .anyMatch(view -> view.plan().covers(site.site().place())))
                    .forEach(site -> bytes.put(
                            site.site().name(), sum(shares, id -> site.traffic().bytesPerMinute(id, now))));
        } else {
            bytes.put(StandingQuery.ALL_SITES, sum(shares, this::bytesAtAllSites));
        }
        return bytes;
    }

    private long bytesAtAllSites(long view) {
        bytesByView = bytesByView != null ? bytesByView : sites.bytesPerMinuteByView(now);
        return bytesByView.applyAsLong(view);
    }

    /** By the id on the link, the part of its bytes that falls to those views. A bundle's are divided among its members. */
    private static Map<Long, Double> sharesOf(List<SharedPlans.PartView> views) {
        var shares = new TreeMap<Long, Double>();
        var counted = new HashSet<List<Long>>();
        views.forEach(view -> view.shares().forEach((id, share) -> {
            if (counted.add(List.of(view.id(), id))) {
                shares.merge(id, share, (some, more) -> Math.min(1, some + more));
            }
        }));
        return shares;
    }

    private static long sum(Map<Long, Double> shares, LongUnaryOperator bytesOf) {
        return (long) Math.ceil(shares.entrySet().stream()
                .mapToDouble(share -> share.getValue() * bytesOf.applyAsLong(share.getKey()))
                .sum());
    }

    private static Set<Long> idsOf(List<SharedPlans.PartView> views) {
        return views.stream().flatMap(view -> view.reportedAs().stream()).collect(Collectors.toSet());
    }
}
