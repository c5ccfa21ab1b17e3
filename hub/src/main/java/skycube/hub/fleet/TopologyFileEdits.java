package skycube.hub.fleet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skycube.cube.SchemaGrowth;
import skycube.wire.Fleet;
import skycube.wire.FleetSettings;
import skycube.wire.FleetSite;
import skycube.wire.SchemaFormat;
import skycube.wire.TopologyRefusedException;

/**
 * Finds what a hub's topology file asks for: the values that were edited since the hub last ran. Leaving out a site or
 * a time asks for nothing, so an outdated file cannot drop a site or call off its retirement. Nor does a value that the
 * fleet's history shows to be outdated.
 *
 * @param last the file that the hub last ran with, as a draft, with the fleet's history at that start
 * @param file the present file, as a draft
 */
record TopologyFileEdits(Fleet last, Fleet file) {
    /**
     * @param agreedBy the time by which the hubs will have agreed, and from which a new region can hold
     * @throws TopologyRefusedException if an edit can never be made safely
     */
    Fleet applyTo(Fleet fleet, long agreedBy) {
        List<String> outdated = outdatedIn(fleet);
        Fleet next = file.finalsMillis() == last.finalsMillis() || outdated.contains(FleetSettings.FINALS)
                ? fleet
                : fleet.withFinalsMillis(file.finalsMillis());
        for (FleetSite wanted : file.sites()) {
            Optional<FleetSite> before = last.site(wanted.name());
            if (!before.equals(Optional.of(wanted))) {
                next = next.with(fleet.site(wanted.name())
                        .map(present -> edited(present, before, wanted, outdated, agreedBy))
                        .orElseGet(() -> added(wanted)));
            }
        }
        if (next.sites().size() > Math.max(Fleet.MAX_SITES, fleet.sites().size())) {
            throw new TopologyRefusedException(
                    "a cluster can have " + Fleet.MAX_SITES + " sites in its life, the retired ones included");
        }
        if (next.regionChanges() > Fleet.MAX_REGION_CHANGES) {
            throw new TopologyRefusedException("a cluster can have " + Fleet.MAX_REGION_CHANGES
                    + " changes of region in its life. Put the region back; to have the site in another, retire it and"
                    + " add it under a new name");
        }
        return changesHubs(fleet) ? next.withHubs(hubsAfter(fleet)) : next;
    }

    /** Applies one site's entry. The rest of the file is not at hand, so this checks what a file's reader would. */
    static Fleet withSite(Fleet fleet, FleetSite wanted, long agreedBy) {
        var edits = new TopologyFileEdits(fleet, fleet.with(wanted));
        if (fleet.hub(wanted.name()).isPresent() || fleet.hasRemoved(wanted.name())) {
            throw new TopologyRefusedException(wanted.name() + " is the name of a hub");
        }
        if (!edits.outdatedIn(fleet).isEmpty()) {
            throw new TopologyRefusedException(
                    "the cluster has already replaced that value for " + String.join(" and ", edits.outdatedIn(fleet))
                            + ", so the file may be outdated. To go back to a region, change nothing else with it. For a time, give one that the cluster has not had");
        }
        Fleet next = edits.applyTo(fleet, agreedBy);
        if (next.site(wanted.name())
                .filter(site -> site.since() >= site.until())
                .isPresent()) {
            throw new TopologyRefusedException("the `until` of " + wanted.name() + " must be after its `since`");
        }
        return next;
    }

    /** Whether each edited value is in force already, or is outdated. An edit that this fleet would refuse may be made in a newer one. */
    boolean changesNothingIn(Fleet fleet) {
        try {
            return applyTo(fleet, 0).equals(fleet);
        } catch (TopologyRefusedException _) {
            return false;
        }
    }

    boolean changesHubs(Fleet fleet) {
        return !file.hubNames().equals(last.hubNames())
                && !file.hubNames().equals(fleet.hubNames())
                && !outdatedIn(fleet).contains(FleetSettings.HUBS);
    }

    /** Names the edited values that ask for nothing because the fleet has replaced them. */
    List<String> outdatedIn(Fleet fleet) {
        return fleet.history()
                .outdated(
                        FleetSettings.of(file),
                        FleetSettings.of(last),
                        last.history().count(),
                        FleetSettings.of(fleet),
                        notToGoBackIn(fleet));
    }

    /** Whether the file has a replaced value to which no order of restarts goes back. */
    boolean keepsLessByOldValue(Fleet fleet) {
        Set<String> settings = keepingLessThan(fleet);
        return FleetSettings.of(file).entrySet().stream()
                .anyMatch(value -> settings.contains(value.getKey())
                        && fleet.history().hasReplaced(value.getKey(), value.getValue()));
    }

    /** A file that has a replaced region beside a new edit is an old copy in which only that edit was meant. */
    private Set<String> notToGoBackIn(Fleet fleet) {
        Set<String> settings = keepingLessThan(fleet);
        if (asksForNewValue(fleet)) {
            file.sites().forEach(site -> settings.add(FleetSettings.regionOf(site)));
        }
        return settings;
    }

