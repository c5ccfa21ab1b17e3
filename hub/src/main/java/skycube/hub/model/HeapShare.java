package skycube.hub.model;

/**
 * Every part of a hub's heap that load can grow, and the most that it may take: a fraction of the heap, and for a part that gains nothing
 * from a large heap, some megabytes at most. The class that owns a part says what happens at that limit.
 * Site nodes use the same shares for their ports. {@code HeapShareTest} adds the shares up.
 */
public enum HeapShare {
    /** The totals of the windows that are not final. */
    WINDOW_TOTALS(Use.WINDOWS, 2),
    /** Evaluated answers that are kept for their readers. */
    KEPT_ANSWERS(Use.WINDOWS, 4),
    /** Answers that are being evaluated. */
    EVALUATIONS(Use.WINDOWS, 6),
    /** Pages of flooded windows that are on their way to the disk. A turn may have to write them all, in about a tenth of a second. */
    TAIL_PAGES(Use.WINDOWS, 32, 24),

    /** The work of decoding one frame. It begins only if the heap really has that much room. */
    DECODING(Use.ONE_STEP, 4, 1_024),
    /** What a window's totals may grow by before the others are trimmed, and what rewriting one holds. */
    WINDOW_STEP(Use.ONE_STEP, 16),
    /** The names in one site's orders. */
    ORDERS(Use.ONE_STEP, 16, 256),
    /** A site's totals that are being copied to the other hub. */
    PEER_COPIES(Use.ONE_STEP, 16),
    /** The changes of one write to the store. */
    STORE_WRITE(Use.ONE_STEP, 32, 256),
    /** The rows that one task of merging a flooded window holds. */
    MERGED_ROWS(Use.ONE_STEP, 256, 64),

    /** Revisions that cursors keep. */
    CURSORS(Use.READERS, 4),
    /** The windows that derived queries have merged may take half as much again. So may those that one owner reads, for its rules and for its streams. */
    OUTER_SQL_RESULTS(Use.READERS, 16),
    ALERTS(Use.READERS, 16),
    /** The text of one scrape of answers. */
    SCRAPE(Use.READERS, 32, 64),

    HTTP_REQUESTS(Use.CONNECTIONS, 4, 1_024),
    /** Connections that have shown no token yet. */
    HTTP_STRANGERS(Use.CONNECTIONS, 8, 128),
    /** Connections between two requests with a token. */
    HTTP_IDLE(Use.CONNECTIONS, 16, 128),
    POSTGRES_SESSIONS(Use.CONNECTIONS, 8, 1_024),
    /** Results that wait for their clients, and statements under way. */
    POSTGRES_RESULTS(Use.CONNECTIONS, 8, 1_024),
    POSTGRES_STRANGERS(Use.CONNECTIONS, 32, 64),
    LINK_HANDSHAKES(Use.CONNECTIONS, 16, 64);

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
    private final long mostBytes;

    HeapShare(Use use, int divisor) {
        this(use, divisor, Long.MAX_VALUE >> 20);
    }

    HeapShare(Use use, int divisor, long mostMegabytes) {
        mostBytes = mostMegabytes << 20;
        this.use = use;
        this.divisor = divisor;
    }

    public Use use() {
        return use;
    }

    /** This share of a heap of that size. */
    public long of(long heapBytes) {
        return Math.min(heapBytes / divisor, mostBytes);
    }

    public long ofThisProcess() {
        return of(Runtime.getRuntime().maxMemory());
    }
}
