package skycube.hub.fleet;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.vote.Quorum;

/**
 * Says whose votes decide on the next version of the fleet.
 *
 * <p>In an <i>override</i> the hubs together vote in place of the voters that the next version writes off. Only the hub that
 * proposed it does so. The other counts no vote of those sites from its consent on, so the two cannot decide differently.
 *
 * @param overridden the voters for which this hub may vote
 * @param ignored the voters for which the other hub may
 * @param isSure whether this hub has missed no override. If it may have, it needs every voter that stays.
 * @param isOverrideCostly whether an override would cost windows their finals. It is then made only if the voters that stay are no quorum.
 */
record Electorate(
        List<String> voters, Set<String> overridden, Set<String> ignored, boolean isSure, boolean isOverrideCostly) {
    /**
     * For the hub that has proposed that version.
     *
     * @param diskLostAt when either hub last lost its disk. An override must assume that all earlier windows were claimed.
     */
    static Electorate proposing(Fleet fleet, Fleet next, boolean isSure, long diskLostAt) {
        boolean isCostly = next.firstDifferenceFrom(fleet) < diskLostAt;
        return new Electorate(fleet.voters(), writtenOffBy(List.of(next), fleet), Set.of(), isSure, isCostly);
    }

    /** For a hub that only ends a vote on one of those versions. */
    static Electorate finishing(Fleet fleet, List<Fleet> ofOtherHub, boolean isSure) {
        return new Electorate(fleet.voters(), Set.of(), writtenOffBy(ofOtherHub, fleet), isSure, false);
    }

    /** Whether those voters decide without an override. */
    boolean isQuorum(Collection<String> sites) {
        return hasAllNeeded(sites)
                && sites.stream().filter(site -> !ignored.contains(site)).count() >= Quorum.of(voters.size());
    }

    /** An override needs one voter that stays, if any does. A hub that loses its disk finds the decision there. */
    boolean decides(Collection<String> sites) {
        long staying = sites.stream().filter(site -> !overridden.contains(site)).count();
        return isQuorum(sites)
                || (mayOverride()
                        && hasAllNeeded(sites)
                        && staying + overridden.size() >= Quorum.of(voters.size())
                        && (staying > 0 || overridden.size() == voters.size()));
    }

    private boolean mayOverride() {
        return !overridden.isEmpty()
                && !(isOverrideCostly && voters.size() - overridden.size() >= Quorum.of(voters.size()));
    }

    private boolean hasAllNeeded(Collection<String> sites) {
        return isSure || voters.stream().allMatch(voter -> overridden.contains(voter) || sites.contains(voter));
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
