package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import skycube.cube.Now;
import skycube.hub.links.CatalogSync;
import skycube.hub.links.LinkComponents;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.FinalsFrontier;
import skycube.wire.vote.Quorum;

/**
 * Reads and writes the catalog at a quorum of the sites that vote. A write is done once a quorum has stored its entries, and a read once
 * this hub has stored all that a quorum has. Any two quorums share a site, so a read finds every write that was done before it.
 *
 * <p>A site counts only if it then grants an empty claim, which it does unless a change of the fleet has begun there. Such a change
 * collects the catalogs of a quorum too, so it either finds the write or keeps it from being done.
 *
 * <p>Requests that come close together share a <em>round</em>, so the sites' work does not grow with the number of requests.
 */
final class CatalogQuorum {
    /** A round costs each site two writes to its log, and this hub four messages for each site. */
    private static final long LEAST_GAP_MILLIS = 20;

    private static final long GAP_MILLIS_PER_VOTER = 1;

    private static final FinalWindowClaims ANY_CLAIMS =
            FinalWindowClaims.of(FinalWindowClaims.UNKNOWN_CLAIMANT, FinalsFrontier.everythingBy(Long.MAX_VALUE));

    /** A large lookup takes long to cross a thin link, so other writes do not share its round. */
    private enum Kind {
        READ,
        READ_EVERY_SITE,
        WRITE,
        WRITE_WITH_LOOKUP,
        PROPOSAL;

        boolean reads() {
            return this == READ || this == READ_EVERY_SITE;
        }
    }

    private final LinkComponents links;
    private final BooleanSupplier isSureOfFleet;
    private final EmptyClaimSender claims;
    private final EmptyClaimSender claimsOfProposals;
    private final Map<Kind, Round> gathering = new EnumMap<>(Kind.class);
    private final List<Round> underWay = new ArrayList<>();
    private Fleet fleet;
    private long beganAt = Now.LONG_AGO;

    /** @param isSureOfFleet whether this hub can have missed no change of the fleet */
    CatalogQuorum(LinkComponents links, BooleanSupplier isSureOfFleet, Fleet draft, RandomGenerator random) {
        this.links = links;
        this.isSureOfFleet = isSureOfFleet;
        fleet = draft;
        // The ids lie apart from those of the claims for finals, and of an earlier process, whose replies may still
        // come.
        long firstId = random.nextLong(1L << 40, 1L << 48);
        claims = new EmptyClaimSender(links.voters(), firstId, false);
        claimsOfProposals = new EmptyClaimSender(links.voters(), firstId + (1L << 48), true);
    }

    /** Returns a condition that holds once this hub has every change that was acknowledged before now. */
    BooleanSupplier read(long deadline) {
        return join(Kind.READ, List.of(), deadline)::isDone;
    }

    BooleanSupplier readEverySite(long deadline) {
        return join(Kind.READ_EVERY_SITE, List.of(), deadline)::isDone;
    }

    /** Returns a condition that holds once those entries of this hub's catalog may be acknowledged. */
    BooleanSupplier write(List<QueryDefinition> entries, long deadline) {
        boolean hasLookup = entries.stream().anyMatch(one -> one.lookupPiece().isPresent());
        return entries.isEmpty()
                ? () -> true
                : join(hasLookup ? Kind.WRITE_WITH_LOOKUP : Kind.WRITE, entries, deadline)::isDone;
    }

    /**
     * Writes a proposed replacement. Once that is done, the supplier has every claim under which a hub can make a final without
     * knowing of the proposal: a site that has it grants no later claim to a hub that lacks it.
     */
    Supplier<Optional<FinalWindowClaims>> propose(QueryDefinition proposal, long deadline) {
        Round round = join(Kind.PROPOSAL, List.of(proposal), deadline);
        return () -> round.isDone ? Optional.of(round.claimedBefore) : Optional.empty();
    }

    /** Whether the nodes that are in reach would be enough for a read or a write. */
    boolean isInReach(Now now) {
        long inReach = voters().stream()
                .filter(site -> links.voters().isInReach(site, now))
                .count();
        return isEnough(inReach, links.peer().isUp());
    }

    /** Goes on with the rounds that are under way. Call it when the entries that have arrived are stored. */
    void advance(Now now) {
        if (links.sites().fleet() != fleet) {
            fleet = links.sites().fleet();
            claims.onFleet(fleet);
            claimsOfProposals.onFleet(fleet);
            underWay.forEach(Round::start);
        }
        underWay.removeIf(round -> round.advance(now) || now.elapsed() >= round.deadline);
    }

