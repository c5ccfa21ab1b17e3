package skycube.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.wire.VoteReply.Verdict;
import skycube.wire.vote.Ballot;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.Proto;
import skycube.wire.vote.SealDigestHistory;

/** Turns the control plane's records into the bytes of {@code control.proto} and back. Any flaw is a {@link CorruptException}. */
public final class ControlMessageCodec {
    private ControlMessageCodec() {}

    public static byte[] encode(VoteRequest request) {
        var out = Proto.Request.newBuilder().setId(request.id());
        switch (request) {
            case VoteRequest.Claim claim ->
                out.getClaimBuilder()
                        .setFleetDigest(claim.fleetDigest())
                        .setClaims(toProto(claim.claims()))
                        .setWantsClaims(claim.wantsClaims());
            case VoteRequest.Fence fence -> out.setFence(toProto(fence.motion()));
            case VoteRequest.Accept accept -> out.setAccept(toProto(accept.motion()));
            case VoteRequest.Witness witness ->
                out.getWitnessBuilder()
                        .setFleetDigest(witness.fleetDigest())
                        .addAllLogs(SealDigestHistoryCodec.toProto(witness.logs()))
                        .addAllStarts(timesToProto(witness.starts()));
            case VoteRequest.ReadLog read -> out.setReadLog(SealDigestHistoryCodec.toProto(read.times()));
            case VoteRequest.TellTime _ -> out.setTellTime(true);
            case VoteRequest.Drain(var _, Span span) ->
                out.getDrainBuilder().setFrom(span.start()).setUntil(span.end());
        }
        return out.build().toByteArray();
    }

    public static VoteRequest decodeRequest(byte[] bytes) {
        Proto.Request in = parse(Proto.Request.parser(), bytes);
        return switch (in.getKindCase()) {
            case CLAIM ->
                new VoteRequest.Claim(
                        in.getId(),
                        in.getClaim().getFleetDigest(),
                        claimsOf(in.getClaim().getClaims()),
                        in.getClaim().getWantsClaims());
            case FENCE -> new VoteRequest.Fence(in.getId(), motionOf(in.getFence()));
            case ACCEPT -> new VoteRequest.Accept(in.getId(), motionOf(in.getAccept()));
            case WITNESS ->
                new VoteRequest.Witness(
                        in.getId(),
                        in.getWitness().getFleetDigest(),
                        SealDigestHistoryCodec.trailsOf(in.getWitness().getLogsList()),
                        timesOf(in.getWitness().getStartsList()));
            case READ_LOG -> new VoteRequest.ReadLog(in.getId(), SealDigestHistoryCodec.timesOf(in.getReadLog()));
            case TELL_TIME -> new VoteRequest.TellTime(in.getId());
            case DRAIN -> new VoteRequest.Drain(in.getId(), spanOf(in.getDrain()));
            case KIND_NOT_SET -> throw new CorruptException("a request for a vote is of no known kind");
        };
    }

    private static Span spanOf(Proto.Drain drain) {
        var span = new Span(Span.sliceOf(drain.getFrom()), Span.sliceOf(drain.getUntil()));
        if (span.start() < 0 || span.end() < span.start() || span.length() > DrainedTimes.LONGEST_DRAIN_MILLIS) {
            throw new CorruptException("expected a drain of at most six days, found " + span);
        }
        return span;
    }

    public static byte[] encode(VoteReply reply) {
        var out = Proto.Reply.newBuilder().setId(reply.id());
        switch (reply) {
            case VoteReply.Vote vote -> out.setVote(toProto(vote));
            case VoteReply.Witnessed witnessed ->
                out.getWitnessedBuilder()
                        .setIsOtherVersion(witnessed.isOtherVersion())
                        .addAllUnmatched(SealDigestHistoryCodec.toProto(witnessed.unmatched()));
            case VoteReply.LogRead read ->
                out.getLogReadBuilder()
                        .setKnownFrom(read.knownFrom())
                        .setFound(SealDigestHistoryCodec.toProto(read.found()));
            case VoteReply.OwnTime own -> out.setOwnTime(own.clockMillis());
            case VoteReply.Drained drained -> out.getDrainedBuilder().addAllBookedSlices(drained.bookedSlices());
        }
        return out.build().toByteArray();
    }

    public static VoteReply decodeReply(byte[] bytes) {
        Proto.Reply in = parse(Proto.Reply.parser(), bytes);
        return switch (in.getKindCase()) {
            case VOTE -> voteOf(in.getId(), in.getVote());
            case WITNESSED ->
                new VoteReply.Witnessed(
                        in.getId(),
                        in.getWitnessed().getIsOtherVersion(),
                        SealDigestHistoryCodec.trailsOf(in.getWitnessed().getUnmatchedList()));
            case LOG_READ ->
                new VoteReply.LogRead(
                        in.getId(),
                        in.getLogRead().getKnownFrom(),
                        SealDigestHistoryCodec.trailOf(in.getLogRead().getFound()));
            case OWN_TIME -> new VoteReply.OwnTime(in.getId(), in.getOwnTime());
            case DRAINED ->
                new VoteReply.Drained(in.getId(), List.copyOf(in.getDrained().getBookedSlicesList()));
            case KIND_NOT_SET -> throw new CorruptException("a voter's reply is of no known kind");
        };
    }

