package skycube.site.log.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.FileOperations;
import skycube.cube.PositionedBatch;
import skycube.cube.RecordOrigins;
import skycube.site.CommittedRecords.Interest;
import skycube.site.log.sorted.IndexedNumbers;
import skycube.site.log.sorted.LogOrderRestorer;
import skycube.site.log.sorted.NumberCodec;
import skycube.site.log.sorted.RecordSorter;
import skycube.site.log.sorted.SortedRecordBlock;
import skycube.site.log.store.SortedGroupHeader.BatchEntry;
import skycube.site.log.store.SortedGroupHeader.BlockEntry;
import skycube.site.log.store.SortedGroupHeader.Extent;

/**
 * Batches of a sorted segment file that follow each other in the log, and whose records were sorted together. Numbers are big-endian,
 * and checksums are CRC-32C.
 *
 * <pre>
 * file   "SKYREC" 0 2 group*
 * group  headLength:4 headChecksum:4 head times block*     see {@link SortedGroupHeader}
 * </pre>
 *
 * @param bodyStart where the head ends in the file
 */
record SortedBatchGroup(SegmentFile file, long bodyStart, long plainStart, SortedGroupHeader head)
        implements SegmentSection {
    static final byte[] FILE_HEAD = {'S', 'K', 'Y', 'R', 'E', 'C', 0, 2};

    static final int LEAD_BYTES = 8;

    /** A batch, and the number of its first record in the group. */
    private record Wanted(BatchEntry batch, int firstRecord) {}

    static void write(List<BatchEntry> batches, RecordSorter.Sorted sorted, OutputStream out) throws IOException {
        var times = Extent.of(sorted.times(), 0);
        var blocks = new ArrayList<BlockEntry>();
        for (SortedRecordBlock block : sorted.blocks()) {
            Extent before = blocks.isEmpty() ? times : blocks.getLast().extent();
            blocks.add(new BlockEntry(block.summary(), Extent.of(block.bytes(), before.end())));
        }
        byte[] head = new SortedGroupHeader(batches, times, blocks).encode();
        out.write(ByteBuffer.allocate(LEAD_BYTES)
                .putInt(head.length)
                .putInt(FileOperations.checksum(head, 0, head.length))
                .array());
        out.write(head);
        out.write(sorted.times());
        for (SortedRecordBlock block : sorted.blocks()) {
            out.write(block.bytes());
        }
    }

    static SortedBatchGroup read(SegmentFile file, long offset, long plainStart) throws IOException {
        var lead = ByteBuffer.wrap(file.read(offset, LEAD_BYTES));
        byte[] head = file.read(offset + LEAD_BYTES, lead.getInt(), lead.getInt());
        return new SortedBatchGroup(
                file, offset + LEAD_BYTES + head.length, plainStart, SortedGroupHeader.decode(head));
    }

    @Override
    public long plainEnd() {
        return plainStart + head.plainBytes();
    }

    @Override
    public List<BatchHeader> headers() {
        return head.batches().stream().map(BatchEntry::header).toList();
    }

    @Override
    public Stream<PositionedBatch> records(SegmentScanRequest scan) throws IOException {
        BatchHeader last = head.batches().getLast().header();
        boolean admitsAll = scan.admits(head.batches().getFirst().header(), plainStart)
                && scan.admits(last, plainEnd() - last.bytes());
        return admitsAll && scan.interest().isPresent()
                ? inSortedOrder(scan, scan.interest().get())
                : inLogOrder(scan);
    }

    @Override
    public void verify() throws IOException {
        var _ = read(head.times());
        var _ = readBlocks(_ -> true);
    }

    @Override
    public SortedBatchGroup next() throws IOException {
        return read(file, end(), plainEnd());
    }

    /** Where it ends in the sorted file. */
    long end() {
        return bodyStart + head.bodyBytes();
    }

    /** A late record is booked at the start of its slice, so that time can stand for the sealed time of all of a block's records. */
    private Stream<PositionedBatch> inSortedOrder(SegmentScanRequest scan, Interest interest) throws IOException {
        List<SortedRecordBlock> blocks =
                readBlocks(block -> scan.span().contains(block.slice()) && block.mayPass(interest.filter()));
        if (blocks.isEmpty()) {
            return Stream.empty();
        }
        long[] allTimes = interest.needsTimes() ? readTimes() : new long[0];
        byte[] codedTimes = interest.needsOrigins() ? read(head.times()) : new byte[0];
        var indexedTimes = new AtomicReference<IndexedNumbers>();
        long[] positions = head.batches().stream()
                .mapToLong(batch -> batch.header().position())
                .toArray();
        int[] ends = RecordOrigins.endsOf(head.batches().stream().mapToInt(BatchEntry::size));
        int longest =
                blocks.stream().mapToInt(block -> block.summary().size()).max().orElseThrow();
        var sliceTimes = new HashMap<Long, long[]>();
        return blocks.stream()
                .flatMap(block -> block.columnsIfAnyMayPass(interest.filter()).stream()
                        .map(columns -> {
                            long slice = block.summary().slice();
                            long[] times = interest.needsTimes()
                                    ? block.timesAmong(allTimes)
                                    : sliceTimes.computeIfAbsent(slice, _ -> repeated(slice, longest));
                            Supplier<RecordOrigins> origins = () -> block.originsAmong(
                                    indexedTimes.updateAndGet(known -> known != null
                                            ? known
                                            : new IndexedNumbers(ends[ends.length - 1], new ByteReader(codedTimes))),
                                    positions,
                                    ends);
                            return new PositionedBatch(
                                    positions[positions.length - 1],
                                    slice,
                                    new Batch(block.summary().size(), times, columns),
                                    interest.needsOrigins() ? origins : null);
                        }));
    }

    private Stream<PositionedBatch> inLogOrder(SegmentScanRequest scan) throws IOException {
        List<Wanted> wanted = wantedBy(scan);
        if (wanted.isEmpty()) {
            return Stream.empty();
        }
        long firstSlice = wanted.stream()
                .mapToLong(one -> one.batch.header().firstSlice())
                .min()
                .orElseThrow();
        long lastSlice = wanted.stream()
                .mapToLong(one -> one.batch.header().lastSlice())
                .max()
                .orElseThrow();
        var restorer = new LogOrderRestorer(
                readTimes(), readBlocks(block -> block.slice() >= firstSlice && block.slice() <= lastSlice));
        return wanted.stream()
                .flatMap(one -> one
                        .batch
                        .header()
                        .bookedIfIn(scan.span(), restorer.batch(one.firstRecord, one.firstRecord + one.batch.size()))
                        .stream());
    }

    private List<Wanted> wantedBy(SegmentScanRequest scan) {
        var wanted = new ArrayList<Wanted>();
        long offset = plainStart;
        int record = 0;
        for (BatchEntry batch : head.batches()) {
            if (scan.wants(batch.header(), offset)) {
                wanted.add(new Wanted(batch, record));
            }
            offset += batch.header().bytes();
            record += batch.size();
        }
        return wanted;
    }

    private long[] readTimes() throws IOException {
        return NumberCodec.read(
                head.batches().stream().mapToInt(BatchEntry::size).sum(), new ByteReader(read(head.times())));
    }

    private List<SortedRecordBlock> readBlocks(Predicate<SortedRecordBlock.Summary> isWanted) throws IOException {
        var blocks = new ArrayList<SortedRecordBlock>();
        for (BlockEntry block : head.blocks()) {
            if (isWanted.test(block.summary())) {
                blocks.add(new SortedRecordBlock(block.summary(), read(block.extent())));
            }
        }
        return blocks;
    }

    private byte[] read(Extent extent) throws IOException {
        return file.read(bodyStart + extent.offset(), extent.length(), extent.checksum());
    }

    private static long[] repeated(long value, int count) {
        long[] values = new long[count];
        Arrays.fill(values, value);
        return values;
    }
}
