package skycube.wire;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.VoteReply.Verdict;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.SealDigestHistory;

/**
 * One voter's rules, and all that it has stored. The same requests in the same order give the same replies, so every node
 * of a site has a copy. Not safe for several threads.
 *
 * <p>It votes only under the fleet that it is given, which is the newest in its catalog. A new version there lifts the
 * fence. Claims and witnessed logs outlast versions.
 */
public final class VoterState {
    /**
     * @param lossEpoch names the site's newest accepted loss when the trail began, or is 0
     * @param start the latest of {@link VoteRequest.Witness#starts}, or 0 once the trail has passed it and so rules out other histories by itself
     */
    record WitnessedLog(long lossEpoch, SealDigestHistory digestHistory, long start) {
        WitnessedLog {
            start = start > digestHistory.newest().sealedBefore() ? start : 0;
        }
    }

    /** The promise, the proposal and the retirements belong to the version with that number and digest. */
    record Stored(
            long version,
            long fleetDigest,
            Optional<FleetMotion> promised,
            Optional<FleetMotion> accepted,
            FinalWindowClaims claims,
            SortedMap<String, WitnessedLog> logs,
            SortedMap<String, Long> retirements) {}

    private final SortedMap<String, WitnessedLog> logs = new TreeMap<>();
    private long version;
    private long fleetDigest;
    private Optional<FleetMotion> promised = Optional.empty();
    private Optional<FleetMotion> accepted = Optional.empty();
    private FinalWindowClaims claims = FinalWindowClaims.NONE;

    /** It is replaced and never changed, since other threads read it. */
    private SortedMap<String, Long> retirements = new TreeMap<>();
    /** A fleet's digest takes long to work out. */
    private Optional<Fleet> digested = Optional.empty();

    /** @param fleet see {@link Catalog#fleet} */
    public VoteReply apply(VoteRequest request, Optional<Fleet> fleet) {
        fleet.ifPresent(this::follow);
        return switch (request) {
            case VoteRequest.Claim claim -> onClaim(claim);
            case VoteRequest.Fence(long id, FleetMotion motion) -> onFence(id, motion);
            case VoteRequest.Accept(long id, FleetMotion motion) -> onAccept(id, motion);
            case VoteRequest.Witness witness -> onWitness(witness);
            case VoteRequest.ReadLog _, VoteRequest.Drain _, VoteRequest.TellTime _ ->
                throw new IllegalArgumentException("that request is for the site's log");
        };
    }

    /**
     * By site, the earliest {@code until} in any successor of that version that a hub has shown this voter. Any of them may have been decided
     * without the voter hearing of it, even if it has accepted another since.
     */
    public Map<String, Long> retirementsProposedAfter(Fleet present) {
        return present.version() == version ? Collections.unmodifiableMap(retirements) : Map.of();
    }

    public FinalWindowClaims claims() {
        return claims;
    }

    public void write(ByteWriter out) {
        out.bytes(ControlMessageCodec.encode(
                new Stored(version, fleetDigest, promised, accepted, claims, logs, retirements)));
    }

    public static VoterState read(ByteReader in) {
        Stored stored = ControlMessageCodec.decodeVotes(in.bytes());
        var votes = new VoterState();
        votes.version = stored.version;
        votes.fleetDigest = stored.fleetDigest;
        votes.promised = stored.promised;
        votes.accepted = stored.accepted;
        votes.claims = stored.claims;
        votes.logs.putAll(stored.logs);
        votes.retirements = stored.retirements;
        stored.promised.ifPresent(votes::noteRetirements);
        stored.accepted.ifPresent(votes::noteRetirements);
        return votes;
    }

    /** A catalog can fall back to an older version, when it drops a forged one. The voter then waits for its own again. */
    private void follow(Fleet fleet) {
        if (digested.orElse(null) == fleet || fleet.version() < version) {
            return;
        }
        digested = Optional.of(fleet);
        long digest = fleet.digest();
        if (digest != fleetDigest) {
            version = fleet.version();
            fleetDigest = digest;
            promised = Optional.empty();
            accepted = Optional.empty();
            retirements = new TreeMap<>();
        }
    }

