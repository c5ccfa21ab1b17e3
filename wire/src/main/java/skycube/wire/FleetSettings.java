package skycube.wire;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.CorruptException;

/** The values of a {@link Fleet} that a topology file can ask to change, as the names and texts that its {@link SettingHistory} stores. */
public final class FleetSettings {
    public static final String HUBS = "hubs";
    public static final String FINALS = "retention.finals";

    private FleetSettings() {}

    public static SortedMap<String, String> of(Fleet fleet) {
        var values =
                new TreeMap<>(Map.of(HUBS, fleet.hubNames().toString(), FINALS, String.valueOf(fleet.finalsMillis())));
        for (FleetSite site : fleet.sites()) {
            values.put(regionOf(site), site.place().region());
            if (site.since() != Long.MIN_VALUE) {
                values.put(sinceOf(site), String.valueOf(site.since()));
            }
            if (site.until() != Long.MAX_VALUE) {
                values.put(untilOf(site), String.valueOf(site.until()));
            }
        }
        return values;
    }

    public static String regionOf(FleetSite site) {
        return "the region of " + site.name();
    }

    public static String sinceOf(FleetSite site) {
        return "the since of " + site.name();
    }

    public static String untilOf(FleetSite site) {
        return "the until of " + site.name();
    }

    /** Reads the list of names that {@link #of} wrote. */
    static Stream<String> hubsIn(SettingHistory.Entry entry) {
        return entry.setting().equals(HUBS)
                ? Stream.of(
                        entry.value().substring(1, entry.value().length() - 1).split(", "))
                : Stream.empty();
    }

    /** @throws CorruptException if {@link #hubsIn} could not read one of the entries */
    static void requireReadable(SettingHistory history) {
        for (SettingHistory.Entry entry : history.entries()) {
            if (entry.setting().equals(HUBS)
                    && !(entry.value().startsWith("[") && entry.value().endsWith("]"))) {
                throw new CorruptException("expected a list of hubs in a fleet's history, found " + entry.value());
            }
        }
    }
}
