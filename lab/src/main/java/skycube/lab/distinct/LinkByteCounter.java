package skycube.lab.distinct;

import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.List;
import java.util.function.IntUnaryOperator;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** One direction of one site's link. It counts the bytes that tables of addresses take in the codec that sites use. */
final class LinkByteCounter {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);

    private final FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
    private long frames;
    private long bytes;

    /** Sends each address as text, with a count. The codec learns each kind of table apart. */
    void send(int kind, IntCollection addresses, IntUnaryOperator count) {
        PartialTotals table = PartialTotals.empty(SHAPE);
        addresses.intStream().sorted().forEach(address -> {
            String text =
                    (address >>> 24) + "." + (address >> 16 & 255) + "." + (address >> 8 & 255) + "." + (address & 255);
            table.groups().set(table.groups().row(new GroupKeyBuilder().text(text)), 0, count.applyAsInt(address));
        });
        var block = new Report.Block(List.of(new Span(0, 60_000)), table);
        encoder.add(new Report(kind, SHAPE, ++frames, List.of(), false, List.of(block), List.of()));
        bytes += encoder.finish().length;
    }

    long bytes() {
        return bytes;
    }
}
