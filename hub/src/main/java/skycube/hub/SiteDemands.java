package skycube.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import skycube.cube.Column;
import skycube.cube.ReportPace;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.hub.model.BundleIndex;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.SlidingPanePolicy;
import skycube.sql.BundleMember;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.QueryDefinition;
import skycube.wire.RegionPeriod;

/**
 * Derives from the catalog what the standing queries ask of one site, so that this never crosses a link. The site's region
 * comes from the fleet, and never from a topology file. Only one thread may use an instance.
 */
public final class SiteDemands {
    /** A listing must show each group that has 0.02% of the records, and there can be this many of them. */
    static final int LISTING_DEPTH = 5_000;

    /** A site that is asked for log lines looks this often whether it has sealed their span. */
    private static final long LISTING_REFRESH_MILLIS = 1_000;

    private final Function<String, Plan> compiler;
    private final String site;
    private final SortedMap<Long, List<ViewDemand>> byQuery = new TreeMap<>();
    private final Map<Long, BundledDemands> members = new HashMap<>();
    private BundleIndex bundles = BundleIndex.EMPTY;
    private QueryHistories histories = QueryHistories.EMPTY;
    private Catalog known = Catalog.EMPTY;

    public SiteDemands(Function<String, Plan> compiler, String site) {
        this.compiler = compiler;
        this.site = site;
    }

    /** A definition is compiled only if it is new since the last call, or if the fleet has changed. */
    public List<ViewDemand> of(Catalog catalog) {
        if (!catalog.fleet().equals(known.fleet())) {
            byQuery.clear();
            members.clear();
            bundles = BundleIndex.EMPTY;
            histories = QueryHistories.EMPTY;
            known = Catalog.EMPTY;
        }
        Catalog before = known;
        known = catalog;
        QueryHistories.Change change = histories.after(catalog.removedSince(before), catalog.addedSince(before));
        histories = change.after();
        change.removed()
                .forEach(period -> period.definition().parts().forEach(part -> {
                    byQuery.remove(part.id());
                    members.remove(part.id());
                }));
        followBundles(before);
        change.added().forEach(this::add);
        var all = new ArrayList<ViewDemand>(byQuery.size());
        byQuery.values().forEach(demands -> demands.forEach(all::add));
        return all;
    }

    private void followBundles(Catalog before) {
        List<QueryDefinition> removed = BundleIndex.carriersIn(known.removedSince(before));
        List<QueryDefinition> added = BundleIndex.carriersIn(known.addedSince(before));
        if (!removed.isEmpty() || !added.isEmpty()) {
            bundles = bundles.after(removed, added);
            members.forEach(this::putMember);
        }
    }

    private void putMember(long query, BundledDemands demands) {
        byQuery.put(query, demands.under(bundles, known.fleet().map(Fleet::hubs).orElse(List.of())));
    }

    private void add(DefinitionPeriod period) {
        List<QueryDefinition> parts = period.definition().parts();
        boolean isRule = period.definition().alert().isPresent();
        for (QueryDefinition part : parts) {
            Plan plan;
            try {
                plan = compiler.apply(part.sql());
            } catch (RuntimeException | StackOverflowError _) {
                continue; // The hubs report it.
            }
            double roughFrom = isRule ? ViewDemand.NOT_ROUGH : roughFromOf(plan);
            List<ViewDemand> own = demandsOf(part, plan).stream()
                    .map(demand ->
                            parts.size() > 1 ? demand.asPartOf(parts.getFirst().id()) : demand)
                    .map(demand -> within(period, demand))
                    .map(demand -> roughFrom < 0 ? demand : demand.withRoughHistograms(roughFrom))
                    .toList();
            byQuery.put(part.id(), own);
            if (!own.isEmpty() && SlidingPanePolicy.of(part, plan).isEmpty()) {
                BundleMember.of(plan.view())
                        .map(member -> new BundledDemands(member, own))
                        .ifPresent(demands -> {
                            members.put(part.id(), demands);
                            putMember(part.id(), demands);
                        });
            }
        }
    }

    /** The panes of a definition's last window go on beyond that window's start. */
    private static ViewDemand within(DefinitionPeriod period, ViewDemand demand) {
        long beyond = period.definition().windows().length() - demand.windows().length();
        ViewDemand ended = period.isReplaced() ? demand.endingBy(period.until() + beyond) : demand;
        return period.isSettled() ? ended.onRequest() : ended;
    }

    /** A ranking or a threshold may turn on any bucket while the window is open, and so may a rule over a listing. */
    private double roughFromOf(Plan plan) {
        return plan.percentiles().stream()
                .filter(_ -> plan.listsAll()
                        && known.fleet().filter(Feature.RANK_SEARCHES::isOnIn).isPresent())
                .mapToDouble(Plan.Percentile::fractionFromLeast)
                .min()
                .orElse(ViewDemand.NOT_ROUGH);
    }

    /** The list is empty if the query does not concern this site. */
    private List<ViewDemand> demandsOf(QueryDefinition definition, Plan plan) {
        if (plan.usesRegion()) {
            return known.fleet()
                    .flatMap(fleet -> fleet.site(site).map(member -> byPeriod(definition, plan, fleet, member)))
                    .orElse(List.of());
        }
        return plan.covers(new SiteLocation(site, ""))
                ? List.of(demand(definition, plan, plan.view().id(), plan.view(), definition.windows(), Long.MAX_VALUE))
                : List.of();
    }

    private static List<ViewDemand> byPeriod(QueryDefinition definition, Plan plan, Fleet fleet, FleetSite site) {
        var demands = new ArrayList<ViewDemand>();
        for (RegionPeriod period : RegionPeriod.allOf(fleet)) {
            SiteLocation place = site.placeAt(period.from());
            WindowSeries windows = definition.windows().startingFrom(period.from());
            if (windows.first() < period.until() && plan.covers(place)) {
                View view = plan.view().tests(Column.Location.region)
                        ? ViewLocationSpecializer.bind(plan.view(), place)
                        : plan.view();
                demands.add(demand(definition, plan, period.idOf(plan.view()), view, windows, period.until()));
            }
        }
        return demands;
    }

    private static ViewDemand demand(
            QueryDefinition definition, Plan plan, long id, View view, WindowSeries windows, long until) {
        if (plan.listsRecords()) {
            return new ViewDemand(id, view, windows, until, LISTING_REFRESH_MILLIS, true, 0, true)
                    .askedBy(definition.owner());
        }
        boolean whole =
                plan.listsAll() && !definition.bounded() && plan.percentiles().isEmpty();
        int depth = plan.limit().orElse(plan.listsAll() ? LISTING_DEPTH : 100);
        var demand = new ViewDemand(id, view, windows, until, definition.refreshMillis(), whole, depth, plan.listsAll())
                .withUnwatchedPace(unwatchedPaceOf(definition));
        ViewDemand reported =
                SlidingPanePolicy.of(definition, plan).map(demand::byPanes).orElse(demand);
        return definition.isLookBack() ? reported.asOneTime() : reported;
    }

    /** A one-time question lives only while somebody waits for it. A rule needs no such case, since both hubs follow it. */
    private static ReportPace unwatchedPaceOf(QueryDefinition definition) {
        if (definition.isLookBack()) {
            return ReportPace.AT_REFRESH;
        }
        return definition.options().onDemand() ? ReportPace.AT_SEALS : ReportPace.SELDOM;
    }
}
