package skycube.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import skycube.cube.Column;
import skycube.cube.Demand;
import skycube.cube.Place;
import skycube.cube.Series;
import skycube.cube.View;
import skycube.cube.aggregate.Binding;
import skycube.hub.model.Panes;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.Definition;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.RegionPeriod;

/**
 * Derives from the catalog what the standing queries ask of one site, so that this never crosses a link. The site's region
 * comes from the fleet, and never from a topology file. Only one thread may use an instance.
 */
public final class Demands {
    /** A listing must show each group with 0.02% of the records, and there can be this many. */
    static final int LISTING_DEPTH = 5_000;

    /** A site that is asked for log lines looks this often whether it has sealed their span. */
    private static final long LISTING_REFRESH_MILLIS = 1_000;

    private final Function<String, Plan> compiler;
    private final String site;
    private final SortedMap<Long, List<Demand>> byQuery = new TreeMap<>();
    private Catalog known = Catalog.EMPTY;

    public Demands(Function<String, Plan> compiler, String site) {
        this.compiler = compiler;
        this.site = site;
    }

    /** A definition is compiled only if it is new since the last call, or if the fleet has changed. */
    public List<Demand> of(Catalog catalog) {
        if (!catalog.fleet().equals(known.fleet())) {
            byQuery.clear();
            known = Catalog.EMPTY;
        }
        Catalog before = known;
        known = catalog;
        Catalog.livePartsOf(catalog.removedSince(before)).forEach(part -> byQuery.remove(part.id()));
        Catalog.livePartsOf(catalog.addedSince(before)).forEach(part -> byQuery.put(part.id(), compile(part)));
        var all = new ArrayList<Demand>(byQuery.size());
        byQuery.values().forEach(demands -> demands.forEach(all::add));
        return all;
    }

    /** The list is empty if the query does not concern this site, or cannot be compiled, which the hubs report. */
    private List<Demand> compile(Definition definition) {
        Plan plan;
        try {
            plan = compiler.apply(definition.sql());
        } catch (RuntimeException | StackOverflowError _) {
            return List.of();
        }
        if (plan.usesRegion()) {
            return known.fleet()
                    .flatMap(fleet -> fleet.site(site).map(member -> byPeriod(definition, plan, fleet, member)))
                    .orElse(List.of());
        }
        return plan.covers(new Place(site, ""))
                ? List.of(demand(definition, plan, plan.view().id(), plan.view(), definition.windows(), Long.MAX_VALUE))
                : List.of();
    }

    private static List<Demand> byPeriod(Definition definition, Plan plan, Fleet fleet, FleetSite site) {
        var demands = new ArrayList<Demand>();
        for (RegionPeriod period : RegionPeriod.allOf(fleet)) {
            Place place = site.placeAt(period.from());
            Series windows = definition.windows().startingFrom(period.from());
            if (windows.first() < period.until() && plan.covers(place)) {
                View view = plan.view().tests(Column.Location.region) ? Binding.bind(plan.view(), place) : plan.view();
                demands.add(demand(definition, plan, period.idOf(plan.view()), view, windows, period.until()));
            }
        }
        return demands;
    }

    private static Demand demand(Definition definition, Plan plan, long id, View view, Series windows, long until) {
        if (plan.listsRecords()) {
            return new Demand(id, view, windows, until, LISTING_REFRESH_MILLIS, true, 0, true);
        }
        boolean whole =
                plan.listsAll() && !definition.bounded() && plan.percentiles().isEmpty();
        int depth = plan.limit().orElse(plan.listsAll() ? LISTING_DEPTH : 100);
        var demand = new Demand(id, view, windows, until, definition.refreshMillis(), whole, depth, plan.listsAll());
        return Panes.of(definition, plan).map(demand::byPanes).orElse(demand);
    }
}
