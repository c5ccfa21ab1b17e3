package skycube.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skycube.cube.Span;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.world.Network;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FleetSite;
import skycube.wire.MessageCodec;
import skycube.wire.vote.Quorum;

/**
 * Knows when one hub cannot tell the sites' regions. The promises then exempt its answers that use {@code region} from the time limits.
 * It goes by the machines and the messages between the hubs, and not by what the hub says of itself.
 */
final class RegionDoubtTracker implements Network.Tap {
    private static final long LOOK_MILLIS = 100;

    /** Hubs that have heard each other for this long have the same fleet, and have asked the voters about its successor. */
    private static final long MEETING_MILLIS = 5_000;

    /** Hubs that hear each other and enough voters for this long have ended any vote, even one that a hub had to take over. */
    private static final long VOTE_MILLIS = 20_000;

    /** A site that is in reach speaks at least this often. */
    private static final long PULSE_MILLIS = 4_500;

    /** A new region for one site, which a hub has proposed for the successor of that version. */
    private static final class ProposedRegion {
        final String site;
        final long from;
        final long baseVersion;
        final long digest;
        final long proposedAt;
        long undecidedAt;

        ProposedRegion(FleetSite moved, long baseVersion, long digest, long proposedAt) {
            this.proposedAt = proposedAt;
            this.digest = digest;
            site = moved.name();
            from = moved.regionChanges().getLast().from();
            this.baseVersion = baseVersion;
        }
    }

    private final World world;
    private final SimulatedHub hub;
    private final List<ProposedRegion> proposals = new ArrayList<>();
    private long apartAt;
    private int lifeOfMeeting = -1;
    private long unconfirmedAt;
    private long unableToVoteAt;
    private long lackedAnyVoterAt;
    private boolean mayNeedEveryVoter;

    RegionDoubtTracker(World world, SimulatedHub hub) {
        this.world = world;
        this.hub = hub;
        world.timeline().every(LOOK_MILLIS, this::look);
    }

    /** Whether the hub has lately run on a disk that may be old, and had not met the other hub since its start with a way to learn of open votes. */
    boolean mayHaveMissedChange() {
        return isRecent(unconfirmedAt);
    }

    /** Whether the site's totals for that window have lately depended on a vote whose outcome the hub did not have. */
    boolean awaitsVote(String site, Span window, QueryModel question) {
        return proposals.stream()
                .filter(proposal -> isRecent(proposal.undecidedAt) && window.start() >= proposal.from)
                .anyMatch(
                        proposal -> proposal.site.equals(site) ? question.usesRegion() : question.testsRegionAtSites());
    }

    @Override
    public void onSend(String from, String to, byte[] message, long now) {
        if (fleetAt(to).isPresent() && fleetAt(from).orElse(null) instanceof Fleet base) {
            switch (MessageCodec.decode(message)) {
                case FleetMessage.Proposal proposal -> onProposal(base, proposal.next());
                case FleetMessage.Rejection rejection ->
                    proposals.removeIf(proposal -> proposal.digest == rejection.proposed());
                default -> {}
            }
        }
    }

    private void onProposal(Fleet base, Fleet next) {
        next.sites().stream()
                .filter(site -> !base.site(site.name()).orElse(site).place().equals(site.place()))
                .forEach(moved -> proposals.add(new ProposedRegion(
                        moved, base.version(), next.digest(), world.timeline().now())));
    }

    private void look() {
        long now = world.timeline().now();
        if (hub.serving().isEmpty()
                || !world.hubs().stream().allMatch(SimulatedHub::hearsOtherHub)
                || !canLearnOfVotes(now)) {
            apartAt = now;
        } else if (now - apartAt >= MEETING_MILLIS) {
            lifeOfMeeting = hub.machine().life();
        }
        if (!hub.disk().isKnownCurrent() && lifeOfMeeting != hub.machine().life()) {
            unconfirmedAt = now;
        }
        lookForAbilityToVote(now);
        long version = hub.fleet().map(Fleet::version).orElse(Long.MAX_VALUE);
        proposals.stream()
                .filter(proposal -> version <= proposal.baseVersion)
                .filter(proposal -> now - Math.max(unableToVoteAt, proposal.proposedAt) < VOTE_MILLIS)
                .forEach(proposal -> proposal.undecidedAt = now);
    }

    /** A vote takes both hubs and a quorum. After a hub's disk may have been old, it takes every voter until all have been heard. */
    private void lookForAbilityToVote(long now) {
        List<String> voters = hub.fleet().map(Fleet::voters).orElse(List.of());
        boolean areHubsInTouch =
                world.hubs().stream().allMatch(one -> one.serving().isPresent() && one.hearsOtherHub());
        long heard = countHeard(voters, now);
        if (!areHubsInTouch || heard < voters.size()) {
            lackedAnyVoterAt = now;
        }
        mayNeedEveryVoter = world.hubs().stream().anyMatch(one -> !one.disk().isKnownCurrent())
                || (mayNeedEveryVoter && now - lackedAnyVoterAt < VOTE_MILLIS);
        if (!areHubsInTouch || heard < (mayNeedEveryVoter ? voters.size() : Quorum.of(voters.size()))) {
            unableToVoteAt = now;
        }
    }

    private long countHeard(List<String> voters, long now) {
        return voters.stream()
                .filter(voter -> world.hubs().stream()
                        .anyMatch(one -> world.network().deliveredAt(voter, one.name()) > now - PULSE_MILLIS))
                .count();
    }

    /** If both hubs' disks may be old, only a quorum of the voters can say which new regions have been accepted. */
    private boolean canLearnOfVotes(long now) {
        List<String> voters = hub.fleet().map(Fleet::voters).orElse(List.of());
        return world.hubs().stream().anyMatch(one -> one.disk().isKnownCurrent())
                || countHeard(voters, now) >= Quorum.forClaims(voters.size());
    }

    private boolean isRecent(long time) {
        return time >= world.timeline().now() - DeadlineExemptions.GRACE_MILLIS;
    }

    /** Empty for a site. */
    private Optional<Fleet> fleetAt(String node) {
        return world.hubs().stream()
                .filter(one -> one.name().equals(node))
                .findFirst()
                .flatMap(SimulatedHub::fleet);
    }
}
