package skycube.cube;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import skycube.cube.LazyBatchColumns.Packed;

/** Collects batches of one log and joins them into one, which has every column that any of them has. For one thread at a time. */
public final class BatchJoiner {
    /** The objects around a batch's arrays, which are most of a small one. */
    private static final long BATCH_OVERHEAD_BYTES = 512;

    private final Map<Integer, TextDictionary> dictionaries = new HashMap<>();
    private final List<PositionedBatch> batches = new ArrayList<>();
    private int size;
    private long memoryBytes;

    /** In records. */
    public int size() {
        return size;
    }

    public long memoryBytes() {
        return memoryBytes;
    }

    public void add(PositionedBatch booked) {
        if (booked.batch().size() > 0) {
            batches.add(booked);
            size += booked.batch().size();
            memoryBytes += BATCH_OVERHEAD_BYTES + booked.batch().memoryBytes();
        }
    }

    /** The batches that are waiting, in their order. */
    public List<PositionedBatch> batches() {
        return List.copyOf(batches);
    }

    /**
     * Gives up the records, of which there must be some, in their order and with the times at which they are booked. A
     * column is joined only when it is asked for, which is a use of this gathering too.
     */
    public Batch take() {
        List<Batch> parts = batches.stream().map(PositionedBatch::batch).toList();
        var joined = new Batch(
                size, bookedTimes(), parts.size() == 1 ? parts.getFirst().columns() : join(parts, size));
        batches.clear();
        size = 0;
        memoryBytes = 0;
        return joined;
    }

    private long[] bookedTimes() {
        long[] times = new long[size];
        int at = 0;
        for (PositionedBatch booked : batches) {
            for (int record = 0; record < booked.batch().size(); record++) {
                times[at++] = booked.time(record);
            }
        }
        return times;
    }

    private List<Batch.Values> join(List<Batch> parts, int records) {
        List<Batch.Values> widest = parts.stream()
                .map(Batch::columns)
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
        return new LazyBatchColumns(IntStream.range(0, widest.size())
                .mapToObj(column -> new Packed(0, () -> switch (widest.get(column)) {
                    case Batch.Integers _ -> joinIntegers(parts, column, new long[records]);
                    case Batch.Texts _ -> joinTexts(parts, column, new int[records]);
                }))
                .toList());
    }

    private static Batch.Values joinIntegers(List<Batch> parts, int column, long[] values) {
        int at = 0;
        for (Batch part : parts) {
            System.arraycopy(
                    ((Batch.Integers) part.values(column, Column.Type.INTEGER)).values(), 0, values, at, part.size());
            at += part.size();
        }
        return new Batch.Integers(values);
    }

    private Batch.Values joinTexts(List<Batch> parts, int column, int[] codes) {
        TextDictionary dictionary = dictionaries.computeIfAbsent(column, _ -> new TextDictionary());
        dictionary.clear();
        int at = 0;
        for (Batch part : parts) {
            var texts = (Batch.Texts) part.values(column, Column.Type.TEXT);
            int[] renumbered = dictionary.entriesOf(texts.bytes(), texts.offsets(), texts.entries());
            for (int record = 0; record < part.size(); record++) {
                codes[at++] = renumbered[texts.codes()[record]];
            }
        }
        return dictionary.toTexts(codes);
    }
}
