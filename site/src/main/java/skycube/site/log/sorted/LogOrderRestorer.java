package skycube.site.log.sorted;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import skycube.cube.Batch;
import skycube.cube.ByteWriter;
import skycube.cube.LazyBatchColumns;

/** Puts a group's records back in the order of the log. It does so for a column when a batch is first asked for it. */
public final class LogOrderRestorer {
    private final long[] times;
    private final List<Batch.Values> columns;

    /**
     * @param times those of the whole group
     * @param blocks at least all that have records of the batches that will be asked for
     */
    public LogOrderRestorer(long[] times, List<SortedRecordBlock> blocks) {
        this.times = times;
        columns = LazyBatchColumns.onDemand(blocks.getFirst().columns().size(), column -> {
            var joined = new ConcatenatedColumn(times.length);
            blocks.forEach(block -> joined.put(block.columns().get(column), block.numbers()));
            return joined.values();
        });
    }

    /** The records with the numbers from {@code from} up to {@code to}. */
    public Batch batch(int from, int to) {
        return new Batch(
                to - from,
                Arrays.copyOfRange(times, from, to),
                LazyBatchColumns.onDemand(columns.size(), column -> switch (columns.get(column)) {
                    case Batch.Integers(long[] values) -> new Batch.Integers(Arrays.copyOfRange(values, from, to));
                    case Batch.Texts texts -> partOf(texts, from, to);
                }));
    }

    private static Batch.Texts partOf(Batch.Texts all, int from, int to) {
        var ownEntries = new Int2IntOpenHashMap(to - from);
        ownEntries.defaultReturnValue(-1);
        var bytes = new ByteWriter();
        int[] offsets = new int[to - from + 1];
        int[] codes = new int[to - from];
        for (int record = 0; record < codes.length; record++) {
            int entry = all.codes()[from + record];
            codes[record] = ownEntries.putIfAbsent(entry, ownEntries.size());
            if (codes[record] < 0) {
                codes[record] = ownEntries.size() - 1;
                bytes.raw(all.bytes(), all.offsets()[entry], all.offsets()[entry + 1] - all.offsets()[entry]);
                offsets[ownEntries.size()] = bytes.size();
            }
        }
        return new Batch.Texts(ownEntries.size(), bytes.toArray(), offsets, codes);
    }
}
