package skycube.hub.fleet;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.hub.links.VoterLinks;
import skycube.hub.model.CatalogSigner;
import skycube.wire.Fleet;
import skycube.wire.FleetMotion;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.Ballot;
import skycube.wire.vote.FinalWindowClaims;

/**
 * One ballot of Paxos on the successor of one version of the fleet. Its first phase fences that version, so that the voters
 * grant no more claims under it, and collects the claims that they hold. Its second has them accept the successor.
 *
 * <p>In between, each site that the successor retires sooner is shown it, and notes that in its log. So no ballot can find a retirement
 * accepted of which that site has not heard, and the site gives no receipt for a record that the retirement would leave uncounted. That
 * includes a new site which is no voter yet.
 */
final class PaxosRound {
    private static final long RESEND_MILLIS = 700;
    /** A voter's own claims are worth this wait, since assuming the worst of them can cost windows their finals. */
    private static final long PATIENCE_MILLIS = 2_000;

    /** No final is made during a vote, so it waits no longer for one site whose replies take the usual time. */
    private static final long RETIRING_SITE_MILLIS = 3_000;

    private final Fleet present;
    private final VoterLinks links;
    private final CatalogSigner signer;

    private final Electorate electorate;
    private final Predicate<Map<String, FinalWindowClaims>> knowAllClaims;
    private final BiPredicate<Fleet, Map<String, FinalWindowClaims>> mayDrop;
    private final FleetMotion fence;
    private final long beganAt;
    /** By voter, the claims that it held when it granted the fence. */
    private final Map<String, FinalWindowClaims> fenced = new TreeMap<>();

    /** By voter, the successor that it had accepted when it granted the fence. */
    private final Map<String, Fleet> acceptedBefore = new TreeMap<>();

    private final Set<String> accepting = new TreeSet<>();
    private Optional<FleetMotion> acceptedEarlier = Optional.empty();
    private Optional<Fleet> chosen = Optional.empty();

    /** The sites that the chosen version retires sooner, and that have yet to note it. */
    private final Set<String> unaware = new TreeSet<>();

    private long chosenAt;
    private VoteRequest request;
    private long sentAt = Now.LONG_AGO;

    /**
     * @param knowAllClaims whether the voters that hold those claims are enough to know of every claim
     * @param mayDrop whether an accepted successor binds no ballot, given the voters that have not accepted it
     */
    PaxosRound(
            ActiveFleet active,
            Ballot ballot,
            Electorate electorate,
            Predicate<Map<String, FinalWindowClaims>> knowAllClaims,
            BiPredicate<Fleet, Map<String, FinalWindowClaims>> mayDrop,
            VoterLinks links,
            CatalogSigner signer,
            Now now) {

        this.mayDrop = mayDrop;
        this.links = links;
        this.signer = signer;
        this.knowAllClaims = knowAllClaims;
        this.electorate = electorate;
        present = active.get();
        fence = signer.sign(FleetMotion.unsigned(active.digest(), ballot, Optional.empty()));
        request = new VoteRequest.Fence(ballot.nonce(), fence);
        beganAt = now.elapsed();
    }

    Ballot ballot() {
        return fence.ballot();
    }

    void onVote(String site, VoteReply.Vote vote) {
        if (vote.id() != request.id()
                || vote.verdict() != VoteReply.Verdict.GRANTED
                || !addressees().contains(site)) {
            return;
        }
        if (!unaware.isEmpty()) {
            unaware.remove(site);
            if (unaware.isEmpty()) {
                beginNextPhase();
            }
        } else if (chosen.isPresent()) {
            accepting.add(site);
        } else if (vote.accepted().map(this::isGenuine).orElse(true)) {
            fenced.put(site, vote.claims());
            vote.accepted().flatMap(FleetMotion::next).ifPresent(next -> acceptedBefore.put(site, next));
            acceptedEarlier = List.of(acceptedEarlier, vote.accepted()).stream()
                    .flatMap(Optional::stream)
                    .max(Comparator.comparing(FleetMotion::ballot));
        }
    }

    /**
     * Returns the successor once it is decided.
     *
     * @param choice gives a successor from the voters' claims. It is not asked if an earlier ballot may have decided one.
     * @param mayOverride is asked once the voters that stay are fenced, if those are no quorum
     */
    Optional<Fleet> poll(Function<Map<String, FinalWindowClaims>, Fleet> choice, BooleanSupplier mayOverride, Now now) {
        if (chosen.isEmpty() && hasHeardEnough(now) && isDecidedBy(fenced.keySet(), mayOverride)) {
            Optional<Fleet> binding =
                    acceptedEarlier.flatMap(FleetMotion::next).filter(next -> !mayDrop.test(next, fencedWithout(next)));
            chosen = binding.or(() -> Optional.of(choice.apply(fenced)));
            chosenAt = now.elapsed();
            if (binding.isEmpty()) {
                unaware.addAll(chosen.orElseThrow().sitesRetiringSoonerThanIn(present));
            }
            beginNextPhase();
        }
        if (now.since(sentAt) >= RESEND_MILLIS) {
            sentAt = now.elapsed();
            awaited(now).forEach(voter -> links.send(voter, request, now));
        }
        return chosen.filter(_ -> unaware.isEmpty() && isDecidedBy(accepting, mayOverride));
    }

    /** Whether a site has failed to note its own retirement in time. Only another ballot can then end the vote. */
    boolean isStuckAtRetiringSite(Now now) {
        return unaware.stream()
                .anyMatch(site -> now.since(chosenAt) >= RETIRING_SITE_MILLIS + 4 * links.delayMillis(site));
    }

    private Map<String, FinalWindowClaims> fencedWithout(Fleet next) {
        var others = new TreeMap<>(fenced);
        others.keySet().removeIf(voter -> next.equals(acceptedBefore.get(voter)));
        return others;
    }

    private void beginNextPhase() {
        FleetMotion motion = signer.sign(FleetMotion.unsigned(fence.fleetDigest(), ballot(), chosen));
        long id = request.id() + 1;
        request = unaware.isEmpty() ? new VoteRequest.Accept(id, motion) : new VoteRequest.Fence(id, motion);
        sentAt = Now.LONG_AGO;
    }

    private Collection<String> addressees() {
        return unaware.isEmpty() ? electorate.voters() : unaware;
    }

    /** A voter that stays is waited for even if it is out of reach, since this hub may have only just started. */
    private boolean hasHeardEnough(Now now) {
        boolean hasHeardAll = awaited(now).isEmpty() && electorate.includeAllThatStay(fenced.keySet());
        return now.since(beganAt) >= PATIENCE_MILLIS || hasHeardAll || knowAllClaims.test(fenced);
    }

    private boolean isDecidedBy(Collection<String> sites, BooleanSupplier mayOverride) {
        return electorate.isQuorum(sites) || (electorate.decides(sites) && mayOverride.getAsBoolean());
    }

    private List<String> awaited(Now now) {
        Set<String> replied = chosen.isPresent() ? accepting : fenced.keySet();
        return addressees().stream()
                .filter(voter -> !replied.contains(voter) && links.isInReach(voter, now))
                .toList();
    }

    private boolean isGenuine(FleetMotion accepted) {
        return accepted.fleetDigest() == fence.fleetDigest()
                && accepted.next().isPresent()
                && signer.verifies(accepted);
    }
}
