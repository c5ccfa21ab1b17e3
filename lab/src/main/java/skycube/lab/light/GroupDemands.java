package skycube.lab.light;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import skycube.cube.SiteLocation;
import skycube.cube.ViewDemand;
import skycube.hub.SiteDemands;
import skycube.sql.Plan;
import skycube.wire.Catalog;

/**
 * What the catalog asks of an original or of any of its twins, such as by a query about one site. The frames must hold
 * all of it. A hub ignores a site's report for a query that rules the site out.
 */
final class GroupDemands {
    private static final String NOBODY = "SELECT count(*) AS requests FROM requests WHERE site = ''";

    private final List<SiteDemands> sites = new ArrayList<>();
    private final PlaybackCube cube;
    private List<ViewDemand> demands = List.of();

    /** @param group begins with the original */
    GroupDemands(Function<String, Plan> compiler, List<SiteLocation> group, PlaybackCube cube) {
        this.cube = cube;
        SiteLocation original = group.getFirst();
        sites.add(new SiteDemands(compiler, original.site()));
        // Most queries cover the whole group, and their demands are made only once.
        for (SiteLocation twin : group.subList(1, group.size())) {
            sites.add(new SiteDemands(
                    sql -> compiler.apply(compiler.apply(sql).covers(original) ? NOBODY : sql), twin.site()));
        }
    }

    List<ViewDemand> demands() {
        return demands;
    }

    void onCatalog(Catalog catalog) {
        demands = sites.stream().flatMap(site -> site.of(catalog).stream()).toList();
        cube.keep(demands.stream().map(ViewDemand::view).collect(Collectors.toSet()));
    }
}
