package skycube.lab.shaper;

import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import skycube.lab.client.Tasks;

/** One direction of one connection. It reads no faster than the bottleneck drains, so the sender feels the limit. */
final class Pipe {
    private static final int MAX_CHUNK_BYTES = 32 << 10;
    private static final int MAX_CHUNKS_IN_FLIGHT = 1024;

    /** A chunk is a hundredth of a second of the link, so that connections interleave finely at any rate. */
    private static final int CHUNKS_PER_SECOND = 100;

    /** How much may wait at the bottleneck, as in a router's queue. */
    private static final long QUEUE_NANOS = 50_000_000;

    private final Link link;
    private final Bottleneck bottleneck;
    private final Socket from;
    private final Socket to;
    private final BlockingQueue<Chunk> inFlight = new ArrayBlockingQueue<>(MAX_CHUNKS_IN_FLIGHT);

    /** An empty one ends the stream. */
    private record Chunk(byte[] bytes, long dueNanos) {}

    Pipe(Link link, Bottleneck bottleneck, Socket from, Socket to) {
        this.link = link;
        this.bottleneck = bottleneck;
        this.from = from;
        this.to = to;
    }

    void start(Tasks tasks, CountDownLatch ended) {
        tasks.start(this::take);
        tasks.start(() -> {
            try {
                deliver();
            } finally {
                ended.countDown();
            }
        });
    }

    private void take() throws InterruptedException {
        byte[] buffer = new byte[MAX_CHUNK_BYTES];
        for (int length; (length = read(buffer)) > 0; ) {
            link.awaitWhole();
            long leftNanos = bottleneck.reserve(length, link.bytesPerSecond());
            inFlight.put(new Chunk(Arrays.copyOf(buffer, length), leftNanos + link.delayNanos()));
            sleepUntil(leftNanos - QUEUE_NANOS);
        }
        inFlight.put(new Chunk(new byte[0], System.nanoTime() + link.delayNanos()));
    }

    private int read(byte[] buffer) {
        try {
            int limit = Math.clamp((long) link.bytesPerSecond() / CHUNKS_PER_SECOND, 64, MAX_CHUNK_BYTES);
            return from.getInputStream().read(buffer, 0, limit);
        } catch (IOException broken) {
            return -1;
        }
    }

    private void deliver() throws IOException, InterruptedException {
        to.setTcpNoDelay(true);
        Chunk chunk;
        do {
            chunk = inFlight.take();
            sleepUntil(chunk.dueNanos());
            link.awaitWhole();
            bottleneck.countDelivered(chunk.bytes().length);
            to.getOutputStream().write(chunk.bytes());
        } while (chunk.bytes().length > 0);
    }

    private static void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
    }
}
