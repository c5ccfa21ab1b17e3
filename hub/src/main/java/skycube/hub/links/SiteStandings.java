package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The standings of all sites at one moment. Nobody changes the map or the lists, which are in the order of the names.
 *
 * @param byName it also has the sites that only a draft of the fleet had
 * @param all those of the present fleet
 * @param active the same, less the retired sites whose nodes have stopped
 * @param disputed those of the present fleet that have a {@link SiteStanding#dispute}
 */
public record SiteStandings(
        Map<String, SiteStanding> byName,
        List<SiteStanding> all,
        List<SiteStanding> active,
        List<SiteStanding> disputed) {
    public static SiteStandings of(
            Map<String, SiteStanding> byName, Collection<String> all, Collection<String> active) {
        List<SiteStanding> inFleet =
                all.stream().map(site -> requireNonNull(byName.get(site))).toList();
        return new SiteStandings(
                byName,
                inFleet,
                active.size() == all.size()
                        ? inFleet
                        : active.stream()
                                .map(site -> requireNonNull(byName.get(site)))
                                .toList(),
                inFleet.stream().filter(site -> site.dispute().isPresent()).toList());
    }

    /** Some version of the fleet that this process has gone by must have had that site. */
    public SiteStanding get(String site) {
        return requireNonNull(byName.get(site));
    }

    public boolean isAnySpeaking() {
        return active.stream().anyMatch(SiteStanding::isSpeaking);
    }
}
