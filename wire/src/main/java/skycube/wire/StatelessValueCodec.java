package skycube.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.wire.Report.Block;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** Writes values as self-contained bytes, field after field, for disks and for messages that belong to no chain. */
public final class StatelessValueCodec {
    static final int MAX_PLAIN_BYTES = 1 << 28;

    /** Among a status's marks, it lies above any number of silent producers. */
    private static final int HAS_RANKS = 4 * Status.MAX_SILENT_PRODUCERS;

    private StatelessValueCodec() {}

    public static void write(Report report, ByteWriter out) {
        out.fixed(report.view());
        write(report.shape(), out);
        out.varint(report.position())
                .list(report.series(), series -> write(series, out))
                .flag(report.slowed());
        out.list(report.blocks(), block -> {
            out.list(block.windows(), window -> write(window, out));
            write(block.totals(), out);
        });
        out.list(report.statuses(), status -> write(status, out));
    }

    public static Report readReport(ByteReader in) {
        long view = in.fixed();
        ViewShape shape = readShape(in);
        return new Report(
                view,
                shape,
                in.varint(),
                in.list(() -> readSeries(in)),
                in.flag(),
                in.list(() -> new Block(in.list(() -> readSpan(in)), readPartial(shape, in))),
                in.list(() -> readStatus(shape, in)));
    }

    public static void write(Status status, ByteWriter out) {
        write(status.window(), out);
        Withheld withheld = status.withheld();
        out.flag(status.fresh()).signed(status.sealedAt()).varint(status.late());
        out.varint((status.ranks().isEmpty() ? 0 : HAS_RANKS)
                + 2L * status.silentProducers()
                + (withheld != null ? 1 : 0));
        if (withheld != null) {
            write(withheld.caps(), out);
            write(withheld.totals(), out);
            Coarse coarse = withheld.coarse();
            out.varint(2L * withheld.relativeCaps().size() + (withheld.pressed() ? 1 : 0));
            withheld.relativeCaps().forEach(cap -> cap.proportion().write(out.varint(cap.measure())));
            out.varint((withheld.keys() != null ? 2 : 0) + (coarse != null ? 1 : 0));
            if (withheld.keys() != null) {
                withheld.keys().write(out);
            }
            if (coarse != null) {
                write(coarse.cells(), out);
                write(coarse.caps(), out);
            }
        }
        out.list(status.splits(), split -> {
            write(split.range(), out);
            out.list(
                    split.pieces(),
                    piece -> out.varint(piece.low())
                            .varint(piece.high() - piece.low())
                            .varint(piece.count()));
        });
        if (!status.ranks().isEmpty()) {
            out.list(status.ranks(), part -> part.write(out));
        }
    }

    public static Status readStatus(ViewShape shape, ByteReader in) {
        Span window = readSpan(in);
        boolean fresh = in.flag();
        long sealedAt = in.signed();
        long late = in.varint();
        int marks = in.below(Integer.MAX_VALUE);
        return new Status(
                window,
                fresh,
                sealedAt,
                late,
                marks % HAS_RANKS / 2,
                marks % 2 == 1 ? readWithheld(shape, in) : null,
                in.list(() -> new RangeSplit(readRange(in), in.list(() -> readPiece(in)))),
                marks >= HAS_RANKS ? in.list(() -> RankReply.read(in)) : List.of());
    }

    public static void write(PartialTotals partial, ByteWriter out) {
        write(partial.groups(), out);
        partial.histograms().forEach(histogram -> write(histogram, out));
    }

    public static PartialTotals readPartial(ViewShape shape, ByteReader in) {
        PartialTotals partial = PartialTotals.empty(shape);
        readInto(partial.groups(), in);
        partial.histograms().forEach(histogram -> readInto(histogram, in));
        return partial;
    }

    public static void write(ViewShape shape, ByteWriter out) {
        out.list(shape.keys(), type -> out.varint(type.ordinal()))
                .list(shape.folds(), fold -> out.varint(fold.ordinal()))
                .varint(shape.distributions());
    }

