package skycube.wire;

import static skycube.wire.MessageFormat.format;
import static skycube.wire.MessageFormat.pack;
import static skycube.wire.MessageFormat.packed;
import static skycube.wire.MessageFormat.unpack;
import static skycube.wire.MessageFormat.writeWindow;

import java.util.List;
import skycube.wire.OrderMessage.Gone;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.TooCostly;

/** The bytes of each {@link OrderMessage}. */
final class OrderMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            format(
                    5,
                    Gone.class,
                    (m, out) -> writeWindow(m.view(), m.window(), out),
                    in -> new Gone(in.fixed(), StatelessValueCodec.readSpan(in))),
            format(
                    170,
                    TooCostly.class,
                    (m, out) -> writeWindow(m.view(), m.window(), out),
                    in -> new TooCostly(in.fixed(), StatelessValueCodec.readSpan(in))),
            packed(
                    8,
                    Orders.class,
                    (m, out) -> pack(m.chain().write(out), body -> OrderFormat.write(m, body)),
                    (in, maxBytes) -> OrderFormat.read(FrameChainId.read(in), unpack(in, maxBytes))));

    private OrderMessageFormats() {}
}