    private boolean asksForNewValue(Fleet fleet) {
        Map<String, String> before = FleetSettings.of(last);
        return FleetSettings.of(file).entrySet().stream()
                .anyMatch(edit -> !edit.getValue().equals(before.get(edit.getKey()))
                        && !fleet.history().hasReplaced(edit.getKey(), edit.getValue()));
    }

    /** The settings in which the file would delete final answers sooner, or leave more of a site's records uncounted. */
    private Set<String> keepingLessThan(Fleet fleet) {
        var settings = new HashSet<String>();
        if (file.finalsMillis() < fleet.finalsMillis()) {
            settings.add(FleetSettings.FINALS);
        }
        for (FleetSite wanted : file.sites()) {
            FleetSite present = fleet.site(wanted.name()).orElse(wanted);
            if (wanted.since() > present.since()) {
                settings.add(FleetSettings.sinceOf(wanted));
            }
            if (wanted.until() < present.until()) {
                settings.add(FleetSettings.untilOf(wanted));
            }
        }
        return settings;
    }

    /** Lists where the file is not what the cluster goes by. A site that is out of service may be left out. */
    static List<String> differences(Fleet file, Fleet fleet, long time) {
        var found = new ArrayList<String>();
        if (!file.hubNames().equals(fleet.hubNames())) {
            found.add("the hubs are " + fleet.hubNames());
        }
        if (!SchemaGrowth.contains(fleet.schema(), file.schema())) {
            found.add("the schema is " + SchemaFormat.describe(fleet.schema())
                    + ", to which only `skycube apply schema` adds columns");
        }
        if (file.finalsMillis() != fleet.finalsMillis()) {
            found.add("final answers are kept for " + fleet.finalsMillis() + " ms");
        }
        file.sites().stream()
                .filter(site -> fleet.site(site.name()).isEmpty())
                .forEach(site -> found.add("there is no site " + site.name()));
        for (FleetSite site : fleet.sites()) {
            boolean differs = file.site(site.name())
                    .map(listed -> !describe(listed).equals(describe(site)))
                    .orElse(site.isInServiceAt(Math.max(time, site.since())));
            if (differs) {
                found.add("there is " + describe(site));
            }
        }
        return found;
    }

    private static String describe(FleetSite site) {
        return "the site " + site.name() + " in " + site.place().region()
                + (site.since() == Long.MIN_VALUE ? "" : " since " + Instant.ofEpochMilli(site.since()))
                + (site.until() == Long.MAX_VALUE ? "" : " until " + Instant.ofEpochMilli(site.until()));
    }

    private List<Fleet.Hub> hubsAfter(Fleet fleet) {
        return file.hubNames().stream()
                .map(name -> fleet.hub(name).orElse(new Fleet.Hub(name, fleet.version() + 1)))
                .toList();
    }

    private static FleetSite added(FleetSite wanted) {
        if (wanted.since() == Long.MIN_VALUE) {
            throw new TopologyRefusedException("the site " + wanted.name()
                    + " is new to this cluster, whose earlier windows are final without it; give it a `since` in the"
                    + " future");
        }
        return wanted;
    }

    private static FleetSite edited(
            FleetSite present, Optional<FleetSite> before, FleetSite wanted, List<String> outdated, long agreedBy) {
        boolean editsRegion = !outdated.contains(FleetSettings.regionOf(wanted))
                && before.filter(old -> old.place().equals(wanted.place())).isEmpty();
        boolean editsSince = wanted.since() != Long.MIN_VALUE
                && !outdated.contains(FleetSettings.sinceOf(wanted))
                && before.filter(old -> old.since() == wanted.since()).isEmpty();
        boolean editsUntil = wanted.until() != Long.MAX_VALUE
                && !outdated.contains(FleetSettings.untilOf(wanted))
                && before.filter(old -> old.until() == wanted.until()).isEmpty();
        FleetSite placed = editsRegion ? present.withRegion(wanted.place().region(), agreedBy) : present;
        return placed.withTimes(
                editsSince ? wanted.since() : present.since(), editsUntil ? wanted.until() : present.until());
    }

    /** Says why the hubs can no longer agree on that version, whose deadline has passed. */
    static String whyTooLate(Fleet fleet, Fleet next, long time) {
        FleetSite late = next.sites().stream()
                .filter(site -> fleet.with(site).deadlineAfter(fleet) < time)
                .findFirst()
                .orElseThrow();
        return fleet.site(late.name())
                .map(present -> present.since() == late.since() && present.until() == late.until()
                        ? "the hubs did not agree in time; ask again"
                        : ("the cluster has %s, and it is %s, so windows may be final under those times. Only a time in"
                                        + " the future can be set, and only until it has come. A name cannot be used twice")
                                .formatted(describe(present), Instant.ofEpochMilli(time)))
                .orElse(
                        "the `since` of %s, %s, has passed, so windows after it may be final without the site; give it one in the future"
                                .formatted(late.name(), Instant.ofEpochMilli(late.since())));
    }
}
