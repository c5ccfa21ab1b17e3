package skycube.site.log.sorted;

import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Filter;
import skycube.cube.LazyBatchColumns;
import skycube.cube.RecordOrigins;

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
        return columnsIfAnyMayPass(Filter.all()).orElseThrow();
    }

    /** The same, unless its dictionaries show that no record passes the filter. */
    public Optional<List<Batch.Values>> columnsIfAnyMayPass(Filter filter) {
        var in = new ByteReader(bytes);
        in.skip(in.count());
        List<Integer> starts = in.list(() -> in.skip(in.count()));
        var opened = new HashMap<Integer, TextCodec.Dictionary>();
        IntFunction<TextCodec.Dictionary> dictionaries = column ->
                opened.computeIfAbsent(column, _ -> TextCodec.read(summary.size, readerAt(starts.get(column) + 1)));
        // A field that the block lacks is null throughout.
        if (!new DictionaryScreen(column ->
                        column < starts.size() ? dictionaries.apply(column).searchable() : "")
                .mayPass(filter)) {
            return Optional.empty();
        }
        return Optional.of(LazyBatchColumns.onDemand(starts.size(), column -> {
            ByteReader coded = readerAt(starts.get(column));
            Batch.Values values = coded.flag()
                    ? dictionaries.apply(column).texts(summary.size)
                    : new Batch.Integers(NumberCodec.read(summary.size, coded));
            opened.remove(column);
            return values;
        }));
    }

    /** Picks its records' times from those of the whole group. */
    public long[] timesAmong(long[] byNumber) {
        long[] times = numbers();
        for (int record = 0; record < times.length; record++) {
            times[record] = byNumber[(int) times[record]];
        }
        return times;
    }

    /** The arguments are those of the whole group. */
    public RecordOrigins originsAmong(IndexedNumbers times, long[] positions, int[] ends) {
        long[] numbers = numbers();
        return new RecordOrigins(times::get, record -> (int) numbers[record], positions, ends);
    }

    private ByteReader readerAt(int start) {
        var in = new ByteReader(bytes);
        in.skip(start);
        return in;
    }
}
