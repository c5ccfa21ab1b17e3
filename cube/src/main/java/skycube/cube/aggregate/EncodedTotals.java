package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyList;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.PooledZstd;
import skycube.cube.Totals;
import skycube.cube.ViewShape;

/**
 * One view's totals over some records, as bytes. The two parts are apart because a load reads only the first and a
 * split only the second. Whoever stores them adds the checksums and the version.
 *
 * <pre>
 * totals  varint, the size when unpacked; then, packed by zstd if that is 256 or more, a table of the groups and one of
 *         each histogram. A table is a count of rows, each row's key with its length, then each column as
 *         {@link skycube.cube.Totals#write} has its totals. The groups' columns of {@link Fold#NULLS} come after all tables, and
 *         are missing before folder format 8.
 * values  for each distribution a count of cells, then each cell's key and its {@link BucketValueRuns}, both with their lengths
 * </pre>
 */
public record EncodedTotals(byte[] totals, byte[] values) {
    private static final int MIN_PACKED_BYTES = 256;

    /** By measure, the {@linkplain Fold#furthest furthest} total of any of a chunk's groups, and that of them all. */
    public record Bounds(long[] caps, long[] totals) {}

    /** Hears of one cell of a distribution. */
    interface CellReader {
        void accept(int distribution, byte[] key, byte[] runs);
    }

    /** Gives a cell of a distribution its new key, or null to leave it out. */
    interface Rekeying {
        byte @Nullable [] keyOf(int distribution, byte[] key);
    }

    /** @param runs by distribution, then by the row of its histogram */
    static EncodedTotals of(PartialTotals partial, List<List<byte[]>> runs) {
        var values = new ByteWriter();
        for (int distribution = 0; distribution < runs.size(); distribution++) {
            KeyedTotals histogram = partial.histograms().get(distribution);
            values.varint(histogram.size());
            for (int cell = 0; cell < histogram.size(); cell++) {
                values.bytes(histogram.keys().get(cell))
                        .bytes(runs.get(distribution).get(cell));
            }
        }
        return new EncodedTotals(totalsOf(partial), values.toArray());
    }

    public static byte[] totalsOf(PartialTotals partial) {
        var totals = new ByteWriter();
        write(partial.groups(), totals);
        partial.histograms().forEach(histogram -> write(histogram, totals));
        KeyedTotals groups = partial.groups();
        writeColumns(groups, ViewShape.widthBeforeNulls(groups.folds()), groups.width(), totals);
        return pack(totals.toArray());
    }

    /** A chunk's second part, with each cell's key replaced. Several cells may then have one key. */
    static byte[] withOtherKeys(byte[] values, Rekeying rekeying) {
        var in = new ByteReader(values);
        var out = new ByteWriter();
        for (int distribution = 0; in.remaining() > 0; distribution++) {
            var kept = new ArrayList<Map.Entry<byte[], byte[]>>();
            for (int left = in.count(); left > 0; left--) {
                byte[] key = rekeying.keyOf(distribution, in.bytes());
                byte[] runs = in.bytes();
                if (key != null) {
                    kept.add(Map.entry(key, runs));
                }
            }
            out.list(kept, cell -> out.bytes(cell.getKey()).bytes(cell.getValue()));
        }
        return out.toArray();
    }

    public long size() {
        return (long) totals.length + values.length;
    }

    /** Merges a chunk's first part into totals of the same shape. */
    public static void addTotals(byte[] totals, PartialTotals into) {
        byte[] unpacked = unpack(totals);
        var in = new ByteReader(unpacked);
        KeyedTotals groups = into.groups();
        int[] rows = read(unpacked, in, groups);
        into.histograms().forEach(histogram -> read(unpacked, in, histogram));
        if (in.remaining() > 0) {
            readColumns(in, rows, ViewShape.widthBeforeNulls(groups.folds()), groups.width(), groups);
        }
    }

