package skycube.lab.views;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.lab.traffic.RequestSource;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;
import skycube.site.SiteLog;

/**
 * A log of any length: one minute of traffic, coded as the real log codes it, kept off the heap and played in a loop.
 * Each slice takes a position for each of its batches, and then one for the seal of the slice before it.
 */
final class LoopedLog implements CommittedRecords {
    static final long START = 1_799_002_800_000L;
    static final int BATCHES_PER_SLICE = 400;

    private static final int SLICES = 12;
    private static final int POSITIONS_PER_SLICE = BATCHES_PER_SLICE + 1;

    private final List<MemorySegment> batches = new ArrayList<>();
    private final LongAdder decodingNanos = new LongAdder();
    private final int recordsPerSlice;
    private volatile long position;

    LoopedLog(RequestSource source, int rate) {
        int size = Math.max(1, rate * 5 / BATCHES_PER_SLICE);
        recordsPerSlice = size * BATCHES_PER_SLICE;
        Arena arena = Arena.ofAuto();
        for (long index = 0; index < SLICES * BATCHES_PER_SLICE; index++) {
            long from = START + index * Span.SLICE_MILLIS / BATCHES_PER_SLICE;
            batches.add(
                    arena.allocateFrom(ValueLayout.JAVA_BYTE, BatchCodec.encode(source.batch(size, from, from + 1))));
        }
    }

    int recordsPerSlice() {
        return recordsPerSlice;
    }

    long position() {
        return position;
    }

    /** CPU time, which is the log's cost and not the cube's while it is playing. */
    long decodingNanos() {
        return decodingNanos.sum();
    }

    long sealedBefore() {
        return START + Math.max(0, position / POSITIONS_PER_SLICE - 1) * Span.SLICE_MILLIS;
    }

    void rewind() {
        position = 0;
    }

    /** Commits the next entry. */
    void play(SiteLog.Listener listener) {
        position++;
        if (position % POSITIONS_PER_SLICE == 0) {
            listener.onSeal(position, sealedBefore());
        } else {
            listener.onBatch(batchAt(position));
        }
    }

    PositionedBatch batchAt(long at) {
        long began = threadCpuNanos();
        long slice = at / POSITIONS_PER_SLICE;
        int index = (int) (slice % SLICES * BATCHES_PER_SLICE + at % POSITIONS_PER_SLICE - 1);
        Batch batch = BatchCodec.decode(Schema.CDN, batches.get(index).toArray(ValueLayout.JAVA_BYTE));
        Arrays.setAll(batch.times(), record -> batch.times()[record] + slice / SLICES * SLICES * Span.SLICE_MILLIS);
        decodingNanos.add(threadCpuNanos() - began);
        return new PositionedBatch(at, START, batch);
    }

    @Override
    public void scan(Span span, long throughPosition, Consumer<PositionedBatch> reader) {
        for (long slice : slices(span)) {
            long before = (slice - START) / Span.SLICE_MILLIS * POSITIONS_PER_SLICE;
            LongStream.rangeClosed(before + 1, Math.min(throughPosition, before + BATCHES_PER_SLICE))
                    .forEach(at -> reader.accept(batchAt(at)));
        }
    }

    @Override
    public long sealPosition(long millis) {
        return ((millis - START) / Span.SLICE_MILLIS + 1) * POSITIONS_PER_SLICE;
    }

    @Override
    public long late(Span span, long throughPosition) {
        return 0;
    }

    @Override
    public long[] slices(Span span) {
        return LongStream.range(0, Math.ceilDiv(position, POSITIONS_PER_SLICE))
                .map(slice -> START + slice * Span.SLICE_MILLIS)
                .filter(span::contains)
                .toArray();
    }

    @Override
    public RetentionHorizon horizon() {
        return new RetentionHorizon(START, 0, 0, 0, sealedBefore() - sealedBefore() % RetentionHorizon.MINUTE_MILLIS);
    }

    static long threadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
