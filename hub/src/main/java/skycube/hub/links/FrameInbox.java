package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.model.CpuMeter;
import skycube.wire.Frame;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage.EncodedFrame;

/**
 * One site's frames that have come and are not yet applied. They are decoded and taken in <em>batches</em>: one large frame, or
 * all the small ones that are waiting. A busy hub's turns are longer than the gaps between those.
 */
final class FrameInbox {
    /** A batch of several frames has no more bytes than this. */
    static final int SMALL_BYTES = 64_000;

    private static final int MOST_IN_BATCH = 32;

    /** A small frame can decode to much. A batch ends once its heap and what {@link FrameApplyCostLimit} counts come to this. */
    private static final long BATCH_WORK_BYTES = 16 << 20;

    /** A site leaves far less unacknowledged. Each frame counts for a kilobyte more than its length. */
    private static final long MAX_BYTES = 32 << 20;

    /** A frame's wait at its site is rounded down to a second, and on a new connection it crosses within another. */
    private static final long UNDATED_DOUBT_MILLIS = 2_000;

    record Waiting(EncodedFrame encoded, long since) {
        long bytes() {
            return encoded.frame().length + 1_000L;
        }

        /** The frame was built at this time, or earlier by as long as it took to cross. */
        long builtBy() {
            return since - 1_000L * encoded.waitedSeconds();
        }

        /** It was built no earlier than this. The first frames of a connection leave before the site knows the hub's time. */
        long builtSince() {
            return encoded.builtSince() <= Now.LONG_AGO
                    ? builtBy() - UNDATED_DOUBT_MILLIS
                    : Math.min(encoded.builtSince(), builtBy());
        }
    }

    /** Its contents have been checked. It has the bits that each report took. */
    @SuppressWarnings("ArrayRecordComponent")
    record Decoded(Waiting of, Frame frame, long[] bits, FrameApplyCostLimit.Size size) {}

    /** It is of no use once its first frame has left the inbox with its chain. */
    private record Decoding(Waiting first, Queue<Waiting> left, CompletableFuture<List<Decoded>> batch) {}

    private final CpuMeter cpu;
    private final Deque<Waiting> frames = new ArrayDeque<>();
    private long bytes;

    /** It is asked for many times in each turn. It is -1 after a change. */
    private int nextBatchBytes = -1;

    private @Nullable Decoding decoding;

    FrameInbox(CpuMeter cpu) {
        this.cpu = cpu;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    /** Returns false if it has no room. */
    boolean add(Waiting frame) {
        if (bytes > MAX_BYTES) {
            return false;
        }
        frames.add(frame);
        nextBatchBytes = -1;
        bytes += frame.bytes();
        return true;
    }

    void clear() {
        frames.clear();
        nextBatchBytes = -1;
        bytes = 0;
    }

    int nextBatchBytes() {
        if (nextBatchBytes < 0) {
            nextBatchBytes = nextBatch().stream()
                    .mapToInt(frame -> frame.encoded.frame().length)
                    .sum();
        }
        return nextBatchBytes;
    }

    /** The decoding of the next batch. It waits for that of an abandoned chain, so that a site has only one under way. */
    CompletableFuture<?> decoding(FrameCodec.Decoder decoder, Executor decoders) {
        Waiting first = frames.element();
        if (decoding == null || decoding.first != first) {
            var left = new ConcurrentLinkedQueue<>(nextBatch());
            decoding =
                    new Decoding(first, left, abandonDecoding().thenApplyAsync(_ -> decode(left, decoder), decoders));
        }
        return decoding.batch;
    }

    /** Takes out the next batch, once its {@link #decoding} is done. Throws what that has thrown. */
    List<Decoded> takeDecoded() {
        CompletableFuture<List<Decoded>> done = requireNonNull(decoding).batch;
        decoding = null;
        try {
            List<Decoded> batch = done.join();
            batch.forEach(_ -> bytes -= frames.remove().bytes());
            nextBatchBytes = -1;
            return batch;
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    private List<Waiting> nextBatch() {
        var batch = new ArrayList<Waiting>();
        long batchBytes = 0;
        for (Waiting frame : frames) {
            batchBytes += frame.encoded.frame().length;
            if (!batch.isEmpty() && (batchBytes > SMALL_BYTES || batch.size() == MOST_IN_BATCH)) {
                break;
            }
            batch.add(frame);
        }
        return batch;
    }

    /** It ends after the frame that it is at. The result completes then. */
    private CompletableFuture<?> abandonDecoding() {
        if (decoding == null) {
            return CompletableFuture.completedFuture(true);
        }
        decoding.left.clear();
        return decoding.batch.handle((_, _) -> true);
    }

    private List<Decoded> decode(Queue<Waiting> left, FrameCodec.Decoder decoder) {
        var batch = new ArrayList<Decoded>();
        for (long work = 0; work < BATCH_WORK_BYTES && left.poll() instanceof Waiting next; ) {
            long before = cpu.threadNanos();
            var bits = new LongArrayList();
            Frame frame = decoder.decode(next.encoded.frame(), bits::add);
            FrameValidator.checkContents(frame);
            var size = FrameApplyCostLimit.Size.of(frame);
            batch.add(new Decoded(next, frame, bits.toLongArray(), size));
            cpu.divide(
                    cpu.threadNanos() - before,
                    batch.getLast().bits,
                    report -> frame.reports().get(report).view());
            work += Math.min(BATCH_WORK_BYTES, size.bytes()) + frame.heapBytes();
        }
        return batch;
    }
}
