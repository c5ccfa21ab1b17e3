package skycube.postgres;

import skycube.postgres.protocol.SqlState;

/** Bounds the heap that all sessions' portals hold, with the rows that their clients have yet to read. Safe for any thread. */
final class ResultBudget {
    /** So little is always granted, so that the holders of large results cannot refuse everybody's small statements. */
    private static final long SMALL_BYTES = 32 << 10;

    /** What one portal holds. */
    final class Share {
        private long bytes;

        void add(long more) {
            synchronized (ResultBudget.this) {
                if (heldBytes + more > maxBytes && bytes + more > SMALL_BYTES) {
                    throw SqlState.INSUFFICIENT_RESOURCES.error("the results that wait for their clients may take "
                            + (maxBytes >> 20) + " MiB, and this one does not fit; ask again, or ask for fewer rows");
                }
                remove(-more);
            }
        }

        void remove(long fewer) {
            synchronized (ResultBudget.this) {
                bytes -= fewer;
                heldBytes -= fewer;
            }
        }

        void release() {
            remove(bytes);
        }
    }

    private final long maxBytes;
    private long heldBytes;

    ResultBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    Share newShare() {
        return new Share();
    }
}
