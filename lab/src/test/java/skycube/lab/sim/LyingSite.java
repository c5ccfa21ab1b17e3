package skycube.lab.sim;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.world.TestHooks;
import skycube.site.uplink.Uplink;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.Report;

/** A simulated cluster whose first site changes what it sends, as the holder of a stolen key could. */
final class LyingSite implements TestHooks {
    static final String NAME = "s0";

    private Function<Report, List<Report>> reportLie = List::of;
    private Function<Message, List<Message>> messageLie = List::of;
    private UnaryOperator<HubDependencies> hubChange = UnaryOperator.identity();

    /** From now on the site sends these reports in place of each of its own. */
    void replaceReports(Function<Report, List<Report>> lie) {
        reportLie = lie;
    }

    /** From now on the hubs get these messages in place of each of the site's. */
    void replaceMessages(Function<Message, List<Message>> lie) {
        messageLie = lie;
    }

    void changeFacts(UnaryOperator<FrameMessage.EncodedFrame> lie) {
        replaceMessages(
                message -> List.of(message instanceof FrameMessage.EncodedFrame facts ? lie.apply(facts) : message));
    }

    /** It holds for the hubs that start from now on. */
    void changeHubs(UnaryOperator<HubDependencies> change) {
        hubChange = change;
    }

    void stopLying() {
        reportLie = List::of;
        messageLie = List::of;
    }

    @Override
    public HubDependencies hub(HubDependencies parts) {
        return hubChange.apply(parts);
    }

    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        return parts.site().name().equals(NAME)
                ? Tampering.replace(
                        parts,
                        FrameCodec.class,
                        Tampering.changing(FrameCodec.class, parts.codec(), "encoder", this::lying))
                : parts;
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return Tampering.around(Endpoint.class, real, "onMessage", (arguments, deliver) -> {
            if (!((Connection) arguments[0]).peer().equals(NAME)) {
                return deliver.get();
            }
            for (Message lie : messageLie.apply(MessageCodec.decode((byte[]) arguments[1]))) {
                arguments[1] = MessageCodec.encode(lie);
                deliver.get();
            }
            return null;
        });
    }

    private FrameCodec.Encoder lying(FrameCodec.Encoder real) {
        return Tampering.around(
                FrameCodec.Encoder.class,
                real,
                "add",
                (arguments, _) -> reportLie.apply((Report) arguments[0]).stream()
                        .mapToInt(real::add)
                        .sum());
    }
}
