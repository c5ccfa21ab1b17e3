package skycube.app.link;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLSocket;
import skycube.app.SystemClock;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.wire.ArrivalReceipts;
import skycube.wire.Connection;
import skycube.wire.MessageCodec;
import skycube.wire.Moment;
import skycube.wire.SessionMessage;

/**
 * One link. Inside TLS, each message is its length as a varint and then its bytes; TLS supplies the checksum, and the
 * messages carry the protocol's version. All that one turn of the loop sends goes out in one write.
 */
final class TlsConnection implements Connection {
    static final int MAX_MESSAGE_BYTES = 32 << 20;
    /** The reader stops, and so TCP stops the peer, while this much waits for the loop. */
    static final int MAX_WAITING_BYTES = 4 << 20;
    /** What a waiting message is charged beyond its length, so that empty ones are bounded too. */
    private static final int MESSAGE_OVERHEAD_BYTES = 128;
    /** The protocol leaves far less unacknowledged. A peer that makes it queue more is dropped. */
    private static final long MAX_UNSENT_BYTES = 4L * MAX_MESSAGE_BYTES;

    private static final int READ_BYTES = 16 << 10;
    private static final byte[] END = new byte[0];

    private static final byte[] PULSE = MessageCodec.encode(new SessionMessage.Pulse());

