package skycube.hub.fleet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.wire.DrainedTimes;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.WitnessCommittees;
import skycube.wire.vote.Quorum;

/** Says why a site must not be drained. */
final class DrainRules {
    private DrainRules() {}

    /** @param isAway tells the sites that are out of reach, or about to be drained */
    static Optional<String> objectionTo(String name, long millis, Fleet fleet, Predicate<String> isAway, long time) {
        if (millis <= 0 || millis > DrainedTimes.LONGEST_DRAIN_MILLIS) {
            return Optional.of(
                    "a drain must last more than no time, and at most six days. Repeat the command later to lengthen one");
        }
        if (!Feature.DRAINS.isOnIn(fleet)) {
            return Optional.of("no site can be drained until the upgrade is confirmed, by `skycube confirm-release`");
        }
        if (fleet.site(name)
                .filter(site -> site.isInServiceAt(time) && site.writeOff().isEmpty())
                .isEmpty()) {
            return Optional.of(name + " is not in service, or is written off");
        }
        Predicate<String> wouldBeAway = voter -> voter.equals(name)
                || isAway.test(voter)
                || fleet.site(voter).orElseThrow().isDrainedAt(time);
        return lackOfQuorum(fleet, wouldBeAway, committee -> committee.contains(name), time);
    }

    /** Whether that fleet makes finals at that time with its drained sites switched off. */
    static boolean hasQuorumWithoutDrainedSites(Fleet fleet, long time) {
        Set<String> drained = fleet.sites().stream()
                .filter(site -> site.isDrainedAt(time))
                .map(FleetSite::name)
                .collect(Collectors.toSet());
        return drained.isEmpty()
                || lackOfQuorum(fleet, drained::contains, _ -> true, time).isEmpty();
    }

    /** @param matters tells the committees of witnesses that are looked at */
    private static Optional<String> lackOfQuorum(
            Fleet fleet, Predicate<String> wouldBeAway, Predicate<List<String>> matters, long time) {
        var committees = WitnessCommittees.in(fleet);
        return lackOfQuorum(fleet.voters(), "sites that vote", wouldBeAway)
                .or(() -> fleet.sites().stream()
                        .filter(site -> site.isInServiceAt(time)
                                && !wouldBeAway.test(site.name())
                                && matters.test(committees.of(site)))
                        .flatMap(site ->
                                lackOfQuorum(committees.of(site), "witnesses of the log of " + site.name(), wouldBeAway)
                                        .stream())
                        .findFirst());
    }

    private static Optional<String> lackOfQuorum(List<String> members, String kind, Predicate<String> isAway) {
        List<String> away = members.stream().filter(isAway).toList();
        int quorum = Quorum.of(members.size());
        return members.size() - away.size() >= quorum
                ? Optional.empty()
                : Optional.of(
                        "that would leave no quorum: %d of the %d %s are needed, and %s would be drained or out of reach"
                                .formatted(quorum, members.size(), kind, away));
    }
}
