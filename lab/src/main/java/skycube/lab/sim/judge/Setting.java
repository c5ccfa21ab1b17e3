package skycube.lab.sim.judge;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.lab.sim.world.Timeline;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.Layout;
import skycube.wire.SchemaFormat;

/** One value of a topology file or of the fleet, such as a site's {@code until}. Operators ask for changes in these terms. */
public record Setting(String name, String value) {
    public static Set<Setting> allOf(Layout file) {
        Set<Setting> settings = of(file.schema(), file.hubs());
        file.sites().forEach(site -> add(site.place(), site.since(), site.until(), settings));
        return settings;
    }

    static Set<Setting> allOf(Fleet fleet) {
        Set<Setting> settings = of(fleet.schema(), fleet.hubNames());
        for (FleetSite site : fleet.sites()) {
            add(site.place(), site.since(), site.until(), settings);
            site.writeOff().ifPresent(off -> settings.add(writeOff(site.name(), off.from())));
            site.losses().forEach(loss -> settings.add(loss(site.name())));
        }
        return settings;
    }

    public static Setting writeOff(String site, long from) {
        return new Setting(site + " written off", Timeline.format(from));
    }

    public static Setting loss(String site) {
        return new Setting(site + " lost data", "yes");
    }

    @Override
    public String toString() {
        return name + ": " + value;
    }

    private static Set<Setting> of(Schema schema, List<String> hubs) {
        return new LinkedHashSet<>(List.of(
                new Setting("schema", SchemaFormat.describe(schema)),
                new Setting("hubs", hubs.stream().sorted().toList().toString())));
    }

    private static void add(Place place, long since, long until, Set<Setting> settings) {
        settings.add(new Setting(place.site() + " region", place.region()));
        settings.add(new Setting(place.site() + " since", since == Long.MIN_VALUE ? "ever" : Timeline.format(since)));
        if (until != Long.MAX_VALUE) {
            settings.add(new Setting(place.site() + " until", Timeline.format(until)));
        }
    }
}
