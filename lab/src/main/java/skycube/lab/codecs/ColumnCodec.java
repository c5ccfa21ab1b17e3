package skycube.lab.codecs;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.wire.Frame;
import skycube.wire.FrameCodec;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.StatelessValueCodec;

/**
 * The codec that lost to the learning one. Each key crosses once, and gets a number within its view. After that a
 * table is a bitmap over those numbers and a column of varints for each measure, each under zstd. Its dictionaries have
 * no bound, which can only flatter it.
 */
final class ColumnCodec implements FrameCodec {
    private static final int ZSTD_LEVEL = 9;

    private record Table(long view, int index) {}

    @Override
    public Encoder encoder() {
        return new Encoder() {
            private final Map<Table, NumberedKeySet> dictionaries = new HashMap<>();
            private ByteWriter frame = new ByteWriter();

            @Override
            public int add(Report report) {
                int before = frame.size();
                var header = new ByteWriter();
                StatelessValueCodec.write(withoutCells(report), header);
                frame.bytes(header.toArray());
                forEachTable(report, dictionaries, (cells, known) -> write(cells, known, frame));
                return frame.size() - before;
            }

            @Override
            public byte[] finish() {
                byte[] bytes = frame.toArray();
                frame = new ByteWriter();
                return bytes;
            }
        };
    }

    @Override
    public Decoder decoder() {
        var dictionaries = new HashMap<Table, NumberedKeySet>();
        return frame -> {
            var reports = new ArrayList<Report>();
            var in = new ByteReader(frame);
            while (in.remaining() > 0) {
                reports.add(StatelessValueCodec.readReport(new ByteReader(in.bytes())));
                forEachTable(reports.getLast(), dictionaries, (cells, known) -> read(cells, known, in));
            }
            return new Frame(reports);
        };
    }

    private static Report withoutCells(Report report) {
        List<Block> blocks = report.blocks().stream()
                .map(block -> new Block(block.windows(), PartialTotals.empty(report.shape())))
                .toList();
        return new Report(
                report.view(),
                report.shape(),
                report.position(),
                report.series(),
                report.slowed(),
                blocks,
                report.statuses());
    }

    private static void forEachTable(
            Report report, Map<Table, NumberedKeySet> dictionaries, BiConsumer<KeyedTotals, NumberedKeySet> action) {
        for (Block block : report.blocks()) {
            var tables = new ArrayList<>(block.totals().histograms());
            tables.addFirst(block.totals().groups());
            for (int index = 0; index < tables.size(); index++) {
                action.accept(
                        tables.get(index),
                        dictionaries.computeIfAbsent(new Table(report.view(), index), table -> new NumberedKeySet()));
            }
        }
    }

    private static void write(KeyedTotals cells, NumberedKeySet known, ByteWriter out) {
        writeNewKeys(cells, known, out);
        var rowsByNumber = new TreeMap<Integer, Integer>();
        for (int row = 0; row < cells.size(); row++) {
            rowsByNumber.put(known.add(cells.keys(), row), row);
        }
        var listed = new BitSet();
        rowsByNumber.keySet().forEach(listed::set);
        out.bytes(Zstd.compress(listed.toByteArray(), ZSTD_LEVEL));
        for (int measure = 0; measure < cells.width(); measure++) {
            var column = new ByteWriter();
            for (int row : rowsByNumber.values()) {
                column.varint(cells.get(row, measure));
            }
            out.bytes(Zstd.compress(column.toArray(), ZSTD_LEVEL));
        }
    }

    /** The largest get the lowest numbers, so that neighbours in a column are alike. */
    private static void writeNewKeys(KeyedTotals cells, NumberedKeySet known, ByteWriter out) {
        List<byte[]> newKeys = IntStream.range(0, cells.size())
                .filter(row -> known.find(cells.keys().get(row)) == NumberedKeySet.ABSENT)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(row -> Long.numberOfLeadingZeros(cells.get(row, 0)))
                        .thenComparing(cells.keys()::compare))
                .map(cells.keys()::get)
                .toList();
        newKeys.forEach(known::add);
        var names = new ByteWriter();
        out.bytes(Zstd.compress(names.list(newKeys, names::bytes).toArray(), ZSTD_LEVEL));
    }

    private static void read(KeyedTotals cells, NumberedKeySet known, ByteReader in) {
        var names = new ByteReader(StatelessValueCodec.decompress(in.bytes()));
        names.list(names::bytes).forEach(known::add);
        BitSet.valueOf(StatelessValueCodec.decompress(in.bytes())).stream().forEach(number -> cells.row(known, number));
        for (int measure = 0; measure < cells.width(); measure++) {
            var column = new ByteReader(StatelessValueCodec.decompress(in.bytes()));
            for (int row = 0; row < cells.size(); row++) {
                cells.set(row, measure, column.varint());
            }
        }
    }
}
