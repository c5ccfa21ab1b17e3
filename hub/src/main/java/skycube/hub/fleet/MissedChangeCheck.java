package skycube.hub.fleet;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage.HubState;
import skycube.wire.FleetSite;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.Quorum;

/**
 * Decides whether this hub may have missed a change of the fleet. A hub whose disk may be old is sure again once the other hub vouches
 * for the fleet, or once the sites have shown it their catalogs and the voters have granted an empty claim. The claim is needed
 * because a voter may have accepted a change without hearing that it was decided.
 *
 * <p>From four voters on, a quorum is enough. With fewer it takes every site in service, since one site that has gone back to an old
 * log would defeat a quorum. Sites that only the topology file has count too, or an attacker could hand the hub a genuine old fleet
 * in which no other site is left to contradict.
 *
 * <pre>
 * 'U'     no value: the disk may be old, and its fleet is not yet confirmed
 * </pre>
 */
final class MissedChangeCheck {
    private static final byte[] KEY = StoreTable.UNPROVED_FLEET.prefix();

    private static final long ASK_MILLIS = 700;
    /** Answers that use {@code region} wait this long for the voters beyond a quorum to say whether they have accepted a new one. */
    private static final long PATIENCE_MILLIS = 3_000;

    /**
     * A new region holds from at most this long after its proposal. Until then the other hub may have it accepted without asking whether
     * this one still remembers its consent.
     */
    private static final long CONSENT_MILLIS = 15_000;

    private final Store store;
    private final RandomGenerator random;
    private final LinkComponents links;
    private final Fleet file;
    private final Set<String> givenUp;
    private final Set<String> sitesHeard = new HashSet<>();
    /** The voters that have granted the empty claim with that id, under the fleet with that digest. */
    private final Set<String> unfenced = new HashSet<>();

    /** The voters that have replied to it at all. */
    private final Set<String> replied = new HashSet<>();

    private long claimId;
    private long startedAt = Long.MAX_VALUE;
    private long firstAskedAt;
    private long fleetDigest;
    private long askedAt = Now.LONG_AGO;
    private boolean knowsRegions;
    private boolean isSecondHand;

    MissedChangeCheck(HubDependencies parts, LinkComponents links, Fleet stored) {
        store = parts.store();
        random = parts.random();
        this.links = links;
        file = parts.draft();
        givenUp = parts.refounding().names();
        knowsRegions = store.isKnownCurrent() && !stored.isDraft();
        isSecondHand = store.get(KEY) != null;
        if (!knowsRegions && !stored.isDraft()) {
            onDiskInDoubt();
        }
    }

    /** While it is false, the hub makes no final answer and no change of the fleet. */
    boolean isSure() {
        return knowsRegions && !isSecondHand;
    }

    /** Whether this hub has the fleet that the other goes by and has asked for its undecided successors, even if both may have missed a change. */
    boolean knowsRegions() {
        return knowsRegions;
    }

    /** Whether this hub has its fleet only from nodes that may have missed a later one. */
    boolean isSecondHand() {
        return isSecondHand;
    }

    /** Call it before the hub takes another node's fleet. No later write outlasts a crash without this note. */
    void onDiskInDoubt() {
        isSecondHand = true;
        store.write(List.of(new Store.Put(KEY, new byte[0])));
    }

    /** Call it before a hub without a fleet takes another node's. Two such hubs that have met know only that their files agree. */
    void onFirstFleet() {
        knowsRegions = false;
    }

    void onVote(String site, VoteReply.Vote vote) {
        if (vote.id() != claimId || vote.verdict() == VoteReply.Verdict.OTHER_VERSION) {
            return;
        }
        replied.add(site);
        if (vote.verdict() == VoteReply.Verdict.GRANTED) {
            unfenced.add(site);
        }
    }

    /**
     * Call it when the catalogs that have arrived have been learnt, since they may add a site.
     *
     * @param peer what the other hub has said last, if it is in reach and goes by the same fleet
     */
    void poll(ActiveFleet active, Optional<HubState> peer, Now now) {
        if (isSure()) {
            return;
        }
        boolean hasHeardSites = hasHeardEverySite(active.get(), now) || hasHeardQuorum(active.get(), now);
        boolean isVouchedForByPeer = peer.filter(HubState::vouches).isPresent();
        startedAt = Math.min(startedAt, now.elapsed());
        boolean mayAsk = knowsRegions
                || peer.isPresent()
                || links.peer().name().isEmpty()
                || now.since(startedAt) >= CONSENT_MILLIS;
        if (isSecondHand && (isVouchedForByPeer || (mayAsk && areVotersUnfenced(active, now) && hasHeardSites))) {
            isSecondHand = false;
            store.write(List.of(new Store.Delete(KEY)));
        }
        knowsRegions |= peer.filter(HubState::knowsRegions).isPresent();
        knowsRegions |= (hasHeardSites || peer.isPresent())
                && (!isSecondHand || hasAskedEnoughVoters(active, peer.isPresent(), now));
    }

