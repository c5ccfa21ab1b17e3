package skycube.site.log.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.site.RetentionHorizon;

/** Keeps the committed records on the heap, for simulations and as the plain model of the store on disk. */
public final class MemoryRecords implements RecordWriter {
    private record Kept(PositionedBatch booked, BatchSlices batchSlices) {}

    private final List<Kept> batches = new ArrayList<>();
    private final SealHistory seals = new SealHistory();

    public synchronized void add(PositionedBatch batch) {
        batches.add(new Kept(batch, BatchSlices.of(batch)));
        seals.countLate(batches.getLast().batchSlices().late());
    }

    @Override
    public void add(PositionedBatch batch, byte[] encoded) {
        add(batch);
    }

    @Override
    public synchronized void seal(long position, long sealedBefore, RetentionHorizon horizon) {
        long keptFrom = horizon.recordsFrom();
        if (keptFrom > keptFrom()) {
            batches.removeIf(kept -> !kept.batchSlices().touches(new Span(keptFrom, Long.MAX_VALUE)));
        }
        seals.add(position, sealedBefore, horizon);
    }

    @Override
    public void scan(Span span, long throughPosition, Consumer<PositionedBatch> reader) {
        touching(span, throughPosition).forEach(kept -> reader.accept(kept.booked()));
    }

    @Override
    public synchronized long sealPosition(long millis) {
        return seals.position(millis);
    }

    @Override
    public synchronized long late(Span span, long throughPosition) {
        Span unexpired = seals.keptPartOf(span);
        return seals.expiredLate(span)
                + touching(unexpired, throughPosition).stream()
                        .filter(kept -> unexpired.contains(kept.booked().sealedBefore()))
                        .mapToLong(kept -> kept.batchSlices().late())
                        .sum();
    }

    @Override
    public long[] slices(Span span) {
        return touching(span, Long.MAX_VALUE).stream()
                .flatMapToLong(kept -> Arrays.stream(kept.batchSlices().slices()))
                .filter(span::contains)
                .distinct()
                .sorted()
                .toArray();
    }

    @Override
    public synchronized RetentionHorizon horizon() {
        return seals.horizon();
    }

    private synchronized List<Kept> touching(Span span, long throughPosition) {
        return batches.stream()
                .filter(kept -> kept.booked().position() <= throughPosition
                        && kept.batchSlices().touches(span))
                .toList();
    }
}