    /** Reads a chunk's first part without building a table, which takes a small part of the time. */
    public static Bounds boundsOf(byte[] totals, ViewShape shape) {
        var in = new ByteReader(unpack(totals));
        var bounds = new Bounds(shape.identities(), shape.identities());
        int beforeNulls = ViewShape.widthBeforeNulls(shape.folds());
        int groups = skipKeys(in);
        surveyColumns(in, groups, 0, beforeNulls, shape.folds(), bounds);
        for (int distribution = 0; distribution < shape.distributions(); distribution++) {
            surveyColumns(in, skipKeys(in), 0, 1, List.of(Fold.COUNT), new Bounds(new long[1], new long[1]));
        }
        if (in.remaining() > 0) {
            surveyColumns(in, groups, beforeNulls, shape.width(), shape.folds(), bounds);
        }
        return bounds;
    }

    static void readValues(byte[] values, CellReader reader) {
        var in = new ByteReader(values);
        for (int distribution = 0; in.remaining() > 0; distribution++) {
            for (int left = in.count(); left > 0; left--) {
                reader.accept(distribution, in.bytes(), in.bytes());
            }
        }
    }

    private static void write(KeyedTotals cells, ByteWriter out) {
        var key = new GroupKeyBuilder();
        out.varint(cells.size());
        for (int row = 0; row < cells.size(); row++) {
            key.clear().encoded(cells.keys(), row);
            out.varint(key.length()).raw(key.bytes(), 0, key.length());
        }
        writeColumns(cells, 0, ViewShape.widthBeforeNulls(cells.folds()), out);
    }

    private static void writeColumns(KeyedTotals cells, int from, int to, ByteWriter out) {
        for (int measure = from; measure < to; measure++) {
            for (int row = 0; row < cells.size(); row++) {
                cells.write(row, measure, out);
            }
        }
    }

    /** Returns the rows that the table's keys have. */
    private static int[] read(byte[] bytes, ByteReader in, KeyedTotals into) {
        int[] rows = new int[in.count()];
        var keys = new KeyList();
        for (int done = 0; done < rows.length; done += keys.size()) {
            keys.clear();
            while (!keys.isFull() && done + keys.size() < rows.length) {
                int length = in.count();
                keys.add(in.skip(length), length);
            }
            into.keys().addAll(keys.in(bytes));
            for (int i = 0; i < keys.size(); i++) {
                rows[done + i] = keys.row(i);
            }
        }
        into.catchUp();
        readColumns(in, rows, 0, ViewShape.widthBeforeNulls(into.folds()), into);
        return rows;
    }

    private static void readColumns(ByteReader in, int[] rows, int from, int to, KeyedTotals into) {
        for (int measure = from; measure < to; measure++) {
            for (int row : rows) {
                into.merge(row, measure, in);
            }
        }
    }

    /** Returns how many there were. */
    private static int skipKeys(ByteReader in) {
        int rows = in.count();
        for (int row = 0; row < rows; row++) {
            in.skip(in.count());
        }
        return rows;
    }

    private static void surveyColumns(ByteReader in, int rows, int from, int to, List<Fold> folds, Bounds into) {
        var one = new Totals(folds);
        one.ensure(0);
        for (int measure = from; measure < to; measure++) {
            Fold fold = folds.get(measure);
            for (int row = 0; row < rows; row++) {
                one.clear(0);
                one.merge(0, measure, in);
                into.caps[measure] = fold.furthest(into.caps[measure], one.get(0, measure));
                into.totals[measure] = fold.merge(into.totals[measure], one.get(0, measure));
            }
        }
    }

    static byte[] pack(byte[] plain) {
        byte[] body = plain.length < MIN_PACKED_BYTES ? plain : PooledZstd.compress(plain, 0, plain.length);
        return new ByteWriter().varint(plain.length).raw(body, 0, body.length).toArray();
    }

    static byte[] unpack(byte[] packed) {
        var in = new ByteReader(packed);
        int size = in.below(Integer.MAX_VALUE);
        byte[] body = in.raw(in.remaining());
        return size < MIN_PACKED_BYTES ? body : PooledZstd.decompress(body, 0, body.length, size);
    }
}
