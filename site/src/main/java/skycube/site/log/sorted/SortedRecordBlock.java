package skycube.site.log.sorted;

import java.util.List;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Filter;
import skycube.cube.LazyBatchColumns;

/**
 * Some records of one slice that are neighbours in their group's sorted order.
 *
 * <pre>
 * summary  slice size field least greatest              see {@link TextRange}
 * bytes    length numbers count (length isText column)*  see {@link NumberCodec} and {@link TextCodec}
 * </pre>
 *
 * A record's number is its place among all of the group's records, in the order of the log.
 */
public record SortedRecordBlock(Summary summary, byte[] bytes) {
    /** What tells whether the block is worth reading. */
    public record Summary(long slice, int size, TextRange range) {
        public static Summary read(ByteReader in) {
            return new Summary(in.varint(), in.below(Integer.MAX_VALUE), TextRange.read(in));
        }

        public void write(ByteWriter out) {
            range.write(out.varint(slice).varint(size));
        }

        public boolean mayPass(Filter filter) {
            return range.mayPass(filter);
        }
    }

    long[] numbers() {
        return NumberCodec.read(summary.size, new ByteReader(new ByteReader(bytes).bytes()));
    }

    /** Each is decoded when it is first asked for. */
    public List<Batch.Values> columns() {
        var in = new ByteReader(bytes);
        in.skip(in.count());
        List<Integer> starts = in.list(() -> in.skip(in.count()));
        return LazyBatchColumns.onDemand(starts.size(), column -> readColumn(starts.get(column)));
    }

    /** Picks its records' times from those of the whole group. */
    public long[] timesAmong(long[] byNumber) {
        long[] times = numbers();
        for (int record = 0; record < times.length; record++) {
            times[record] = byNumber[(int) times[record]];
        }
        return times;
    }

    private Batch.Values readColumn(int start) {
        var in = new ByteReader(bytes);
        in.skip(start);
        return in.flag() ? TextCodec.read(summary.size, in) : new Batch.Integers(NumberCodec.read(summary.size, in));
    }
}