    private VoteReply onClaim(VoteRequest.Claim claim) {
        if (claim.fleetDigest() != fleetDigest) {
            return plain(claim.id(), Verdict.OTHER_VERSION);
        }
        if (promised.isPresent()) {
            return fenced(claim.id());
        }
        claims = claims.with(claim.claims());
        return new VoteReply.Vote(
                claim.id(),
                Verdict.GRANTED,
                version,
                Optional.empty(),
                Optional.empty(),
                claim.wantsClaims() ? claims : FinalWindowClaims.NONE);
    }

    private VoteReply onFence(long id, FleetMotion motion) {
        return refusal(id, motion).orElseGet(() -> {
            promised = Optional.of(motion);
            noteRetirements(motion);
            return new VoteReply.Vote(id, Verdict.GRANTED, version, Optional.empty(), accepted, claims);
        });
    }

    private VoteReply onAccept(long id, FleetMotion motion) {
        return refusal(id, motion).orElseGet(() -> {
            promised = promised.filter(fence -> fence.ballot().equals(motion.ballot()))
                    .or(() -> Optional.of(motion));
            accepted = Optional.of(motion);
            noteRetirements(motion);
            return plain(id, Verdict.GRANTED);
        });
    }

    private void noteRetirements(FleetMotion motion) {
        var earliest = new TreeMap<>(retirements);
        motion.next().stream()
                .flatMap(next -> next.sites().stream())
                .filter(site -> site.until() < Long.MAX_VALUE)
                .forEach(site -> earliest.merge(site.name(), site.until(), Math::min));
        retirements = earliest;
    }

    private Optional<VoteReply> refusal(long id, FleetMotion motion) {
        if (motion.fleetDigest() != fleetDigest) {
            return Optional.of(plain(id, Verdict.OTHER_VERSION));
        }
        return promised.filter(higher -> higher.ballot().compareTo(motion.ballot()) > 0)
                .map(_ -> fenced(id));
    }

    private VoteReply onWitness(VoteRequest.Witness request) {
        var unmatched = new TreeMap<String, SealDigestHistory>();
        if (request.fleetDigest() != fleetDigest) {
            return new VoteReply.Witnessed(request.id(), true, unmatched);
        }
        request.logs()
                .forEach((site, offered) -> witness(
                                site, offered, request.starts().getOrDefault(site, 0L))
                        .ifPresent(held -> unmatched.put(site, held)));
        return new VoteReply.Witnessed(request.id(), false, unmatched);
    }

    /** Returns what it holds instead, unless that has the offer's newest mark, or the offer continues it and lacks no start. */
    private Optional<SealDigestHistory> witness(String name, SealDigestHistory offered, long start) {
        long lossEpoch = digested.flatMap(fleet -> fleet.site(name))
                .map(VoterState::lossEpochOf)
                .orElse(0L);
        WitnessedLog known = logs.get(name) instanceof WitnessedLog log && log.lossEpoch == lossEpoch
                ? log
                : new WitnessedLog(lossEpoch, SealDigestHistory.EMPTY, 0);
        SealDigestHistory held = known.digestHistory;
        boolean isRecorded = held.contains(offered.newest())
                || (start >= known.start && (held.isEmpty() || offered.contains(held.newest())));
        logs.put(
                name,
                new WitnessedLog(
                        lossEpoch, isRecorded ? held.with(offered.sealDigests()) : held, Math.max(start, known.start)));
        return isRecorded ? Optional.empty() : Optional.of(held);
    }

    /** An accepted loss begins a new history of the site's log. This names it, and is 0 before the first. */
    public static long lossEpochOf(FleetSite site) {
        return site.losses().isEmpty() ? 0 : site.losses().getLast().epoch();
    }

    private VoteReply fenced(long id) {
        return new VoteReply.Vote(id, Verdict.FENCED, version, promised, accepted, FinalWindowClaims.NONE);
    }

    private VoteReply plain(long id, Verdict verdict) {
        return new VoteReply.Vote(id, verdict, version, Optional.empty(), Optional.empty(), FinalWindowClaims.NONE);
    }
}
