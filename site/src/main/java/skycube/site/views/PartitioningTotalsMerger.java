package skycube.site.views;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.TotalsPartitioner;

/**
 * Merges the chunks of a question that keeps only some of its groups. Once the groups outgrow their memory, it splits each chunk by a
 * hash of the keys, and spills the pieces. A partition then has the whole totals of its groups, so it is merged by itself, and only the
 * groups that may be in the answer are kept. Safe for any thread.
 */
final class PartitioningTotalsMerger {
    /** Partitions that are still too large are split again, and three rounds make two million. */
    private static final int MAX_ROUNDS = 3;

    /** @param contenders gives those of some groups that may be in the answer, whatever other groups there are */
    record Setup(
            ViewShape shape,
            @Nullable UnaryOperator<PartialTotals> contenders,
            SpillingByteStore store,
            RecordScanner scanner) {}

    private final Setup setup;
    private final long maxBytes;
    private final int round;
    private final TotalsPartitioner partitioner;

    private final List<Queue<Supplier<byte[]>>> partitions = new ArrayList<>();
    private PartialTotals totals;

    PartitioningTotalsMerger(Setup setup, long maxBytes) {
        this(setup, maxBytes, 0);
    }

    private PartitioningTotalsMerger(Setup setup, long maxBytes, int round) {
        this.setup = setup;
        this.maxBytes = maxBytes;
        this.round = round;
        partitioner = new TotalsPartitioner(setup.shape, round);
        totals = PartialTotals.empty(setup.shape);
    }

    /** Takes the first part of a chunk. */
    void add(byte[] chunk) {
        if (mergeIfRoom(chunk) instanceof byte[] excess) {
            List<byte[]> pieces = partitioner.split(excess);
            for (int partition = 0; partition < pieces.size(); partition++) {
                partitions
                        .get(partition)
                        .add(setup.store.keep(pieces.get(partition)).orElseThrow(TooCostlyException::ofSpill));
            }
        }
    }

    /** All groups, or at least those that may be in the answer. Call it once, after the last {@link #add}. */
    PartialTotals finish() {
        if (!partitions.isEmpty()) {
            // The threads share half of the memory, and the kept groups have the rest.
            long bytesEach = round == 0 ? maxBytes / 2 / setup.scanner.threads() : maxBytes;
            Consumer<Queue<Supplier<byte[]>>> merge = pieces -> {
                var merger = new PartitioningTotalsMerger(setup, bytesEach, round + 1);
                pieces.forEach(piece -> merger.add(piece.get()));
                keep(contendersOf(merger.finish()));
            };
            setup.scanner.inParallel(partitions, merge);
        }
        return totals;
    }

    /** Returns the totals that must be spilled, if any. */
    private synchronized byte @Nullable [] mergeIfRoom(byte[] chunk) {
        if (!partitions.isEmpty()) {
            return chunk;
        }
        EncodedTotals.addTotals(chunk, totals);
        if (totals.memoryBytes() <= maxBytes) {
            return null;
        }
        if (setup.contenders == null || round == MAX_ROUNDS) {
            throw new TooCostlyException(totals.size());
        }
        while (partitions.size() < TotalsPartitioner.PARTITIONS) {
            partitions.add(new ConcurrentLinkedQueue<>());
        }
        byte[] all = EncodedTotals.totalsOf(totals);
        totals = PartialTotals.empty(setup.shape);
        return all;
    }

    private synchronized void keep(PartialTotals contenders) {
        totals.addAll(contenders);
        if (totals.memoryBytes() > maxBytes / 2) {
            totals = contendersOf(totals);
        }
        if (totals.memoryBytes() > maxBytes) {
            throw new TooCostlyException(totals.size());
        }
    }

    private PartialTotals contendersOf(PartialTotals groups) {
        return setup.contenders == null ? groups : setup.contenders.apply(groups);
    }
}
