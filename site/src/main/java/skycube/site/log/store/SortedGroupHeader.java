package skycube.site.log.store;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.FileOperations;
import skycube.site.log.sorted.NumberCodec;
import skycube.site.log.sorted.SortedRecordBlock;

/**
 * What a {@link SortedBatchGroup} holds, and where.
 *
 * <pre>
 * count column*8            the batches, by {@link NumberCodec}: each member of {@link BatchHeader}, and the number of records
 * extent                    of the records' times
 * count (summary extent)*   the {@link SortedRecordBlock}s
 * </pre>
 */
record SortedGroupHeader(List<BatchEntry> batches, Extent times, List<BlockEntry> blocks) {
    private static final List<ToLongFunction<BatchEntry>> COLUMNS = List.of(
            batch -> batch.header.position(),
            batch -> batch.header.sealedBefore(),
            batch -> batch.header.firstSlice(),
            batch -> batch.header.lastSlice(),
            batch -> batch.header.late(),
            batch -> batch.header.batchBytes(),
            batch -> batch.header.batchChecksum(),
            BatchEntry::size);

    /** @param header as it was in the plain form, so that the file can still be checked against the index */
    record BatchEntry(BatchHeader header, int size) {}

    record BlockEntry(SortedRecordBlock.Summary summary, Extent extent) {}

    /** Three varints. The offset counts from the head's end. */
    record Extent(long offset, int length, int checksum) {
        static Extent of(byte[] bytes, long offset) {
            return new Extent(offset, bytes.length, FileOperations.checksum(bytes, 0, bytes.length));
        }

        long end() {
            return offset + length;
        }

        static Extent read(ByteReader in) {
            return new Extent(in.varint(), in.below(Integer.MAX_VALUE), (int) in.signed());
        }

        void write(ByteWriter out) {
            out.varint(offset).varint(length).signed(checksum);
        }
    }

    static SortedGroupHeader decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        int count = in.below(Integer.MAX_VALUE);
        long[][] columns =
                COLUMNS.stream().map(_ -> NumberCodec.read(count, in)).toArray(long[][]::new);
        return new SortedGroupHeader(
                IntStream.range(0, count)
                        .mapToObj(batch -> entryOf(columns, batch))
                        .toList(),
                Extent.read(in),
                in.list(() -> new BlockEntry(SortedRecordBlock.Summary.read(in), Extent.read(in))));
    }

    byte[] encode() {
        var out = new ByteWriter().varint(batches.size());
        COLUMNS.forEach(
                column -> NumberCodec.write(batches.stream().mapToLong(column).toArray(), batches.size(), out));
        times.write(out);
        out.list(blocks, block -> {
            block.summary.write(out);
            block.extent.write(out);
        });
        return out.toArray();
    }

    /** The parts of the body, in the order in which they lie in the file. */
    List<Extent> extents() {
        return Stream.concat(Stream.of(times), blocks.stream().map(BlockEntry::extent))
                .toList();
    }

    /** What its batches take in the plain form. */
    long plainBytes() {
        return batches.stream().mapToLong(batch -> batch.header.bytes()).sum();
    }

    long bodyBytes() {
        return blocks.getLast().extent.end();
    }

    private static BatchEntry entryOf(long[][] columns, int batch) {
        var header = new BatchHeader(
                columns[0][batch],
                columns[1][batch],
                columns[2][batch],
                columns[3][batch],
                (int) columns[4][batch],
                (int) columns[5][batch],
                (int) columns[6][batch]);
        return new BatchEntry(header, (int) columns[7][batch]);
    }
}
