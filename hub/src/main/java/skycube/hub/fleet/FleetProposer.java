package skycube.hub.fleet;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.fleet.OpenProposals.State;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Refounding;
import skycube.wire.Fleet;
import skycube.wire.FleetMotion;
import skycube.wire.VoteReply;
import skycube.wire.vote.Ballot;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.Quorum;

/**
 * Has the sites vote on what the hubs have agreed. It also ends a vote that either hub has left unfinished, since no final can
 * be made until the fenced version has a successor. If there is nothing else to decide, that successor changes nothing.
 */
final class FleetProposer {
    /** The hub that has proposed a change usually needs less than this to have it decided. */
    private static final long TAKE_OVER_MILLIS = 4_000;

    private static final long BACK_OFF_MILLIS = 2_000;

    /** Finals wait during each vote, so a voter that is in reach but has not replied must not cause one after another. */
    private static final long SILENT_VOTER_MILLIS = 5_000;

    /** No node is rolled back within this time of a command to confirm its release, which takes as long to fail. */
    private static final long CONFIRMATION_MILLIS = 8_000;

    /** An attempt is for the newest proposal in that state, and ends when either changes. */
    private record Purpose(long fleetDigest, State state, List<Fleet> versions) {}

    private final HubDependencies parts;
    private final ActiveFleet active;
    private final LinkComponents links;
    private final OpenProposals open;
    private final HubConsent consent;
    private final ClaimCarryOver claims;
    private final MissedChangeCheck check;
    private final Refounding refounding;
    private Purpose purpose = new Purpose(0, State.NONE, List.of());
    private @Nullable PaxosRound attempt;
    /** The highest ballot that a voter is known to have promised under the present version. */
    private Optional<Ballot> fence = Optional.empty();

    /** The voters for lack of whose replies the latest ballot did not accept a loss. */
    private List<String> silentVoters = List.of();

    private long silentAt = Now.LONG_AGO;
    private boolean hasRetiringSiteFailed;
    private long purposeSince;
    private long ableSince;
    private long pausedUntil = Now.LONG_AGO;

    /** How long the other hub's ballot is left alone. It doubles whenever that hub proves to be at work by outbidding this one, up to twice the time that the vote has taken so far. */
    private long takeOverMillis = TAKE_OVER_MILLIS;

    FleetProposer(
            HubDependencies parts,
            ActiveFleet active,
            LinkComponents links,
            OpenProposals open,
            HubConsent consent,
            ClaimCarryOver claims,
            MissedChangeCheck check) {
        this.parts = parts;
        this.active = active;
        this.links = links;
        this.open = open;
        this.consent = consent;
        this.claims = claims;
        this.check = check;
        refounding = parts.refounding();
    }

    /** Whether the open proposals can be expected to end soon, with nothing more than the nodes that are in reach. */
    boolean isUnderWay(Now now) {
        followPurpose(now);
        boolean isOtherHubsTurn = links.peer().isUp() && now.since(purposeSince) < TAKE_OVER_MILLIS;
        return !open.isEmpty()
                && (isOtherHubsTurn
                        || (isAble(now)
                                && !(consent.isAwaitedForOverride()
                                        && !links.peer().isUp())));
    }

    /** How much longer than usual the slowest reply takes that a vote needs. A vote takes up to six replies. */
    long delayMillis(Now now) {
        Fleet fleet = active.get();
        LongStream quorum = fleet.voters().stream()
                .filter(voter -> links.voters().isInReach(voter, now))
                .mapToLong(links.voters()::delayMillis)
                .sorted()
                .limit(Quorum.of(fleet.voters().size()));
        LongStream retiring = open.versions().stream()
                .flatMap(next -> next.sitesRetiringSoonerThanIn(fleet).stream())
                .mapToLong(links.voters()::delayMillis);
        return LongStream.concat(quorum, retiring).max().orElse(0);
    }

    /** Whether enough voters are in reach for this hub to have that version decided. */
    boolean canDecide(Fleet next, Now now) {
        return isInReach(proposing(next), now);
    }

    /** Whether the voters in reach would be enough for that version, if this hub were sure to have missed no change. */
    boolean reachesQuorumFor(Fleet next, Now now) {
        return isInReach(Electorate.proposing(active.get(), next, true, refounding), now);
    }

    /** The absent voters without which the loss that this version accepts would cost windows their finals. */
    List<String> votersAwaitedForLoss(Fleet next, Now now) {
        List<String> replying = active.get().voters().stream()
                .filter(voter -> links.voters().isInReach(voter, now))
                .filter(voter -> now.since(silentAt) >= SILENT_VOTER_MILLIS || !silentVoters.contains(voter))
                .toList();
        return claims.votersAwaitedForLoss(next, replying);
    }

    void onVote(String site, VoteReply.Vote vote, Now now) {
        if (attempt != null) {
            attempt.onVote(site, vote);
        }
        vote.promised()
                .filter(motion -> motion.fleetDigest() == purpose.fleetDigest && isNewFence(motion.ballot()))
                .filter(parts.signer()::verifies)
                .map(FleetMotion::ballot)
                .ifPresent(ballot -> onOutbid(ballot, now));
    }

