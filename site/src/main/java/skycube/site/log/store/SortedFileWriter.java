package skycube.site.log.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.site.log.sorted.RecordSorter;
import skycube.site.log.store.SortedGroupHeader.BatchEntry;

/**
 * Writes the sorted form of a plain segment file.
 *
 * @param groupBytes about how much heap the sorting of one group may take
 */
record SortedFileWriter(Schema schema, long groupBytes) {
    /** A reader of one slice may have to decode the times of its whole group. */
    private static final long GROUP_MILLIS = 60_000;

    /** Every reader of a group decodes the heads of its batches. */
    private static final int GROUP_BATCHES = 8_192;

    /** Batches with the same number of columns. */
    private record Group(PlainBatch first, int columnCount, List<BatchEntry> batches) {}

    void write(Path plain, SegmentIndex.Content content, Path target) throws IOException {
        try (var file = new SegmentFile(plain);
                var out = Files.newOutputStream(target)) {
            out.write(SortedBatchGroup.FILE_HEAD);
            for (long offset = BatchHeader.FILE_HEAD.length; offset < content.length(); ) {
                offset = write(groupFrom(PlainBatch.read(file, offset), content.length()), out);
            }
        }
    }

    private Group groupFrom(PlainBatch first, long end) throws IOException {
        var group = new Group(first, decode(first).columns().size(), new ArrayList<>());
        long bytes = 0;
        for (long offset = first.plainStart(); offset < end && group.batches.size() < GROUP_BATCHES; ) {
            var next = PlainBatch.read(first.file(), offset);
            Batch batch = decode(next);
            bytes += batch.memoryBytes() + batch.textBytes();
            if (bytes > groupBytes
                    || batch.columns().size() != group.columnCount
                    || next.header().sealedBefore() - first.header().sealedBefore() >= GROUP_MILLIS) {
                break;
            }
            group.batches.add(new BatchEntry(next.header(), batch.size()));
            offset = next.plainEnd();
        }
        if (group.batches.isEmpty()) {
            throw new IllegalStateException(
                    "the batch at position " + first.header().position() + " is too large for this heap");
        }
        return group;
    }

    /** Returns where the group ends in the plain file. */
    private long write(Group group, OutputStream out) throws IOException {
        var sorter = new RecordSorter(
                schema, group.batches.stream().mapToInt(BatchEntry::size).sum(), group.columnCount);
        long offset = group.first.plainStart();
        for (BatchEntry entry : group.batches) {
            var plain = new PlainBatch(group.first.file(), offset, entry.header());
            sorter.add(new PositionedBatch(
                    entry.header().position(), entry.header().sealedBefore(), decode(plain)));
            offset = plain.plainEnd();
        }
        SortedBatchGroup.write(group.batches, sorter.sort(), out);
        return offset;
    }

    private Batch decode(PlainBatch plain) throws IOException {
        return BatchCodec.decodeOnDemand(schema, plain.encoded());
    }
}