    /** Begins the next rounds if they are due, and sends the claims that all rounds wait for. */
    void send(Now now) {
        long gap = Math.max(LEAST_GAP_MILLIS, GAP_MILLIS_PER_VOTER * voters().size());
        if (!gathering.isEmpty() && (underWay.isEmpty() || now.since(beganAt) >= gap)) {
            beganAt = now.elapsed();
            for (Round round : gathering.values()) {
                round.start();
                if (!round.advance(now)) {
                    underWay.add(round);
                }
                if (!round.kind.reads()) {
                    links.connections().offerNewsAtOnce();
                }
            }
            gathering.clear();
        }
        claims.send(now);
        claimsOfProposals.send(now);
    }

    private Round join(Kind kind, List<QueryDefinition> entries, long deadline) {
        Round round = gathering.computeIfAbsent(kind, Round::new);
        round.entries.addAll(entries);
        round.deadline = Math.max(round.deadline, deadline);
        return round;
    }

    private List<String> voters() {
        return fleet.isDraft() ? List.of() : fleet.voters();
    }

    /**
     * Two single sites of two have none in common, so one of them is enough only beside the other hub. That hub's word is worthless if
     * both hubs may have lost their disks. A hub of the last release acknowledges what one site has, so beside it the same holds for any
     * quorum short of all sites.
     */
    private boolean isEnough(long sites, boolean hasOtherHub) {
        if (fleet.isDraft()) {
            return false; // Hubs that have heard no site cannot tell a new cluster from one whose sites hold a catalog.
        }
        int voters = voters().size();
        if (voters == 0) {
            return hasOtherHub || links.peer().name().isEmpty();
        }
        boolean needsOtherHub =
                voters == 2 || (links.peer().name().isPresent() && !Feature.CATALOG_BY_QUORUM.isOnIn(fleet));
        return sites == voters
                || (sites >= Quorum.forClaims(voters)
                        && (!needsOtherHub || (hasOtherHub && isSureOfFleet.getAsBoolean())));
    }

    private final class Round {
        final Kind kind;
        final List<QueryDefinition> entries = new ArrayList<>();
        long deadline = Long.MIN_VALUE;
        boolean isDone;
        FinalWindowClaims claimedBefore = FinalWindowClaims.NONE;

        private final Map<String, CatalogSync> awaited = new LinkedHashMap<>();

        /** By site that has stored the entries, the first claim that was sent to it since. */
        private final Map<String, Long> claimIds = new HashMap<>();

        private final Set<String> counted = new HashSet<>();
        private CatalogSync otherHub;

        Round(Kind kind) {
            this.kind = kind;
            otherHub = links.syncs().withOtherHub(entries, 0);
        }

        /** What the sites have granted under one version of the fleet does not count under the next. */
        void start() {
            claimIds.clear();
            counted.clear();
            awaited.clear();
            long request = links.connections().newRequest();
            for (String site : voters()) {
                awaited.put(
                        site,
                        kind.reads()
                                ? links.syncs().pull(site, request)
                                : links.syncs().push(site, entries));
            }
            otherHub = links.syncs().withOtherHub(entries, request);
        }

        /** Returns whether the round is done. */
        boolean advance(Now now) {
            awaited.entrySet()
                    .removeIf(site -> counts(site.getKey(), site.getValue(), now) && counted.add(site.getKey()));
            boolean hasOtherHub = otherHub.isDone(now);
            isDone = fleet.voters().isEmpty() && !kind.reads()
                    ? entries.stream().allMatch(links.catalogs()::isStoredElsewhere)
                    : isEnough(counted.size(), hasOtherHub) && (kind != Kind.READ_EVERY_SITE || awaited.isEmpty());
            if (isDone && kind == Kind.PROPOSAL) {
                boolean knowsClaims = isEnough(counted.size(), false);
                claimedBefore = knowsClaims ? claimsOfProposals.heard().with(fleet.claims()) : ANY_CLAIMS;
            }
            return isDone;
        }

        boolean isDone() {
            return isDone;
        }

        private boolean counts(String site, CatalogSync sync, Now now) {
            EmptyClaimSender sender = kind == Kind.PROPOSAL ? claimsOfProposals : claims;
            if (!claimIds.containsKey(site) && links.voters().isInReach(site, now) && sync.hasSiteStored(now)) {
                claimIds.put(site, sender.nextId());
            }
            return claimIds.get(site) instanceof Long claim && sender.isGranted(site, claim) && sync.isDone(now);
        }
    }
}
