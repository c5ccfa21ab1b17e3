package skycube.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.hub.model.BundleIndex;
import skycube.sql.BundleMember;
import skycube.wire.Fleet;

/**
 * What a query that can be in a bundle asks of a site. Each window is reported under every view from which some hub answers it.
 *
 * @param own what the query asks if it is in no bundle
 */
record BundledDemands(BundleMember member, List<ViewDemand> own) {
    List<ViewDemand> under(BundleIndex bundles, List<Fleet.Hub> hubs) {
        return own.stream().flatMap(demand -> split(demand, bundles, hubs)).toList();
    }

    /**
     * The query's own view stays, even with no window left to follow. The site then keeps its totals and serves asks for it, so a hub
     * can always fall back on it.
     */
    private Stream<ViewDemand> split(ViewDemand demand, BundleIndex bundles, List<Fleet.Hub> hubs) {
        var bundled = new ArrayList<ViewDemand>();
        long ownUntil = hubs.isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE;
        for (Fleet.Hub hub : hubs) {
            long bundledFrom = Long.MAX_VALUE;
            for (BundleIndex.Period period :
                    bundles.periodsOf(hub.name(), member, demand.windows().length())) {
                bundledFrom = period.starts().start();
                WindowSeries windows = demand.windows().startingFrom(bundledFrom);
                long until = Math.min(demand.until(), period.starts().end());
                // A one-time question that lies before the bundle has no further window.
                if (windows.first() < until
                        && (windows.slide() <= windows.length() || windows.equals(demand.windows()))) {
                    BundleIndex.BundledView view = period.entry().viewFor(member);
                    bundled.add(demand.underView(view.id(), view.view(), windows, until));
                }
            }
            ownUntil = Math.max(ownUntil, bundledFrom);
        }
        return Stream.concat(
                Stream.of(demand.endingBy(ownUntil)), bundled.stream().distinct());
    }
}
