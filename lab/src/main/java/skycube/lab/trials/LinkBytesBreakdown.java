package skycube.lab.trials;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import skycube.cube.NumberedKeySet;
import skycube.cube.Span;
import skycube.lab.sim.world.Network;
import skycube.wire.FrameCodec;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.Report;

/** Says where the bytes on one site's link go during a span: by kind of message, and within frames and orders by view. It splits the hubs' link too. */
final class LinkBytesBreakdown implements Network.Tap {
    private static final class MessageCost {
        long messages;
        long bytes;
    }

    private static final class ViewCost {
        final NumberedKeySet keys = new NumberedKeySet();
        long bytes;
        long bytesWithoutCells;
        long reports;
        long cells;
        long newKeys;
        long orderedNames;
    }

    private final String site;
    private final List<String> hubs;
    private final Span span;
    private final LongSupplier clockMillis;
    private final Map<String, MessageCost> byMessage = new TreeMap<>();
    private final Map<Long, ViewCost> byView = new HashMap<>();

    LinkBytesBreakdown(String site, List<String> hubs, Span span, LongSupplier clockMillis) {
        this.site = site;
        this.hubs = hubs;
        this.span = span;
        this.clockMillis = clockMillis;
    }

    @Override
    public void onSend(String from, String to, byte[] bytes, long now) {
        if (span.contains(now) && hubs.contains(from) && hubs.contains(to)) {
            count(
                    "between the hubs, for all sites, "
                            + MessageCodec.decode(bytes).getClass().getSimpleName(),
                    bytes.length + Network.OVERHEAD_BYTES);
        }
        if (span.contains(now) && (from.equals(site) || to.equals(site))) {
            Message message = MessageCodec.decode(bytes);
            count((from.equals(site) ? "up, " : "down, ") + message.getClass().getSimpleName(), bytes.length);
            count("TLS and lengths", Network.OVERHEAD_BYTES);
            if (message instanceof Orders orders) {
                orders.steers()
                        .forEach(steer -> costOf(steer.view()).orderedNames +=
                                steer.watch().size() + steer.watchByTag().size());
                orders.asks()
                        .forEach(ask ->
                                costOf(ask.view()).orderedNames += ask.groups().size());
            }
        }
    }

    /** Returns a codec that works like that one, and books each report here. */
    FrameCodec metering(FrameCodec codec) {
        return new FrameCodec() {
            @Override
            public Encoder encoder() {
                return new MeteredEncoder(codec);
            }

            @Override
            public Decoder decoder() {
                return codec.decoder();
            }
        };
    }

    /** Returns two tables, with all figures for one minute. */
    String describe(LongFunction<String> nameOfView) {
        var text = new StringBuilder("\n| message | number | kB |\n| --- | ---: | ---: |\n");
        byMessage.forEach((kind, cost) -> text.append(row(kind, cost.messages, cost.bytes / 1e3)));
        text.append("\n| view | kB | without cells | reports | cells | new keys | names ordered |\n")
                .append("| --- | ---: | ---: | ---: | ---: | ---: | ---: |\n");
        byView.keySet().stream()
                .sorted(Comparator.comparingLong(view -> -costOf(view).bytes))
                .forEach(view -> text.append(rowOf(nameOfView.apply(view), costOf(view))));
        return text.append('\n').toString();
    }

    private String rowOf(String name, ViewCost cost) {
        return row(
                name,
                cost.bytes / 1e3,
                cost.bytesWithoutCells / 1e3,
                cost.reports,
                cost.cells,
                cost.newKeys,
                cost.orderedNames);
    }

    private String row(String name, Number... totals) {
        var row = new StringBuilder("| " + name);
        for (Number total : totals) {
            row.append(String.format(Locale.ROOT, " | %.1f", total.doubleValue() * 60_000 / span.length()));
        }
        return row.append(" |\n").toString();
    }

    private void count(String kind, int bytes) {
        MessageCost cost = byMessage.computeIfAbsent(kind, _ -> new MessageCost());
        cost.messages++;
        cost.bytes += bytes;
    }

    private ViewCost costOf(long view) {
        return byView.computeIfAbsent(view, _ -> new ViewCost());
    }

    /** A second encoder gets the reports without their cells, which shows what positions, caps and splits cost. */
    private final class MeteredEncoder implements FrameCodec.Encoder {
        private final FrameCodec.Encoder whole;
        private final FrameCodec.Encoder withoutCells;

        MeteredEncoder(FrameCodec codec) {
            whole = codec.encoder();
            withoutCells = codec.encoder();
        }

        @Override
        public void allowSymbolStreams() {
            whole.allowSymbolStreams();
        }

        @Override
        public int add(Report report) {
            NumberedKeySet keys = costOf(report.view()).keys;
            ViewCost cost = span.contains(clockMillis.getAsLong()) ? costOf(report.view()) : new ViewCost();
            cost.newKeys -= keys.size();
            for (Report.Block block : report.blocks()) {
                cost.cells += block.totals().size();
                for (int row = 0; row < block.totals().groups().size(); row++) {
                    keys.add(block.totals().groups().keys(), row);
                }
            }
            cost.newKeys += keys.size();
            cost.reports++;
            cost.bytesWithoutCells += withoutCells.add(new Report(
                    report.view(),
                    report.shape(),
                    report.position(),
                    report.series(),
                    report.slowed(),
                    List.of(),
                    report.statuses()));
            int bytes = whole.add(report);
            cost.bytes += bytes;
            return bytes;
        }

        @Override
        public byte[] finish() {
            withoutCells.finish();
            return whole.finish();
        }
    }
}