    /** The sites that would still have to be heard if that fleet were in force. */
    List<String> sitesAwaitedUnder(Fleet fleet, Now now) {
        return isSure()
                ? List.of()
                : sitesToHear(fleet, now)
                        .filter(site -> !sitesHeard.contains(site))
                        .toList();
    }

    /**
     * A quorum has a voter that has accepted whatever is decided. If the other hub is unheard, it may still have a fenced voter accept
     * something, so only the unfenced ones count then.
     */
    private boolean hasAskedEnoughVoters(ActiveFleet active, boolean hearsPeer, Now now) {
        List<String> voters = active.get().voters();
        Set<String> counted = hearsPeer || links.peer().name().isEmpty() ? replied : unfenced;
        return fleetDigest == active.digest()
                && counted.size() >= Quorum.forClaims(voters.size())
                && (replied.containsAll(voters) || now.since(firstAskedAt) >= PATIENCE_MILLIS);
    }

    /** It asks those that have yet to say so. */
    private boolean areVotersUnfenced(ActiveFleet active, Now now) {
        if (fleetDigest != active.digest()) {
            fleetDigest = active.digest();
            claimId = random.nextLong();
            askedAt = Now.LONG_AGO;
            firstAskedAt = now.elapsed();
            unfenced.clear();
            replied.clear();
        }
        Set<String> voters = Set.copyOf(active.get().voters());
        List<String> awaited = sitesToHear(active.get(), now)
                .filter(site -> voters.contains(site) && !unfenced.contains(site))
                .toList();
        if (now.since(askedAt) >= ASK_MILLIS) {
            askedAt = now.elapsed();
            var claim = new VoteRequest.Claim(claimId, fleetDigest, FinalWindowClaims.NONE);
            awaited.stream()
                    .filter(site -> links.voters().isInReach(site, now))
                    .forEach(site -> links.voters().send(site, claim, now));
        }
        return awaited.isEmpty()
                || (isQuorumEnough(active.get())
                        && unfenced.stream().filter(voters::contains).count() >= Quorum.of(voters.size()));
    }

    /** A hub that has founded the fleet itself asks for no claim, and so must hear every site. */
    private boolean hasHeardQuorum(Fleet fleet, Now now) {
        List<String> sites = sitesToHear(fleet, now).toList();
        return isSecondHand
                && isQuorumEnough(fleet)
                && sites.stream().filter(sitesHeard::contains).count() >= Quorum.of(sites.size());
    }

    private static boolean isQuorumEnough(Fleet fleet) {
        return Feature.NO_OVERRIDE_OF_A_QUORUM.isOnIn(fleet)
                && Quorum.hasSlack(fleet.voters().size());
    }

    /** With no site in service, it takes the catalog of any other node, if there is another hub. */
    private boolean hasHeardEverySite(Fleet fleet, Now now) {
        Stream.concat(
                        links.sites().active().stream()
                                .map(receiver -> receiver.site().name()),
                        sitesToHear(fleet, now))
                .filter(links.catalogs()::hasCatalogOf)
                .forEach(sitesHeard::add);
        return sitesAwaitedUnder(fleet, now).isEmpty()
                && (!sitesHeard.isEmpty()
                        || links.catalogs().hasPeersCatalog()
                        || links.peer().name().isEmpty());
    }

    private Stream<String> sitesToHear(Fleet fleet, Now now) {
        long time = links.sites().latestTime(now);
        Set<String> voters = Set.copyOf(fleet.voting().map(Fleet.Voting::voters).orElse(List.of()));
        Stream<FleetSite> onlyInFile = file.sites().stream()
                .filter(site -> fleet.site(site.name()).isEmpty() && !givenUp.contains(site.name()));
        return Stream.concat(fleet.sites().stream(), onlyInFile)
                .filter(site -> site.isInServiceAt(time)
                        || (voters.contains(site.name()) && site.writeOff().isEmpty()))
                .map(FleetSite::name);
    }
}
