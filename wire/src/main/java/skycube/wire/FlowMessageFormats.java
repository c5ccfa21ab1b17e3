package skycube.wire;

import static skycube.wire.MessageFormat.format;
import static skycube.wire.MessageFormat.writeWindow;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FlowMessage.Full;

/** The bytes of each {@link FlowMessage}. */
final class FlowMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            format(190, FlowMessage.RecordRate.class, FlowMessage.RecordRate::write, FlowMessage.RecordRate::read),
            format(9, FlowControl.class, FlowMessageFormats::writeFlowControl, FlowMessageFormats::readFlowControl));

    private FlowMessageFormats() {}

    private static void writeFlowControl(FlowControl flow, ByteWriter out) {
        out.flag(flow.relays())
                .signed(flow.neededFrom())
                .flag(flow.knowsAllQueries())
                .varint(flow.pace())
                .varint(flow.openPace())
                .list(flow.full(), one -> writeWindow(one.view(), one.window(), out));
    }

    private static FlowControl readFlowControl(ByteReader in) {
        return new FlowControl(
                in.flag(),
                in.signed(),
                in.flag(),
                in.varint(),
                in.varint(),
                in.list(() -> new Full(in.fixed(), StatelessValueCodec.readSpan(in))));
    }
}
