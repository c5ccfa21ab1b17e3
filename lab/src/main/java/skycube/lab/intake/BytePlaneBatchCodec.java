package skycube.lab.intake;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.Schema;

/**
 * A format for batches that lost: each column's numbers are split into their lowest bytes, their second bytes and so
 * on, and zstd codes each such plane by its own statistics. It checks nothing.
 */
final class BytePlaneBatchCodec {
    private static final int ZSTD_LEVEL = 1;

    private BytePlaneBatchCodec() {}

    static byte[] encode(Batch batch) {
        var out = new ByteWriter().varint(batch.size());
        write(batch.size(), record -> batch.times()[record], out);
        for (Batch.Values column : batch.columns()) {
            switch (column) {
                case Batch.Integers(long[] values) -> write(batch.size(), record -> values[record], out);
                case Batch.Texts(int entries, byte[] bytes, int[] offsets, int[] codes) -> {
                    write(entries, entry -> offsets[entry + 1] - offsets[entry], out.varint(entries));
                    write(batch.size(), record -> codes[record], out);
                    out.bytes(Zstd.compress(Arrays.copyOf(bytes, offsets[entries]), ZSTD_LEVEL));
                }
            }
        }
        return out.toArray();
    }

    static Batch decode(Schema schema, byte[] bytes) {
        var in = new ByteReader(bytes);
        int size = (int) in.varint();
        long[] times = read(size, in);
        var columns = new ArrayList<Batch.Values>();
        for (Column.Field field : schema.fields()) {
            columns.add(field.type() == Column.Type.TEXT ? readTexts(size, in) : new Batch.Integers(read(size, in)));
        }
        return new Batch(size, times, columns);
    }

    private static Batch.Texts readTexts(int size, ByteReader in) {
        long[] lengths = read((int) in.varint(), in);
        int[] offsets = new int[lengths.length + 1];
        for (int entry = 0; entry < lengths.length; entry++) {
            offsets[entry + 1] = offsets[entry] + (int) lengths[entry];
        }
        long[] numbers = read(size, in);
        int[] codes = new int[size];
        Arrays.setAll(codes, record -> (int) numbers[record]);
        return new Batch.Texts(lengths.length, Zstd.decompress(in.bytes(), offsets[lengths.length]), offsets, codes);
    }

    private static void write(int count, IntToLongFunction source, ByteWriter out) {
        long[] values = new long[count];
        Arrays.setAll(values, source);
        var range = Arrays.stream(values).summaryStatistics();
        long least = range.getMin();
        int planes = Math.ceilDiv(64 - Long.numberOfLeadingZeros(range.getMax() - least), 8);
        out.signed(least).oneByte(planes);
        byte[] plane = new byte[count];
        for (int shift = 0; shift < 8 * planes; shift += 8) {
            for (int i = 0; i < count; i++) {
                plane[i] = (byte) (values[i] - least >>> shift);
            }
            out.bytes(Zstd.compress(plane, ZSTD_LEVEL));
        }
    }

    private static long[] read(int count, ByteReader in) {
        long[] values = new long[count];
        Arrays.fill(values, in.signed());
        for (int shift = 0, planes = in.oneByte(); shift < 8 * planes; shift += 8) {
            byte[] plane = Zstd.decompress(in.bytes(), count);
            for (int i = 0; i < count; i++) {
                values[i] += (plane[i] & 0xffL) << shift;
            }
        }
        return values;
    }
}
