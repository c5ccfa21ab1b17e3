package skycube.lab.sim;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.cube.CoarseningRule;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;

/** The edits that an operator makes to a topology file. */
final class TopologyEdits {
    private TopologyEdits() {}

    /** The file that says what the cluster goes by. */
    static ClusterLayout of(Fleet fleet) {
        List<String> hubs = fleet.hubNames();
        return new ClusterLayout(
                fleet.schema(),
                hubs,
                fleet.sites().stream()
                        .map(site -> new ClusterLayout.Site(
                                site.place(), homeOf(site.name(), hubs), site.since(), site.until()))
                        .toList());
    }

    static ClusterLayout withHubs(ClusterLayout file, List<String> hubs) {
        return new ClusterLayout(
                file.schema(),
                hubs,
                file.sites().stream()
                        .map(site -> new ClusterLayout.Site(
                                site.place(), homeOf(site.name(), hubs), site.since(), site.until()))
                        .toList());
    }

    /** Adds the site, or replaces the one of that name. */
    static ClusterLayout with(ClusterLayout file, ClusterLayout.Site site) {
        return new ClusterLayout(
                file.schema(),
                file.hubs(),
                Stream.concat(without(file, site.name()).sites().stream(), Stream.of(site))
                        .toList());
    }

    static ClusterLayout without(ClusterLayout file, String name) {
        return new ClusterLayout(
                file.schema(),
                file.hubs(),
                file.sites().stream().filter(site -> !site.name().equals(name)).toList());
    }

    static ClusterLayout withSince(ClusterLayout file, String name, long since) {
        return edit(file, name, site -> new ClusterLayout.Site(site.place(), site.home(), since, site.until()));
    }

    static ClusterLayout withUntil(ClusterLayout file, String name, long until) {
        return edit(file, name, site -> new ClusterLayout.Site(site.place(), site.home(), site.since(), until));
    }

    static ClusterLayout withOtherRegion(ClusterLayout file, String name) {
        return edit(file, name, site -> {
            var place = new SiteLocation(name, site.place().region().equals("r0") ? "r1" : "r0");
            return new ClusterLayout.Site(place, site.home(), site.since(), site.until());
        });
    }

    /** Under this rule every simulated domain is its own parent. */
    static ClusterLayout withOtherRule(ClusterLayout file) {
        Schema schema = file.schema();
        List<Column.Level> levels = schema.levels().stream()
                .map(level -> level.name().equals("parent_domain")
                        ? new Column.Level(level.name(), level.source(), new CoarseningRule.AfterFirst(':'))
                        : level)
                .toList();
        return new ClusterLayout(new Schema(schema.table(), schema.fields(), levels), file.hubs(), file.sites());
    }

    private static ClusterLayout edit(ClusterLayout file, String name, UnaryOperator<ClusterLayout.Site> edit) {
        return with(file, edit.apply(file.site(name).orElseThrow()));
    }

    private static String homeOf(String site, List<String> hubs) {
        return hubs.get(site.charAt(site.length() - 1) % hubs.size());
    }
}
