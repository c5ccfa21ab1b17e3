package skycube.app.http;

/**
 * Decides when a port leaves new requests in their sockets for a moment. A busy site saves batches about eleven times a
 * second, so a batch that comes just after that has to wait anyway. Reading such batches together saves wake-ups and
 * misses of the processor's cache. The pacer learns the rhythm from the receipts, which leave in bursts. Times are
 * elapsed milliseconds. Safe for any thread.
 */
final class ReadPacer {
    /** A producer that is behind has sent its next batch so long after the first receipt of a burst. */
    private static final long BURST_MILLIS = 20;

    /** This much of a cycle is left for reading the batches, forwarding them and committing them. */
    private static final long WORK_MILLIS = 30;

    // A site whose receipts come more often is in a hurry, and one whose receipts come less often has no rhythm.
    private static final long SHORTEST_CYCLE_MILLIS = 75;
    private static final long LONGEST_CYCLE_MILLIS = 110;
    private static final long USUAL_CYCLE_MILLIS = 90;

    /** A larger body gains nothing from waiting, and may need the whole cycle to arrive. */
    private static final long MAX_BODY_BYTES = 1 << 20;

    private long burstAt = Long.MIN_VALUE / 2;
    private int receipts;
    private long pausesUntil = Long.MIN_VALUE / 2;

    synchronized void onReceipt(long bodyBytes, long now) {
        long cycle = now - burstAt;
        if (cycle > BURST_MILLIS) {
            burstAt = now;
            receipts = 0;
            boolean isInRhythm = cycle >= SHORTEST_CYCLE_MILLIS && cycle <= LONGEST_CYCLE_MILLIS;
            pausesUntil = isInRhythm ? now + Math.min(cycle, USUAL_CYCLE_MILLIS) - WORK_MILLIS : now;
        }
        receipts++;
        pausesUntil = bodyBytes > MAX_BODY_BYTES ? burstAt : pausesUntil;
    }

    /** How long the port waits before it even looks at its sockets. */
    synchronized long millisUntilLook(long now) {
        return Math.min(pausesUntil, burstAt + BURST_MILLIS) - now;
    }

    /** If as many sockets are ready as there were receipts, the producers have a backlog, and must not be held up. */
    synchronized long millisUntilRead(int readySockets, long now) {
        pausesUntil = readySockets >= receipts ? Math.min(pausesUntil, now) : pausesUntil;
        return pausesUntil - now;
    }
}
