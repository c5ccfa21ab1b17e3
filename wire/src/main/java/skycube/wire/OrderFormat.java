package skycube.wire;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.GroupKey;
import skycube.cube.Span;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.Steer;

/** The body of {@link Orders}, before compression. */
final class OrderFormat {
    /** The marks of an ask. */
    private static final int RESTARTS = 1;

    private static final int HAS_RANKS = 2;

    private OrderFormat() {}

    static void write(Orders orders, ByteWriter out) {
        out.varint(orders.seen())
                .list(orders.steers(), steer -> write(steer, out))
                .list(orders.asks(), ask -> write(ask, out))
                .list(orders.details(), detail -> write(detail, out));
    }

    static SortedMap<Long, Long> bytesByView(Orders orders) {
        var bytes = new TreeMap<Long, Long>();
        orders.steers().forEach(steer -> bytes.merge(steer.view(), sizeOf(out -> write(steer, out)), Long::sum));
        orders.asks().forEach(ask -> bytes.merge(ask.view(), sizeOf(out -> write(ask, out)), Long::sum));
        orders.details().forEach(detail -> bytes.merge(detail.view(), sizeOf(out -> write(detail, out)), Long::sum));
        return bytes;
    }

    private static long sizeOf(Consumer<ByteWriter> writing) {
        var out = new ByteWriter();
        writing.accept(out);
        return out.size();
    }

    private static void write(Steer steer, ByteWriter out) {
        out.fixed(steer.view()).varint(steer.length() / Span.SLICE_MILLIS);
        writeThresholds(steer.sieves(), out);
        out.flag(steer.anew())
                .list(steer.watch(), name -> out.bytes(name.bytes()))
                .list(steer.watchByTag(), tag -> out.varint(tag))
                .list(steer.unwatch(), tag -> out.varint(tag))
                .flag(steer.awaited());
    }

    private static void write(Ask ask, ByteWriter out) {
        StatelessValueCodec.write(ask.window(), out.fixed(ask.view()));
        writeThresholds(
                ask.sieves(),
                out.oneByte((ask.restart() ? RESTARTS : 0) + (ask.ranks().isEmpty() ? 0 : HAS_RANKS)));
        out.list(ask.groups(), name -> out.bytes(name.bytes()))
                .list(ask.ranges(), range -> StatelessValueCodec.write(range, out))
                .list(ask.filters(), filter -> filter.write(out));
        if (!ask.ranks().isEmpty()) {
            out.list(ask.ranks(), order -> order.write(out));
        }
    }

    private static void write(Detail detail, ByteWriter out) {
        out.fixed(detail.view())
                .varint(detail.plan())
                .list(
                        detail.bands().entrySet(),
                        group -> group.getValue().write(out.bytes(group.getKey().bytes())));
    }

    static Orders read(FrameChainId chain, ByteReader in) {
        return new Orders(
                chain,
                in.varint(),
                in.list(() -> new Steer(
                        in.fixed(),
                        in.varint() * Span.SLICE_MILLIS,
                        readThresholds(in),
                        in.flag(),
                        readNames(in),
                        in.list(() -> in.below(Integer.MAX_VALUE)),
                        in.list(() -> in.below(Integer.MAX_VALUE)),
                        in.flag())),
                in.list(() -> readAsk(in)),
                in.list(() -> new Detail(in.fixed(), in.below(Detail.PLAN_MASK + 1), readBands(in))));
    }

    private static Ask readAsk(ByteReader in) {
        long view = in.fixed();
        Span window = StatelessValueCodec.readSpan(in);
        int marks = in.below(2 * HAS_RANKS);
        return new Ask(
                view,
                window,
                (marks & RESTARTS) != 0,
                readThresholds(in),
                readNames(in),
                in.list(() -> StatelessValueCodec.readRange(in)),
                in.list(() -> KeyBloomFilter.read(in)),
                (marks & HAS_RANKS) != 0 ? in.list(() -> RankOrder.read(in)) : List.of());
    }

    private static SortedMap<GroupKey, PercentileBands> readBands(ByteReader in) {
        var bands = new TreeMap<GroupKey, PercentileBands>();
        for (int left = in.count(); left > 0; left--) {
            bands.put(new GroupKey(in.bytes()), PercentileBands.read(in));
        }
        return bands;
    }

    /** A share keeps its exponent and six bits, which rounds it down by under 2%. */
    private static void writeThresholds(List<SendThreshold> sieves, ByteWriter out) {
        out.list(sieves, threshold -> {
            out.varint(threshold.measure())
                    .varint(threshold.floor())
                    .varint(Float.floatToIntBits(threshold.share()) >>> 17);
            threshold.proportion().write(out);
        });
    }

    private static List<SendThreshold> readThresholds(ByteReader in) {
        return in.list(() -> new SendThreshold(
                in.below(Integer.MAX_VALUE),
                in.varint(),
                Float.intBitsToFloat(in.below(1 << 14) << 17),
                ProportionalLimit.read(in)));
    }

    private static List<GroupKey> readNames(ByteReader in) {
        return in.list(() -> new GroupKey(in.bytes()));
    }
}
