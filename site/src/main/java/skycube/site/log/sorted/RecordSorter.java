package skycube.site.log.sorted;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;

/**
 * Sorts the records of some batches into {@link SortedRecordBlock}s. The blocks are about to replace every copy of those records, so it decodes
 * them again, and compares them with what it was given.
 */
public final class RecordSorter {
    /** A block's columns fit the processor's cache while they are totalled. */
    private static final int BLOCK_RECORDS = 1 << 15;

    /** A block has fewer records if its share of the texts would be larger than this. */
    private static final long BLOCK_TEXT_BYTES = 1 << 20;

    /** Records seldom agree in more dimensions, so sorting by further ones would gain nothing. */
    private static final int MAX_SORT_KEYS = 3;

    /** @param times by {@link NumberCodec}, in the order of the log, in which they hardly differ from their neighbours */
    public record Sorted(byte[] times, List<SortedRecordBlock> blocks) {}

    private final List<Field> dimensions;
    /** The first text dimension, by which a scan can skip blocks. */
    private final Optional<Field> leadingText;

    private final List<ConcatenatedColumn> columns;
    private final Map<Integer, TextCodec> textCodecs = new HashMap<>();
    private final RecordDigest given = new RecordDigest();
    private final long[] times;
    private final long[] slices;
    private int added;

    /** The batches must have so many records in all, and so many columns each. */
    public RecordSorter(Schema schema, int size, int columnCount) {
        dimensions = schema.fields().stream()
                .limit(columnCount)
                .filter(field -> !field.isMeasure())
                .toList();
        leadingText = dimensions.stream()
                .filter(field -> field.type() == Column.Type.TEXT)
                .findFirst();
        columns = new ArrayList<>(Stream.generate(() -> new ConcatenatedColumn(size))
                .limit(columnCount)
                .toList());
        times = new long[size];
        slices = new long[size];
    }

    public void add(PositionedBatch booked) {
        Batch batch = booked.batch();
        long[] numbers = new long[batch.size()];
        for (int record = 0; record < numbers.length; record++, added++) {
            numbers[record] = added;
            times[added] = batch.times()[record];
            slices[added] = Span.sliceOf(booked.time(record));
        }
        for (int column = 0; column < columns.size(); column++) {
            columns.get(column).put(batch.columns().get(column), numbers);
        }
        given.add(numbers, batch.columns());
    }

    /** Call it once. */
    public Sorted sort() {
        var all = new Batch(
                added, times, columns.stream().map(ConcatenatedColumn::values).toList());
        columns.clear();
        int[] order = orderOf(all);
        int blockSize = Math.clamp(BLOCK_TEXT_BYTES * added / (all.textBytes() + 1), 1, BLOCK_RECORDS);
        var blocks = new ArrayList<SortedRecordBlock>();
        for (int from = 0, to = 1; to <= added; to++) {
            if (to == added || to - from == blockSize || slices[order[to]] != slices[order[from]]) {
                blocks.add(blockOf(all, Arrays.copyOfRange(order, from, to)));
                from = to;
            }
        }
        var codedTimes = new ByteWriter();
        NumberCodec.write(times, added, codedTimes);
        return verified(new Sorted(codedTimes.toArray(), blocks));
    }

    private int[] orderOf(Batch all) {
        var order = new RecordOrder(all.size());
        List<Field> keys = Stream.concat(leadingText.stream(), dimensions.stream())
                .distinct()
                .limit(MAX_SORT_KEYS)
                .toList();
        for (Field key : keys.reversed()) {
            if (leadingText.equals(Optional.of(key))) {
                order.sortBy(all.texts(key));
            } else {
                order.groupBy(all.values(key));
            }
        }
        order.groupBy(slices);
        return order.records();
    }

    private SortedRecordBlock blockOf(Batch all, int[] records) {
        var part = new ByteWriter();
        NumberCodec.write(Arrays.stream(records).asLongStream().toArray(), records.length, part);
        var out = new ByteWriter().bytes(part.toArray()).varint(all.columns().size());
        for (int column = 0; column < all.columns().size(); column++) {
            part.clear();
            switch (all.columns().get(column)) {
                case Batch.Integers(long[] values) ->
                    NumberCodec.write(pick(values, records), records.length, part.flag(false));
                case Batch.Texts texts ->
                    textCodecs
                            .computeIfAbsent(column, _ -> new TextCodec(texts))
                            .write(records, part.flag(true));
            }
            out.varint(part.size()).raw(part.buffer(), 0, part.size());
        }
        TextRange range = leadingText
                .map(field -> TextRange.of(field.index(), all.texts(field), records[0], records[records.length - 1]))
                .orElse(TextRange.NONE);
        return new SortedRecordBlock(
                new SortedRecordBlock.Summary(slices[records[0]], records.length, range), out.toArray());
    }

    private static long[] pick(long[] values, int[] records) {
        long[] picked = new long[records.length];
        for (int i = 0; i < records.length; i++) {
            picked[i] = values[records[i]];
        }
        return picked;
    }

    private Sorted verified(Sorted sorted) {
        var decoded = new RecordDigest();
        sorted.blocks.forEach(block -> decoded.add(block.numbers(), block.columns()));
        if (decoded.value() != given.value()
                || !Arrays.equals(NumberCodec.read(added, new ByteReader(sorted.times)), times)) {
            throw new IllegalStateException("the sorted records differ from those that were given");
        }
        return sorted;
    }
}
