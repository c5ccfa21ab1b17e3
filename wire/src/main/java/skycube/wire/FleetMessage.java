package skycube.wire;

import java.util.List;
import java.util.SortedMap;
import skycube.wire.vote.FinalWindowClaims;

/** The messages that decide who is in the fleet, and which windows may be final. {@link FleetMessageFormats} has their bytes. */
public sealed interface FleetMessage extends Message {
    /**
     * From a site node on an empty folder, in place of a {@link Hello}. The hub replies with {@link Definitions} that hold
     * its fleet, if it has one. It does not take that node to speak for the site.
     */
    record FleetWanted() implements FleetMessage {}

    /** The control plane's way to a site. The reply takes the way that the request came. */
    record ToVoter(VoteRequest request) implements FleetMessage, ToSite {}

    record FromVoter(VoteReply reply) implements FleetMessage, FromSite {}

    /** Between hubs: a step in agreeing on the next version of the fleet. */
    sealed interface AboutFleet extends FleetMessage {}

    /** @param base the digest of the version that it is to follow */
    record Proposal(long base, Fleet next) implements AboutFleet {}

    /** @param proposed the digest of the version that will not be adopted */
    record Rejection(long proposed, String reason) implements AboutFleet {}

    /**
     * The sender agrees to that proposal, and makes no claim until the present version has a successor.
     *
     * @param proposed the digest of the proposed version
     * @param claims all that it has ever sent to a voter, as far as its disk shows
     * @param diskLostAt see {@link DiskLostAt}; the later of both hubs' times, as far as it knows them
     * @param round the highest of its own ballots
     */
    record Consent(long proposed, FinalWindowClaims claims, long diskLostAt, long round) implements AboutFleet {}

    /**
     * Between hubs, when a session begins and whenever it changes.
     *
     * @param fleetDigest names the version that the sender goes by
     * @param vouches whether the sender has missed no change of the fleet, and knows of none that is under way
     * @param claimant see {@link FinalWindowClaims}
     * @param undecided the successors of that version to which both hubs have agreed
     * @param knowsRegions whether those include every one that can still give a site a new region
     * @param refusedLogs by site, the loss that would let the sender follow the log that it refuses; its {@code agreedBy} is 0
     */
    record HubState(
            long fleetDigest,
            boolean vouches,
            long claimant,
            List<Fleet> undecided,
            boolean knowsRegions,
            SortedMap<String, FleetSite.DataLoss> refusedLogs)
            implements AboutFleet {}

    /** A hub that has no session with the other asks whether it was removed, on a connection that has no session either. */
    record MembershipWanted() implements FleetMessage {}

    /** The reply to a hub that the fleet no longer lists. A member gets none. */
    record Removed(Fleet fleet) implements AboutFleet {}
}
