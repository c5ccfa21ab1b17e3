package skycube.wire;

import static skycube.wire.MessageFormat.format;
import static skycube.wire.MessageFormat.pack;
import static skycube.wire.MessageFormat.packed;
import static skycube.wire.MessageFormat.unpack;

import java.util.List;
import skycube.wire.FleetMessage.Consent;
import skycube.wire.FleetMessage.FleetWanted;
import skycube.wire.FleetMessage.FromVoter;
import skycube.wire.FleetMessage.HubState;
import skycube.wire.FleetMessage.MembershipWanted;
import skycube.wire.FleetMessage.Proposal;
import skycube.wire.FleetMessage.Rejection;
import skycube.wire.FleetMessage.Removed;
import skycube.wire.FleetMessage.ToVoter;

/** The bytes of each {@link FleetMessage}. */
final class FleetMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            packed(
                    17,
                    Proposal.class,
                    (m, out) -> pack(out.fixed(m.base()), m.next()::write),
                    (in, maxBytes) -> new Proposal(in.fixed(), FleetFormat.read(unpack(in, maxBytes)))),
            format(
                    18,
                    Rejection.class,
                    (m, out) -> out.fixed(m.proposed()).text(m.reason()),
                    in -> new Rejection(in.fixed(), in.text())),
            format(20, FleetWanted.class, (_, _) -> {}, _ -> new FleetWanted()),
            format(25, MembershipWanted.class, (_, _) -> {}, _ -> new MembershipWanted()),
            packed(
                    26,
                    Removed.class,
                    (m, out) -> pack(out, m.fleet()::write),
                    (in, maxBytes) -> new Removed(FleetFormat.read(unpack(in, maxBytes)))),
            format(
                            80,
                            ToVoter.class,
                            (m, out) -> out.bytes(ControlMessageCodec.encode(m.request())),
                            in -> new ToVoter(ControlMessageCodec.decodeRequest(in.bytes())))
                    .fromSiteUpTo(MessageFormat.MAX_VOTE_BYTES),
            format(
                            81,
                            FromVoter.class,
                            (m, out) -> out.bytes(ControlMessageCodec.encode(m.reply())),
                            in -> new FromVoter(ControlMessageCodec.decodeReply(in.bytes())))
                    .fromSiteUpTo(MessageFormat.MAX_VOTE_BYTES),
            format(
                    82,
                    Consent.class,
                    (m, out) -> out.bytes(HubVoteMessageCodec.encode(m)),
                    in -> HubVoteMessageCodec.decodeConsent(in.bytes())),
            format(
                    83,
                    HubState.class,
                    (m, out) -> out.bytes(HubVoteMessageCodec.encode(m)),
                    in -> HubVoteMessageCodec.decodeState(in.bytes())));

    private FleetMessageFormats() {}
}
