package skycube.wire;

import java.util.List;
import java.util.TreeMap;
import skycube.cube.CorruptException;
import skycube.wire.FleetMessage.Consent;
import skycube.wire.FleetMessage.HubState;
import skycube.wire.vote.Proto;

/** Turns what the hubs tell each other about votes into the bytes of {@code control.proto} and back. */
public final class HubVoteMessageCodec {
    private HubVoteMessageCodec() {}

    public static byte[] encode(Consent consent) {
        return Proto.Consent.newBuilder()
                .setProposed(consent.proposed())
                .setClaims(ControlMessageCodec.toProto(consent.claims()))
                .setDiskLostAt(consent.diskLostAt())
                .setRound(consent.round())
                .build()
                .toByteArray();
    }

    public static Consent decodeConsent(byte[] bytes) {
        Proto.Consent in = ControlMessageCodec.parse(Proto.Consent.parser(), bytes);
        return new Consent(
                in.getProposed(), ControlMessageCodec.claimsOf(in.getClaims()), in.getDiskLostAt(), in.getRound());
    }

    public static byte[] encode(HubState state) {
        return Proto.HubState.newBuilder()
                .setFleetDigest(state.fleetDigest())
                .setVouches(state.vouches())
                .setKnowsRegions(state.knowsRegions())
                .setClaimant(state.claimant())
                .addAllUndecidedFleets(state.undecided().stream()
                        .map(fleet -> ControlMessageCodec.bytesOf(fleet::write))
                        .toList())
                .addAllRefusedLogs(state.refusedLogs().entrySet().stream()
                        .map(refused -> Proto.RefusedLog.newBuilder()
                                .setSite(refused.getKey())
                                .setFrom(refused.getValue().from())
                                .setLog(ControlMessageCodec.bytesOf(
                                        refused.getValue().log()::write))
                                .build())
                        .toList())
                .build()
                .toByteArray();
    }

    public static HubState decodeState(byte[] bytes) {
        Proto.HubState in = ControlMessageCodec.parse(Proto.HubState.parser(), bytes);
        List<Fleet> undecided = in.getUndecidedFleetsList().stream()
                .map(ControlMessageCodec::reader)
                .map(FleetFormat::read)
                .toList();
        var refused = new TreeMap<String, FleetSite.DataLoss>();
        for (Proto.RefusedLog log : in.getRefusedLogsList()) {
            LogHistory history = LogHistory.read(ControlMessageCodec.reader(log.getLog()));
            if (history.epochs().isEmpty()) {
                throw new CorruptException("expected an epoch in the log that the other hub refuses, found none");
            }
            refused.put(log.getSite(), new FleetSite.DataLoss(log.getFrom(), 0, history));
        }
        return new HubState(
                in.getFleetDigest(), in.getVouches(), in.getClaimant(), undecided, in.getKnowsRegions(), refused);
    }
}
