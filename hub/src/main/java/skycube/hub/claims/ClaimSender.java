package skycube.hub.claims;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.hub.links.VoterLinks;
import skycube.hub.model.HubDependencies;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.FinalsFrontier;
import skycube.wire.vote.Quorum;

/**
 * Has a quorum of the voters record how far this hub's finals may reach. Each claim includes all earlier ones, so a lost one
 * needs no repair, and one claim serves every query whose window ends by then.
 */
public final class ClaimSender {
    /** Windows that become ready within this time share a claim. */
    private static final long GAP_MILLIS = 500;

    private static final long RESEND_MILLIS = 1_200;
    /** The reply to an older claim is ignored. */
    private static final int REMEMBERED = 64;

    private static final long WARNING_MILLIS = 10_000;

    private record Claim(long id, FinalsFrontier frontier) {
        static final Claim NONE = new Claim(0, FinalsFrontier.NONE);
    }

    private final VoterLinks links;
    private final SentClaims sent;
    /** By id. */
    private final NavigableMap<Long, Claim> recent = new TreeMap<>();
    /** By voter, the newest claim that it has granted. */
    private final Map<String, Claim> grants = new HashMap<>();

    private Fleet fleet;
    private long fleetDigest;
    private Set<String> voters = Set.of();
    private ClaimFrontierBuilder wanted = new ClaimFrontierBuilder();
    private boolean hasNews;
    private Claim newest = Claim.NONE;
    /** What a quorum has granted. */
    private Claim granted = Claim.NONE;

    private long lastId;
    private long sentAt = Now.LONG_AGO;
    private long repeatedAt = Now.LONG_AGO;
    private long unblockedAt;
    private boolean mayBeRemoved = true;

    public ClaimSender(HubDependencies parts, VoterLinks links) {
        this.links = links;
        sent = new SentClaims(parts.store(), parts.random());
        fleet = parts.draft();
        // A reply to an earlier process may still be on its way.
        lastId = parts.random().nextLong(1L << 27);
    }

    public SentClaims sent() {
        return sent;
    }

    /** The voters grant nothing more under the earlier version, and the new one carries what they have granted. */
    public void onFleet(Fleet next) {
        fleet = next;
        fleetDigest = next.digest();
        voters = Set.copyOf(next.voters());
        startOver();
    }

    /** Pass true while the fleet has another hub and this one does not hear it, so that it could be removed without knowing. */
    public void setMayBeRemoved(boolean isOtherHubUnheard) {
        mayBeRemoved = isOtherHubUnheard;
    }

    /** This hub may lack finals that it has shown, so it can no longer speak for its earlier claims. */
    public void onFinalsLost() {
        sent.renewClaimant();
        startOver();
    }

    /** Whether a claim must name the sites that are drained in its window. That also claims each earlier window that waits for them. */
    public boolean includesDrainedSites() {
        return !Feature.DRAINS_APART_FROM_CLAIMS.isOnIn(fleet);
    }

    /** Whether a window with that end and those sites may be made final. If not, the next claim asks for it. */
    public boolean claim(Collection<String> sites, long windowEnd) {
        if (isGranted(sites, windowEnd)) {
            return true;
        }
        if (!newest.frontier.covers(sites, windowEnd)) {
            wanted.add(sites, windowEnd);
            hasNews = true;
        }
        return false;
    }

    public void onVote(String site, VoteReply.Vote vote) {
        if (vote.verdict() == VoteReply.Verdict.GRANTED
                && voters.contains(site)
                && recent.get(vote.id()) instanceof Claim claim
                && claim.id > grantOf(site).id) {
            grants.put(site, claim);
            if (claim.id > granted.id && grants.size() >= quorum()) {
                granted = grants.values().stream()
                        .sorted(Comparator.comparingLong(Claim::id).reversed())
                        .toList()
                        .get(quorum() - 1);
            }
        }
    }

