package skycube.wire;

import static skycube.wire.MessageFormat.format;
import static skycube.wire.MessageFormat.writeWindow;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FlowMessage.Full;
import skycube.wire.FlowMessage.Watched;

/** The bytes of each {@link FlowMessage}. */
final class FlowMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            format(190, FlowMessage.RecordRate.class, FlowMessage.RecordRate::write, FlowMessage.RecordRate::read),
            format(
                    197,
                    FlowMessage.Lateness.class,
                    (m, out) -> out.varint(m.millis()),
                    in -> new FlowMessage.Lateness(in.below(ClusterLayout.Site.MAX_LATENESS_MILLIS + 1))),
            format(9, FlowControl.class, FlowMessageFormats::writeFlowControl, FlowMessageFormats::readFlowControl),
            format(
                    180,
                    Watched.class,
                    (m, out) -> writeTags(m.removed(), writeTags(m.added(), out)),
                    in -> new Watched(readTags(in), readTags(in))));

    private FlowMessageFormats() {}

    private static void writeFlowControl(FlowControl flow, ByteWriter out) {
        out.flag(flow.relays())
                .signed(flow.neededFrom())
                .flag(flow.knowsAllQueries())
                .varint(flow.pace())
                .varint(flow.openPace())
                .list(flow.full(), one -> writeWindow(one.view(), one.window(), out));
    }

    /** Their number, and then each one's distance from the one before it. Among a thousand, most take two bytes. */
    private static ByteWriter writeTags(IntList tags, ByteWriter out) {
        out.varint(tags.size());
        for (int i = 0; i < tags.size(); i++) {
            out.varint(tags.getInt(i) - (i == 0 ? 0 : tags.getInt(i - 1)));
        }
        return out;
    }

    private static IntList readTags(ByteReader in) {
        var tags = new IntArrayList();
        for (int left = in.count(), tag = 0; left > 0; left--) {
            tag += in.below(WatchTag.LIMIT - tag);
            tags.add(tag);
        }
        return tags;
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
