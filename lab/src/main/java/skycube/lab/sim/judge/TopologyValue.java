package skycube.lab.sim.judge;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.SchemaFormat;

/** One value of a topology file or of the fleet, such as a site's {@code until}. Operators ask for changes in these terms. */
public record TopologyValue(String name, String value) {
    public static Set<TopologyValue> allOf(ClusterLayout file) {
        Set<TopologyValue> settings = of(file.schema(), file.hubs());
        file.sites().forEach(site -> add(site.place(), site.since(), site.until(), settings));
        return settings;
    }

    static Set<TopologyValue> allOf(Fleet fleet) {
        Set<TopologyValue> settings = of(fleet.schema(), fleet.hubNames());
        for (FleetSite site : fleet.sites()) {
            add(site.place(), site.since(), site.until(), settings);
            site.writeOff().ifPresent(off -> settings.add(writeOff(site.name(), off.from())));
            site.losses().forEach(loss -> settings.add(loss(site.name())));
        }
        return settings;
    }

    public static TopologyValue writeOff(String site, long from) {
        return new TopologyValue(site + " written off", VirtualTimeScheduler.format(from));
    }

    public static TopologyValue loss(String site) {
        return new TopologyValue(site + " lost data", "yes");
    }

    @Override
    public String toString() {
        return name + ": " + value;
    }

    private static Set<TopologyValue> of(Schema schema, List<String> hubs) {
        return new LinkedHashSet<>(List.of(
                new TopologyValue("schema", SchemaFormat.describe(schema)),
                new TopologyValue("hubs", hubs.stream().sorted().toList().toString())));
    }

    private static void add(SiteLocation place, long since, long until, Set<TopologyValue> settings) {
        settings.add(new TopologyValue(place.site() + " region", place.region()));
        settings.add(new TopologyValue(
                place.site() + " since", since == Long.MIN_VALUE ? "ever" : VirtualTimeScheduler.format(since)));
        if (until != Long.MAX_VALUE) {
            settings.add(new TopologyValue(place.site() + " until", VirtualTimeScheduler.format(until)));
        }
    }
}
