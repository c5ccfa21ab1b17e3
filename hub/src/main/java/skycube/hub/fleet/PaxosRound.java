package skycube.hub.fleet;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
 * <p>A site that the successor retires sooner accepts it before any other is asked to. So no ballot can decide on a retirement of which
 * that site has not heard, and the site gives no receipt for a record that the retirement would leave uncounted. That includes a new site
 * which is no voter yet, although its acceptance counts towards no quorum.
 */
final class PaxosRound {
    private static final long RESEND_MILLIS = 700;
    /** A voter's own claims are worth this wait, since assuming the worst of them can cost windows their finals. */
    private static final long PATIENCE_MILLIS = 2_000;

    /** No final is made during a vote, so it waits no longer for one site. */
    private static final long RETIRING_SITE_MILLIS = 3_000;

    private final Fleet present;
    private final VoterLinks links;
    private final CatalogSigner signer;
    private final Set<Ballot> abandoned;
    private final Electorate electorate;
    private final Predicate<Map<String, FinalWindowClaims>> knowAllClaims;
    private final FleetMotion fence;
    private final long beganAt;
    /** By voter, the claims that it held when it granted the fence. */
    private final Map<String, FinalWindowClaims> fenced = new TreeMap<>();

    private final Set<String> accepting = new TreeSet<>();
    private Optional<FleetMotion> acceptedEarlier = Optional.empty();
    private Optional<Fleet> chosen = Optional.empty();
    private List<String> acceptingFirst = List.of();
    private long chosenAt;
    private VoteRequest request;
    private long sentAt = Now.LONG_AGO;

    /**
     * @param abandoned earlier ballots of this hub that ended before it had asked any but the retiring sites, and so decided nothing
     * @param knowAllClaims whether the voters that hold those claims are enough to know of every claim
     */
    PaxosRound(
            ActiveFleet active,
            Ballot ballot,
            Set<Ballot> abandoned,
            Electorate electorate,
            Predicate<Map<String, FinalWindowClaims>> knowAllClaims,
            VoterLinks links,
            CatalogSigner signer,
            Now now) {
        this.abandoned = abandoned;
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
                || !(electorate.voters().contains(site) || acceptingFirst.contains(site))) {
            return;
        }
        if (chosen.isPresent()) {
            boolean isOthersTurn = accepting.add(site) && acceptingFirst.contains(site) && !awaitsRetiringSite();
            sentAt = isOthersTurn ? Now.LONG_AGO : sentAt;
        } else if (vote.accepted().map(this::isGenuine).orElse(true)) {
            fenced.put(site, vote.claims());
            acceptedEarlier = List.of(acceptedEarlier, vote.accepted()).stream()
                    .flatMap(Optional::stream)
                    .filter(motion -> !abandoned.contains(motion.ballot()))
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
            chosen = acceptedEarlier.flatMap(FleetMotion::next).or(() -> Optional.of(choice.apply(fenced)));
            chosenAt = now.elapsed();
            acceptingFirst = acceptedEarlier.isPresent()
                    ? List.of()
                    : chosen.orElseThrow().sitesRetiringSoonerThanIn(present);
            request = new VoteRequest.Accept(
                    request.id() + 1, signer.sign(FleetMotion.unsigned(fence.fleetDigest(), ballot(), chosen)));
            sentAt = Now.LONG_AGO;
        }
        if (now.since(sentAt) >= RESEND_MILLIS) {
            sentAt = now.elapsed();
            awaited(now).forEach(voter -> links.send(voter, request, now));
        }
        return chosen.filter(_ -> !awaitsRetiringSite()
                && isDecidedBy(
                        electorate.voters().stream().filter(accepting::contains).toList(), mayOverride));
    }

    /** Whether a site has failed to accept its own retirement in time. Only another ballot can then end the vote. */
    boolean isStuckAtRetiringSite(Now now) {
        return awaitsRetiringSite() && now.since(chosenAt) >= RETIRING_SITE_MILLIS;
    }

    boolean retiresSeveralSites() {
        return acceptingFirst.size() > 1;
    }

    private boolean awaitsRetiringSite() {
        return !accepting.containsAll(acceptingFirst);
    }

    /** A voter that stays is waited for even if it is out of reach, since this hub may have only just started. */
    private boolean hasHeardEnough(Now now) {
        boolean hasHeardAll = awaited(now).isEmpty()
                && electorate.voters().stream()
                        .allMatch(voter -> fenced.containsKey(voter)
                                || electorate.overridden().contains(voter));
        return now.since(beganAt) >= PATIENCE_MILLIS || hasHeardAll || knowAllClaims.test(fenced);
    }

    private boolean isDecidedBy(Collection<String> sites, BooleanSupplier mayOverride) {
        return electorate.isQuorum(sites) || (electorate.decides(sites) && mayOverride.getAsBoolean());
    }

    private List<String> awaited(Now now) {
        Set<String> replied = chosen.isPresent() ? accepting : fenced.keySet();
        return (awaitsRetiringSite() ? acceptingFirst : electorate.voters())
                .stream()
                        .filter(voter -> !replied.contains(voter) && links.isInReach(voter, now))
                        .toList();
    }

    private boolean isGenuine(FleetMotion accepted) {
        return accepted.fleetDigest() == fence.fleetDigest()
                && accepted.next().isPresent()
                && signer.verifies(accepted);
    }
}
