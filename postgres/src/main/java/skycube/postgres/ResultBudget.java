package skycube.postgres;

import skycube.duckdb.SharedCapacity;
import skycube.postgres.protocol.SqlState;

/** One owner's view of the heap that all sessions' statements and portals may hold, with the rows that their clients have yet to read. Safe for any thread. */
record ResultBudget(SharedCapacity heap, long maxBytes, String owner) {
    /** So little is always granted, so that the holders of large results cannot refuse everybody's small statements. */
    private static final long SMALL_BYTES = 32 << 10;

    /** What one portal or one message holds. */
    final class Share implements AutoCloseable {
        private long bytes;

        void add(long more) {
            synchronized (heap) {
                if (bytes + more <= SMALL_BYTES) {
                    heap.take(owner, more);
                } else if (heap.held() + more > maxBytes || !heap.tryTake(owner, more)) {
                    throw SqlState.INSUFFICIENT_RESOURCES.error(
                            "large statements, and results that wait for their clients, may take " + (maxBytes >> 20)
                                    + " MiB, and this one does not fit this token's share; ask again, or ask for fewer rows");
                }
            }
            bytes += more;
        }

        void remove(long fewer) {
            bytes -= fewer;
            heap.giveBack(owner, fewer);
        }

        @Override
        public void close() {
            remove(bytes);
        }
    }

    Share reserve(long bytes) {
        var share = new Share();
        share.add(bytes);
        return share;
    }
}