    public static byte[] encode(SealDigestHistory digestHistory) {
        return SealDigestHistoryCodec.toProto(digestHistory).toByteArray();
    }

    public static SealDigestHistory decodeTrail(byte[] bytes) {
        return SealDigestHistoryCodec.trailOf(parse(Proto.Trail.parser(), bytes));
    }

    static byte[] encode(VoterState.Stored votes) {
        var out = Proto.Votes.newBuilder()
                .setVersion(votes.version())
                .setFleetDigest(votes.fleetDigest())
                .setClaims(toProto(votes.claims()));
        votes.promised().ifPresent(motion -> out.setPromised(toProto(motion)));
        votes.accepted().ifPresent(motion -> out.setAccepted(toProto(motion)));
        votes.logs()
                .forEach((site, log) -> out.addLogsBuilder()
                        .setLog(SealDigestHistoryCodec.toProto(site, log.digestHistory()))
                        .setLossEpoch(log.lossEpoch())
                        .setStart(log.start()));
        out.addAllRetirements(timesToProto(votes.retirements()));
        return out.build().toByteArray();
    }

    static VoterState.Stored decodeVotes(byte[] bytes) {
        Proto.Votes in = parse(Proto.Votes.parser(), bytes);
        var logs = new TreeMap<String, VoterState.WitnessedLog>();
        for (Proto.WitnessedLog one : in.getLogsList()) {
            SealDigestHistory digestHistory =
                    SealDigestHistoryCodec.trailOf(one.getLog().getTrail());
            logs.put(
                    one.getLog().getSite(),
                    new VoterState.WitnessedLog(one.getLossEpoch(), digestHistory, one.getStart()));
        }

        return new VoterState.Stored(
                in.getVersion(),
                in.getFleetDigest(),
                motionIf(in.hasPromised(), in.getPromised()),
                motionIf(in.hasAccepted(), in.getAccepted()),
                claimsOf(in.getClaims()),
                logs,
                timesOf(in.getRetirementsList()));
    }

    private static List<Proto.SiteTime> timesToProto(SortedMap<String, Long> bySite) {
        return bySite.entrySet().stream()
                .map(one -> Proto.SiteTime.newBuilder()
                        .setSite(one.getKey())
                        .setTime(one.getValue())
                        .build())
                .toList();
    }

    private static SortedMap<String, Long> timesOf(List<Proto.SiteTime> in) {
        var bySite = new TreeMap<String, Long>();
        in.forEach(one -> bySite.put(one.getSite(), one.getTime()));
        return bySite;
    }

    private static Proto.Vote toProto(VoteReply.Vote vote) {
        var out = Proto.Vote.newBuilder()
                .setVerdict(Proto.Vote.Verdict.valueOf(vote.verdict().name()))
                .setVersion(vote.version())
                .setClaims(toProto(vote.claims()));
        vote.promised().ifPresent(motion -> out.setPromised(toProto(motion)));
        vote.accepted().ifPresent(motion -> out.setAccepted(toProto(motion)));
        return out.build();
    }

    private static VoteReply voteOf(long id, Proto.Vote in) {
        if (in.getVerdict() == Proto.Vote.Verdict.UNRECOGNIZED) {
            throw new CorruptException("a vote has the unknown verdict " + in.getVerdictValue());
        }
        return new VoteReply.Vote(
                id,
                Verdict.valueOf(in.getVerdict().name()),
                in.getVersion(),
                motionIf(in.hasPromised(), in.getPromised()),
                motionIf(in.hasAccepted(), in.getAccepted()),
                claimsOf(in.getClaims()));
    }

    private static Proto.Motion toProto(FleetMotion motion) {
        return Proto.Motion.newBuilder()
                .setFleetDigest(motion.fleetDigest())
                .setRound(motion.ballot().round())
                .setNonce(motion.ballot().nonce())
                .setNextFleet(motion.next().map(fleet -> bytesOf(fleet::write)).orElse(ByteString.EMPTY))
                .setProof(bytesOf(motion.proof()::write))
                .build();
    }

    private static Optional<FleetMotion> motionIf(boolean isPresent, Proto.Motion in) {
        return isPresent ? Optional.of(motionOf(in)) : Optional.empty();
    }

    private static FleetMotion motionOf(Proto.Motion in) {
        return new FleetMotion(
                in.getFleetDigest(),
                new Ballot(in.getRound(), in.getNonce()),
                in.getNextFleet().isEmpty()
                        ? Optional.empty()
                        : Optional.of(FleetFormat.read(reader(in.getNextFleet()))),
                EntryProof.read(reader(in.getProof())));
    }

    static ByteString toProto(FinalWindowClaims claims) {
        return claims.isEmpty() ? ByteString.EMPTY : bytesOf(claims::write);
    }

    static FinalWindowClaims claimsOf(ByteString bytes) {
        return bytes.isEmpty() ? FinalWindowClaims.NONE : FinalWindowClaims.read(reader(bytes));
    }

    static ByteString bytesOf(Consumer<ByteWriter> write) {
        var out = new ByteWriter();
        write.accept(out);
        return ByteString.copyFrom(out.toArray());
    }

    static ByteReader reader(ByteString bytes) {
        return new ByteReader(bytes.toByteArray());
    }

    static <T> T parse(Parser<T> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new CorruptException("a control message is malformed: " + e.getMessage(), e);
        }
    }
}