    private final LinkLoop loop;
    private final String peer;
    private final String description;
    private final Runnable dropTransport;
    private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);
    private final BlockingQueue<byte[]> unsent = new LinkedBlockingQueue<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final ArrivalReceipts receipts = new ArrivalReceipts();
    private final AtomicLong heardBytes = new AtomicLong();
    private volatile boolean waitsForRoom;
    private volatile long heardAt = Now.LONG_AGO;
    private volatile boolean aborted;
    private volatile boolean evicted;
    private volatile boolean hasFlushed;
    private volatile LongConsumer onHolding = _ -> {};

    // The reader's thread alone touches these.
    private long stoppedReadingAt = Now.LONG_AGO;
    private long resumedReadingAt = Now.LONG_AGO;

    // The loop's thread alone touches these.
    private ByteWriter thisTurn = new ByteWriter();
    private Moment messageArrival = Moment.exactly(Now.LONG_AGO);
    private long flushedAt = Now.LONG_AGO;
    private boolean knownToEndpoint;
    private boolean closed;

    /** @param socket the one below TLS: closing it never blocks, and wakes both threads */
    TlsConnection(LinkLoop loop, String peer, Socket socket, boolean dialed) {
        this(loop, peer, peer, () -> Handshake.drop(socket), dialed);
    }

    /**
     * @param description how the log names the other end
     * @param dropTransport it never blocks, and wakes both threads
     */
    TlsConnection(LinkLoop loop, String peer, String description, Runnable dropTransport, boolean dialed) {
        this.loop = loop;
        this.peer = peer;
        this.description = description;
        this.dropTransport = dropTransport;
        this.knownToEndpoint = dialed;
        loop.open().add(this);
    }

    @Override
    public String peer() {
        return peer;
    }

    @Override
    public void send(byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
            fail(new IOException("a message of " + message.length + " bytes is over the link's limit"));
        } else if (!closed) {
            thisTurn.bytes(message);
            loop.flushAfterTurn(this);
        }
    }

    @Override
    public void close() {
        closed = true;
        abort();
    }

    /** A peer is not silent while this end has stopped reading. */
    @Override
    public long heardAt() {
        return waitsForRoom ? SystemClock.elapsed() : heardAt;
    }

    @Override
    public long heardBytes() {
        return heardBytes.get();
    }

    @Override
    public Moment messageArrival() {
        return messageArrival;
    }

    @Override
    public long flushedAt() {
        return flushedAt;
    }

    @Override
    public void sendReceipts() {
        receipts.turnOn();
    }

    /** The listener hears how many bytes a message that is arriving, or all that waits to be sent, has come to. */
    void onHolding(LongConsumer listener) {
        onHolding = listener;
    }

    /** Ends the connection, and drops the messages that wait for the loop too. Any thread may call it. */
    void evict() {
        evicted = true;
        fail(new IOException("its node has too many links, or has them hold too much"));
    }

    void flush() {
        flushedAt = SystemClock.elapsed();
        enqueue(thisTurn.toArray());
        thisTurn = new ByteWriter();
        hasFlushed = true;
    }

    /** Sends a pulse ahead of the present turn's messages, unless it would be the link's first. Any thread may call it. */
    void pulseIf(Predicate<ArrivalReceipts> isMeant) {
        if (hasFlushed && isMeant.test(receipts)) {
            enqueue(new ByteWriter().bytes(PULSE).toArray());
        }
    }

    /** Any thread may call it. */
    void sendReceiptIfDue() {
        if (hasFlushed && SystemClock.elapsed() >= receipts.dueAt() && unsent.isEmpty()) {
            enqueue(new byte[0]);
        }
    }

    private void enqueue(byte[] bytes) {
        if (unsentBytes.addAndGet(bytes.length) > MAX_UNSENT_BYTES) {
            fail(new IOException("it has stopped reading"));
        } else if (!aborted) {
            unsent.add(bytes);
            onHolding.accept(unsentBytes.get());
        }
    }

    void run(SSLSocket tls) throws IOException {
        run(tls.getInputStream(), tls.getOutputStream());
    }

    /** Reads until the connection ends, on the calling thread, and writes on another. */
    void run(InputStream input, OutputStream output) {
        Thread.startVirtualThread(() -> writeAll(output));
        try {
            var in = new BufferedInputStream(input, READ_BYTES);
            while (!aborted) {
                deliver(readMessage(in));
            }
        } catch (IOException | InterruptedException e) {
            fail(e);
        }
    }

    void fail(Exception cause) {
        if (!aborted) {
            loop.counters().failed(description, cause.toString());
        }
        abort();
        loop.post(peer, (endpoint, now) -> {
            boolean isNews = knownToEndpoint && !closed;
            closed = true;
            if (isNews) {
                endpoint.onClose(this, now);
            }
        });
    }

    void abort() {
        aborted = true;
        loop.open().remove(this);
        unsent.clear();
        unsent.add(END);
        dropTransport.run();
    }

    private void deliver(byte[] message) throws InterruptedException {
        int charge = Math.min(message.length + MESSAGE_OVERHEAD_BYTES, MAX_WAITING_BYTES);
        Moment read = loop.standstills().arrivalOf(heardAt);
        var arrival = heardAt - resumedReadingAt < StandstillWatch.DRAIN_MILLIS
                ? new Moment(Math.min(stoppedReadingAt, read.earliest()), heardAt)
                : read;
        receipts.onArrived(message, arrival);
        if (!room.tryAcquire(charge)) {
            awaitRoom(charge);
        }
        loop.post(peer, (endpoint, now) -> {
            room.release(charge);
            if (!closed && !evicted) {
                knownToEndpoint = true;
                messageArrival = arrival;
                endpoint.onMessage(this, message, now);
            }
        });
    }

    private void awaitRoom(int charge) throws InterruptedException {
        stoppedReadingAt = heardAt;
        waitsForRoom = true;
        room.acquire(charge);
        resumedReadingAt = SystemClock.elapsed();
        heardAt = resumedReadingAt;
        waitsForRoom = false;
    }

    /** Grows with what arrives, so that a length alone reserves no memory. */
    private byte[] readMessage(InputStream in) throws IOException {
        int length = readLength(in);
        var message = new byte[Math.min(length, READ_BYTES)];
        for (int filled = 0; filled < length; ) {
            if (filled == message.length) {
                onHolding.accept(Math.min(length, 4 * filled));
                message = Arrays.copyOf(message, Math.min(length, 4 * filled));
            }
            int count = heard(in.read(message, filled, Math.min(READ_BYTES, message.length - filled)));
            loop.counters().bytesReceived.add(count);
            heardBytes.addAndGet(count);
            filled += count;
        }
        return message;
    }

    private int readLength(InputStream in) throws IOException {
        int length = 0;
        for (int shift = 0; shift < 28; shift += 7) {
            int next = heard(in.read());
            loop.counters().bytesReceived.increment();
            length |= (next & 0x7f) << shift;
            if (next < 0x80 && length <= MAX_MESSAGE_BYTES) {
                return length;
            } else if (length > MAX_MESSAGE_BYTES) {
                break;
            }
        }
        throw new IOException("it announced a message of over " + MAX_MESSAGE_BYTES + " bytes");
    }

    private int heard(int result) throws EOFException {
        if (result < 0) {
            throw new EOFException("it closed the connection");
        }
        heardAt = SystemClock.elapsed();
        return result;
    }

    /** The receipt is made at the last moment, so that it tells of all the waiting at this end. */
    private byte[] withReceipt(byte[] bytes) {
        return receipts.take(SystemClock.elapsed())
                .map(receipt -> new ByteWriter()
                        .bytes(receipt)
                        .raw(bytes, 0, bytes.length)
                        .toArray())
                .orElse(bytes);
    }

    private void writeAll(OutputStream output) {
        try {
            for (byte[] bytes = unsent.take(); !aborted; bytes = unsent.take()) {
                byte[] written = withReceipt(bytes);
                output.write(written);
                unsentBytes.addAndGet(-bytes.length);
                loop.counters().bytesSent.add(written.length);
                loop.counters().writes.increment();
            }
        } catch (IOException | InterruptedException e) {
            fail(e);
        }
    }
}