    /** Returns the next version once it is decided. */
    Optional<Fleet> poll(Now now) {
        followPurpose(now);
        if (attempt != null && attempt.isStuckAtRetiringSite(now)) {
            attempt = null;
            hasRetiringSiteFailed = true;
        }
        if ((open.isEmpty() && fence.isEmpty()) || !isAble(now)) {
            ableSince = now.elapsed();
        } else if (attempt == null
                && now.elapsed() >= pausedUntil
                && (open.state() == State.AGREED
                        || now.since(ableSince)
                                >= takeOverMillis + (links.peer().isUp() ? 12 * delayMillis(now) : 0))) {
            long round = open.nextRoundAbove(fence.map(Ballot::round).orElse(0L));
            var ballot = new Ballot(round, parts.random().nextLong());
            fence = Optional.of(ballot);
            consent.onNewBallot();
            attempt = new PaxosRound(
                    active,
                    ballot,
                    electorate(),
                    claims::areKnownTo,
                    this::isUndecidedMove,
                    links.voters(),
                    parts.signer(),
                    now);
        }
        if (attempt != null
                && open.consent()
                        .filter(given -> given.round()
                                >= requireNonNull(attempt).ballot().round())
                        .isPresent()) {
            attempt = null; // The other hub has used a higher ballot since it first consented.
        }
        return attempt == null
                ? Optional.empty()
                : attempt.poll(byVoter -> choose(byVoter, now), consent::allowsOverride, now);
    }

    private void followPurpose(Now now) {
        var present = new Purpose(active.digest(), open.state(), open.versions());
        if (!present.equals(purpose)) {
            if (present.fleetDigest != purpose.fleetDigest) {
                fence = Optional.empty();
                takeOverMillis = TAKE_OVER_MILLIS;
            }
            purpose = present;
            hasRetiringSiteFailed = false;
            purposeSince = now.elapsed();
            attempt = null;
            ableSince = now.elapsed();
            pausedUntil = Now.LONG_AGO;
        }
    }

    private boolean isNewFence(Ballot ballot) {
        return fence.filter(known -> known.compareTo(ballot) >= 0).isEmpty();
    }

    /** A random pause, and waits that grow until a ballot fits into one, keep two hubs from outbidding each other for ever. */
    private void onOutbid(Ballot ballot, Now now) {
        if (attempt != null) {
            takeOverMillis = Math.min(2 * takeOverMillis, Math.max(TAKE_OVER_MILLIS, 2 * now.since(purposeSince)));
        }
        fence = Optional.of(ballot);
        attempt = null;
        ableSince = now.elapsed();
        pausedUntil = now.elapsed() + parts.random().nextLong(BACK_OFF_MILLIS);
    }

    /** Without voters, nothing but the other hub's consent keeps the two from deciding differently. */
    private boolean isAble(Now now) {
        boolean mayVote = open.state() == State.AGREED
                ? check.sitesAwaitedUnder(open.newest(), now).isEmpty()
                : check.sitesAwaitedUnder(active.get(), now).isEmpty()
                        && !active.get().voters().isEmpty();
        return mayVote && isInReach(electorate(), now);
    }

    private boolean isInReach(Electorate electorate, Now now) {
        return electorate.decides(electorate.voters().stream()
                .filter(voter -> links.voters().isInReach(voter, now))
                .toList());
    }

    private Electorate electorate() {
        return open.state() == State.AGREED
                ? proposing(open.newest())
                : Electorate.finishing(active.get(), open.agreed(), check.isSure());
    }

    private Electorate proposing(Fleet next) {
        return Electorate.proposing(active.get(), next, check.isSure(), refounding);
    }

    /**
     * Whether an accepted successor gives a site a new region, but cannot have been decided. Paxos then lets a ballot drop it, and it must:
     * hubs that lost their disks may have heard a quorum that lacked it, and have answered by the old region since. If that quorum is now
     * being written off, this hub's own answers show that it has heard one.
     *
     * @param without the fenced voters that have not accepted it
     */
    private boolean isUndecidedMove(Fleet next, Map<String, FinalWindowClaims> without) {
        Fleet fleet = active.get();
        var lacking = new HashSet<>(claims.trusted(without));
        if (check.knowsRegions() && open.versions().stream().noneMatch(next::hasTermsOf)) {
            lacking.addAll(electorate().leaving());
        }
        return next.regionChanges() != fleet.regionChanges()
                && lacking.size() >= Quorum.forClaims(fleet.voters().size());
    }

    /** A version that changes nothing need carry no claims, since it has the same voters, and those keep theirs. */
    private Fleet choose(Map<String, FinalWindowClaims> byVoter, Now now) {
        Fleet fleet = active.get();
        if (open.state() == State.AGREED || (open.state() == State.CONSENTED && claims.areKnownTo(byVoter))) {
            Fleet next = open.newest()
                    .withVoting(open.newest().voters(), claims.collect(open.newest(), byVoter, open.consent(), now));
            silentVoters = claims.votersAwaitedForLoss(next, byVoter.keySet());
            silentAt = now.elapsed();
            if (isInTime(next, now)
                    && !isStaleConfirmation(next, now)
                    && !hasRetiringSiteFailed
                    && silentVoters.isEmpty()) {
                return next;
            }
        }
        return fleet.succeeding(fleet, fleet.version() + 1);
    }

    /** The nodes' releases were checked when this hub proposed a new format. Any of them may have been rolled back since. */
    private boolean isStaleConfirmation(Fleet next, Now now) {
        return next.format() > active.get().format()
                && (open.state() != State.AGREED
                        || now.since(consent.proposedAt()) > CONFIRMATION_MILLIS + 2 * delayMillis(now));
    }

    /**
     * A claimed window keeps its version. Open answers allow for a region that is in doubt, at each hub that remembers the proposal,
     * but never for a site's times.
     */
    private boolean isInTime(Fleet next, Now now) {
        long deadline = next.deadlineAfter(active.get());
        boolean isAllowedFor = !next.changesTimesOf(active.get()) && consent.isKnownToOtherHub(next);
        return next.claims().latestEnd() <= deadline
                && (isAllowedFor || links.sites().latestTime(now) <= deadline);
    }
}
