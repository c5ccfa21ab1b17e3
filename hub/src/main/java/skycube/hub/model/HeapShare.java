package skycube.hub.model;

/**
 * Every part of a hub's heap that load can grow, and the most that it may take. The class that owns a part says what happens at that limit.
 * Site nodes use the same shares for their ports. {@code HeapShareTest} adds the shares up.
 */
public enum HeapShare {
    /** The totals of the windows that are not final. */
    WINDOW_TOTALS(Use.WINDOWS, 2),
    /** Evaluated answers that are kept for their readers. */
    KEPT_ANSWERS(Use.WINDOWS, 4),
    /** Answers that are being evaluated. */
    EVALUATIONS(Use.WINDOWS, 6),
    /** Pages of flooded windows that are on their way to the disk. */
    TAIL_PAGES(Use.WINDOWS, 32),

    /** The work of decoding one frame. It begins only if the heap really has that much room. */
    DECODING(Use.ONE_STEP, 4),
    /** What a window's totals may grow by before the others are trimmed, and what rewriting one holds. */
    WINDOW_STEP(Use.ONE_STEP, 16),
    /** The names in one site's orders. */
    ORDERS(Use.ONE_STEP, 16),
    /** A site's totals that are being copied to the other hub. */
    PEER_COPIES(Use.ONE_STEP, 16),
    /** The changes of one write to the store. */
    STORE_WRITE(Use.ONE_STEP, 32),
    /** The rows that one task of merging a flooded window holds. */
    MERGED_ROWS(Use.ONE_STEP, 256),

    /** Revisions that cursors keep. */
    CURSORS(Use.READERS, 4),
    OUTER_SQL_RESULTS(Use.READERS, 16),
    ALERTS(Use.READERS, 16),
    /** The text of one scrape of answers. */
    SCRAPE(Use.READERS, 32),

    HTTP_REQUESTS(Use.CONNECTIONS, 4),
    /** Connections that have shown no token yet. */
    HTTP_STRANGERS(Use.CONNECTIONS, 8),
    /** Connections between two requests with a token. */
    HTTP_IDLE(Use.CONNECTIONS, 16),
    POSTGRES_SESSIONS(Use.CONNECTIONS, 8),
    /** Results that wait for their clients, and statements under way. */
    POSTGRES_RESULTS(Use.CONNECTIONS, 8),
    POSTGRES_STRANGERS(Use.CONNECTIONS, 32),
    LINK_HANDSHAKES(Use.CONNECTIONS, 16);

    /** The parts of one use fill up together. */
    public enum Use {
        /** A flood at the sites fills these. */
        WINDOWS,
        /** These are held only while one step of the work lasts. */
        ONE_STEP,
        READERS,
        CONNECTIONS
    }

    private final Use use;
    private final int divisor;

    HeapShare(Use use, int divisor) {
        this.use = use;
        this.divisor = divisor;
    }

    public Use use() {
        return use;
    }

    /** This share of a heap of that size. */
    public long of(long heapBytes) {
        return heapBytes / divisor;
    }

    public long ofThisProcess() {
        return of(Runtime.getRuntime().maxMemory());
    }
}