    public static ViewShape readShape(ByteReader in) {
        return new ViewShape(
                in.list(() -> Column.Type.values()[in.below(Column.Type.values().length)]),
                in.list(() -> Fold.values()[in.below(Fold.values().length)]),
                in.below(1 << 10));
    }

    public static void write(Span span, ByteWriter out) {
        out.signed(span.start() / Span.SLICE_MILLIS).varint(span.length() / Span.SLICE_MILLIS);
    }

    public static Span readSpan(ByteReader in) {
        long start = in.signed() * Span.SLICE_MILLIS;
        return new Span(start, start + in.varint() * Span.SLICE_MILLIS);
    }

    public static void write(WindowSeries series, ByteWriter out) {
        write(series.window(series.first()), out);
        out.varint(series.slide() / Span.SLICE_MILLIS - 1);
    }

    public static WindowSeries readSeries(ByteReader in) {
        Span first = readSpan(in);
        return new WindowSeries(first.length(), (in.below(Integer.MAX_VALUE) + 1L) * Span.SLICE_MILLIS, first.start());
    }

    public static void write(DistributionValueRange range, ByteWriter out) {
        out.varint(range.distribution())
                .bytes(range.group().bytes())
                .varint(range.low())
                .varint(range.high() - range.low());
    }

    public static DistributionValueRange readRange(ByteReader in) {
        int distribution = in.below(1 << 10);
        var group = new GroupKey(in.bytes());
        long low = in.varint();
        return new DistributionValueRange(distribution, group, low, low + in.varint());
    }

    public static byte[] compress(byte[] plain) {
        return Zstd.compress(plain, 1);
    }

    public static byte[] decompress(byte[] packed) {
        return decompress(packed, MAX_PLAIN_BYTES);
    }

    public static byte[] decompress(byte[] packed, int maxBytes) {
        try {
            long size = packed.length == 0 ? -1 : Zstd.getFrameContentSize(packed);
            if (size < 0 || size > maxBytes) {
                throw new CorruptException("expected a size of 0 to " + maxBytes + " bytes, found " + size);
            }
            return Zstd.decompress(packed, (int) size);
        } catch (ZstdException e) {
            throw new CorruptException("cannot decompress", e);
        }
    }

    private static Withheld readWithheld(ViewShape shape, ByteReader in) {
        long[] caps = readTotals(shape, in);
        long[] totals = readTotals(shape, in);
        int marks = in.below(2 * (RelativeCap.MAX_COUNT + 1));
        var relativeCaps = new ArrayList<RelativeCap>();
        while (relativeCaps.size() < marks / 2) {
            int measure = in.below(Integer.MAX_VALUE);
            relativeCaps.add(new RelativeCap(measure, ProportionalLimit.read(in)));
        }
        int parts = in.below(4);
        KeyBloomFilter keys = parts >= 2 ? KeyBloomFilter.read(in) : null;
        Coarse coarse =
                parts % 2 == 1 ? new Coarse(readInto(new KeyedTotals(shape.folds()), in), readTotals(shape, in)) : null;
        return new Withheld(caps, totals, marks % 2 == 1, coarse, List.copyOf(relativeCaps), keys);
    }

    private static RangeSplit.Piece readPiece(ByteReader in) {
        long low = in.varint();
        return new RangeSplit.Piece(low, low + in.varint(), in.varint());
    }

    private static void write(KeyedTotals cells, ByteWriter out) {
        out.varint(cells.size());
        for (int row = 0; row < cells.size(); row++) {
            out.bytes(cells.keys().get(row));
            for (int measure = 0; measure < cells.width(); measure++) {
                cells.write(row, measure, out);
            }
        }
    }

    private static KeyedTotals readInto(KeyedTotals cells, ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            byte[] key = in.bytes();
            int row = cells.row(key, 0, key.length);
            for (int measure = 0; measure < cells.width(); measure++) {
                cells.read(row, measure, in);
            }
        }
        return cells;
    }

    private static void write(long[] totals, ByteWriter out) {
        Arrays.stream(totals).forEach(out::varint);
    }

    private static long[] readTotals(ViewShape shape, ByteReader in) {
        return LongStream.generate(in::varint).limit(shape.width()).toArray();
    }
}
