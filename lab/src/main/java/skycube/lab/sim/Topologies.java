package skycube.lab.sim;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.cube.Coarsening;
import skycube.cube.Column;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.wire.Fleet;
import skycube.wire.Layout;

/** The edits that an operator makes to a topology file. */
final class Topologies {
    private Topologies() {}

    /** The file that says what the cluster goes by. */
    static Layout of(Fleet fleet) {
        List<String> hubs = fleet.hubNames();
        return new Layout(
                fleet.schema(),
                hubs,
                fleet.sites().stream()
                        .map(site ->
                                new Layout.Site(site.place(), homeOf(site.name(), hubs), site.since(), site.until()))
                        .toList());
    }

    static Layout withHubs(Layout file, List<String> hubs) {
        return new Layout(
                file.schema(),
                hubs,
                file.sites().stream()
                        .map(site ->
                                new Layout.Site(site.place(), homeOf(site.name(), hubs), site.since(), site.until()))
                        .toList());
    }

    /** Adds the site, or replaces the one of that name. */
    static Layout with(Layout file, Layout.Site site) {
        return new Layout(
                file.schema(),
                file.hubs(),
                Stream.concat(without(file, site.name()).sites().stream(), Stream.of(site))
                        .toList());
    }

    static Layout without(Layout file, String name) {
        return new Layout(
                file.schema(),
                file.hubs(),
                file.sites().stream().filter(site -> !site.name().equals(name)).toList());
    }

    static Layout withSince(Layout file, String name, long since) {
        return edit(file, name, site -> new Layout.Site(site.place(), site.home(), since, site.until()));
    }

    static Layout withUntil(Layout file, String name, long until) {
        return edit(file, name, site -> new Layout.Site(site.place(), site.home(), site.since(), until));
    }

    static Layout withOtherRegion(Layout file, String name) {
        return edit(file, name, site -> {
            var place = new Place(name, site.place().region().equals("r0") ? "r1" : "r0");
            return new Layout.Site(place, site.home(), site.since(), site.until());
        });
    }

    /** Under this rule every simulated domain is its own parent. */
    static Layout withOtherRule(Layout file) {
        Schema schema = file.schema();
        List<Column.Level> levels = schema.levels().stream()
                .map(level -> level.name().equals("parent_domain")
                        ? new Column.Level(level.name(), level.source(), new Coarsening.AfterFirst(':'))
                        : level)
                .toList();
        return new Layout(new Schema(schema.table(), schema.fields(), levels), file.hubs(), file.sites());
    }

    private static Layout edit(Layout file, String name, UnaryOperator<Layout.Site> edit) {
        return with(file, edit.apply(file.site(name).orElseThrow()));
    }

    private static String homeOf(String site, List<String> hubs) {
        return hubs.get(site.charAt(site.length() - 1) % hubs.size());
    }
}
