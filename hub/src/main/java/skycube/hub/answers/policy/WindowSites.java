package skycube.hub.answers.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import skycube.hub.ledger.SiteContribution;
import skycube.wire.AddedFieldStartTimes;

/**
 * The sites that the window is about.
 *
 * @param fleetVersion the version of the fleet that says so
 * @param unheard those that have said nothing of it
 * @param unreachable those, heard or not, that are not complete and have fallen silent
 */
public record WindowSites(
        long fleetVersion,
        List<SiteContribution> contributions,
        List<String> unheard,
        Set<String> unreachable,
        List<String> writtenOff,
        List<String> drained,
        IncompleteSites open,
        Map<String, AddedFieldStartTimes> keptFrom) {
    /** More sites can be added to it, if they can to that list. */
    public WindowSites(long fleetVersion, List<SiteContribution> contributions) {
        this(
                fleetVersion,
                contributions,
                new ArrayList<>(),
                new HashSet<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new IncompleteSites(),
                new HashMap<>());
    }

    public AddedFieldStartTimes keptFrom(String site) {
        return keptFrom.getOrDefault(site, AddedFieldStartTimes.NONE);
    }

    public List<String> missing() {
        return Stream.concat(unheard.stream(), unreachable.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The sites that have had no record for the window. */
    public List<String> withoutRecords() {
        return contributions.stream()
                .filter(one -> one.records() == 0 && !one.withholds())
                .map(SiteContribution::site)
                .toList();
    }

    /** Whether some site withholds groups and is out of reach, so that no reply can lower its caps. */
    public boolean hasSilentCaps() {
        return contributions.stream().anyMatch(one -> one.caps() != null && unreachable.contains(one.site()));
    }

    /** Whether some site still had the window open after that time. */
    public boolean hasOpenReportAfter(long millis) {
        return contributions.stream().anyMatch(one -> !one.isComplete() && one.cutAt() > millis);
    }

    /** Whether all that can be heard has been, so that asks will not be overtaken by more records. */
    public boolean isSettled() {
        return unreachable.containsAll(unheard)
                && contributions.stream().allMatch(one -> one.isComplete() || unreachable.contains(one.site()));
    }

    /** The sites that have yet to seal the window and to report all of it. */
    Stream<String> incomplete() {
        return Stream.concat(
                unheard.stream(),
                contributions.stream().filter(one -> !one.isComplete()).map(SiteContribution::site));
    }

    boolean isComplete() {
        return unheard.isEmpty() && contributions.stream().allMatch(SiteContribution::isComplete);
    }
}
