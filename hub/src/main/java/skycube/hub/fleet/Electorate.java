package skycube.hub.fleet;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.hub.model.Refounding;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.vote.Quorum;

/**
 * Says whose votes decide on the next version of the fleet. That is a quorum of the voters, with two exceptions, in which all
 * voters that stay decide and the hubs vouch for the claims of the others. Either is an <i>override</i>:
 *
 * <ul>
 *   <li>One of two voters is written off. The other has every claim of a window in which it counts.
 *   <li>The voters that are written off were given up by a {@link Refounding}.
 * </ul>
 *
 * Only the hub that proposed an override carries it out. The other counts no vote of those sites from its consent on, so the two
 * cannot decide differently.
 *
 * @param leaving the voters that this hub proposes to write off
 * @param ignored the voters that the other hub may override
 * @param isSure whether this hub has missed no change of the fleet. If it may have, it needs every voter that stays.
 */
record Electorate(List<String> voters, Set<String> leaving, Set<String> ignored, boolean isSure, boolean mayOverride) {
    /** For the hub that has proposed that version. */
    static Electorate proposing(Fleet fleet, Fleet next, boolean isSure, Refounding refounding) {
        Set<String> leaving = writtenOffBy(List.of(next), fleet);
        boolean isOneOfTwo = fleet.voters().size() == 2 && leaving.size() == 1;
        boolean areGivenUp = !leaving.isEmpty() && refounding.names().containsAll(leaving);
        return new Electorate(fleet.voters(), leaving, Set.of(), isSure, isOneOfTwo || areGivenUp);
    }

    /** For a hub that only ends a vote on one of those versions. Voters that were given up cannot reply, and need not be ignored. */
    static Electorate finishing(Fleet fleet, List<Fleet> ofOtherHub, boolean isSure) {
        boolean mayOtherHubOverride = fleet.voters().size() == 2 || !Feature.NO_OVERRIDE_OF_A_QUORUM.isOnIn(fleet);
        Set<String> ignored = mayOtherHubOverride ? writtenOffBy(ofOtherHub, fleet) : Set.of();
        return new Electorate(fleet.voters(), Set.of(), ignored, isSure, false);
    }

    /** Whether those voters decide without an override. */
    boolean isQuorum(Collection<String> sites) {
        return (isSure || includeAllThatStay(sites))
                && sites.stream().filter(site -> !ignored.contains(site)).count() >= Quorum.of(voters.size());
    }

    boolean decides(Collection<String> sites) {
        return isQuorum(sites) || (mayOverride && includeAllThatStay(sites));
    }

    boolean includeAllThatStay(Collection<String> sites) {
        return voters.stream().allMatch(voter -> leaving.contains(voter) || sites.contains(voter));
    }

    private static Set<String> writtenOffBy(List<Fleet> versions, Fleet fleet) {
        Set<String> voters = Set.copyOf(fleet.voters());
        return versions.stream()
                .flatMap(next -> next.sites().stream())
                .filter(site -> site.writeOff().isPresent())
                .map(FleetSite::name)
                .filter(voters::contains)
                .collect(Collectors.toSet());
    }
}