    /** @param mayClaim false while a change of the fleet is under way, or the hub may have missed one */
    public void poll(boolean mayClaim, Now now) {
        if (!mayClaim || (!hasNews && isSettled())) {
            unblockedAt = now.elapsed();
        } else if (hasNews && now.since(sentAt) >= GAP_MILLIS) {
            claimWanted(now);
            sentAt = now.elapsed();
            send(now);
        } else if (now.since(repeatedAt) >= RESEND_MILLIS && !isSettled()) {
            send(now);
        }
    }

    /** A sentence for an operator, once claims have long gone unanswered. */
    public Optional<String> whyFinalsWait(Now now) {
        List<String> absent = links.outOfReach(fleet.voters(), now);
        boolean reachesQuorum = voters.size() - absent.size() >= quorum();
        if (reachesQuorum && mayBeRemoved && !absent.isEmpty() && !Quorum.hasSlack(voters.size())) {
            return Optional.of(
                    ("this hub makes no final while it hears neither the other hub nor %s, since fewer than four sites vote."
                                    + " Bring either back, or remove that hub if it is lost")
                            .formatted(absent));
        }
        return reachesQuorum || now.since(unblockedAt) < WARNING_MILLIS
                ? Optional.empty()
                : Optional.of(("this hub makes no final until %d of the %d sites that vote have recorded it, and it"
                                + " does not reach %s. %s")
                        .formatted(quorum(), voters.size(), absent, adviceWithoutQuorumOf(voters.size())));
    }

    /** What an operator can do when no quorum of so many voters is in reach. */
    public static String adviceWithoutQuorumOf(int voters) {
        return voters == 2
                ? "Bring them back. Write off one that is lost for good, or run `skycube refound` if both are"
                : "Bring them back. If too many are lost for good, run `skycube refound`";
    }

    /**
     * Of two voters one suffices, but each that counts in the window must be among them. So if the other is written off, the
     * one that remains knows every claim of a window that has it. A hub that may have been removed needs both, since its one
     * voter may have been written off with it.
     */
    private boolean isGranted(Collection<String> sites, long windowEnd) {
        if (fleet.claims().madeBy(sent.claimant()).covers(sites, windowEnd)) {
            return true;
        }
        return granted.frontier.covers(sites, windowEnd)
                && (voters.size() != 2
                        || voters.stream()
                                .filter(voter -> mayBeRemoved || sites.contains(voter))
                                .allMatch(voter -> grantOf(voter).frontier.covers(sites, windowEnd)));
    }

    private boolean isSettled() {
        return granted.id == newest.id
                && (voters.size() != 2 || voters.stream().allMatch(voter -> grantOf(voter).id == newest.id));
    }

    private void claimWanted(Now now) {
        hasNews = false;
        newest = new Claim(
                ++lastId,
                newest.frontier.with(
                        wanted.frontierUnder(fleet, site -> links.isInReach(site, now), links::sealedBefore)));
        sent.add(newest.frontier);
        recent.put(newest.id, newest);
        if (recent.size() > REMEMBERED) {
            recent.pollFirstEntry();
        }
        granted = voters.isEmpty() ? newest : granted;
    }

    private void send(Now now) {
        repeatedAt = now.elapsed();
        var request =
                new VoteRequest.Claim(newest.id, fleetDigest, FinalWindowClaims.of(sent.claimant(), newest.frontier));
        fleet.voters().stream()
                .filter(voter -> grantOf(voter).id < newest.id && links.isInReach(voter, now))
                .forEach(voter -> links.send(voter, request, now));
    }

    private void startOver() {
        wanted = new ClaimFrontierBuilder();
        hasNews = false;
        newest = Claim.NONE;
        granted = Claim.NONE;
        recent.clear();
        grants.clear();
    }

    private Claim grantOf(String voter) {
        return grants.getOrDefault(voter, Claim.NONE);
    }

    private int quorum() {
        return Quorum.forClaims(voters.size());
    }
}
