package skycube.wire;

/**
 * A behaviour that an earlier release lacks, and that nodes may therefore use only once the fleet has confirmed the format that brought it.
 * Until then a node stores and sends only what {@linkplain FormatVersions#WRITTEN the last release} can read.
 */
public enum Feature {
    /** The fleet keeps the drained time that an accepted loss has put in doubt: see {@link FleetSite#doubtfulDrain}. */
    DOUBTFUL_DRAINS(11),
    /** A drained site first waits for the records from before its drain, and its log keeps when the drain began. */
    CLOSING_DRAINS(11),
    /** Sites tell the hubs their lateness. */
    SITE_LATENESS(11),
    /** A claim leaves out the sites that are drained in its windows. The version that accepts a loss at such a site adds them. */
    DRAINS_APART_FROM_CLAIMS(11),
    /** The hubs tell each other which windows of each rule they have judged, by {@link PeerMessage.WindowsJudged}. */
    JUDGED_WINDOWS(10),
    /**
     * The finals of a query over answers lie only under its own fingerprint, where they are also archived. The hubs copy them from there, and
     * each stores how far it has made them.
     */
    OWNED_READER_FINALS(11),

    /** A query may be cut to read another reader's plain sums as totals, whose lower bounds hold while their windows are open. */
    TOTALS_OF_READERS(11),

    /** A hub stores which confirmations of replacements a quorum may lack, so that it withholds their finals after a restart too. */
    UNSTORED_CONFIRMATIONS(11),

    /** The hubs tell the sites which views are watched, by {@link FlowMessage.Watched}, and the sites report all others less. */
    UNWATCHED_VIEWS(10),
    /** A site can be drained: see {@link VoteRequest.Drain} and {@link DrainedTimes}. */
    DRAINS(10),

    /** A pane has bounds on each of its large chunks. */
    PANE_BOUNDS(10),
    /** A site's followers scan sealed records for the node that has been asked a question. */
    SHARED_SCANS(10),
    /** A hub tells the time to a site whose clocks may be wrong, by {@link VoteRequest.TellTime}. */
    FLEET_TIME(10),

    /**
     * A frame may code the small counts of its large tables in a stream of their own, which a hub decodes faster. Such a frame may also
     * leave out counts that other views have sent, and code a sum of squares against its sum.
     */
    SYMBOL_STREAMS(10),

    /** A hub stores which of a query's windows are parked, so that a start need not evaluate them. */
    STORED_PARKED_RANGES(10),

    /** Sites tell the hubs how many records they save, by {@link FlowMessage.RecordRate}. The hubs store that, and tell each other. */
    SITE_RATES(10),

    /** A hub stores the cells of the sites' reports by their chains' numbers, in less than half the bytes. */
    PACKED_WINDOW_ENTRIES(10),

    /**
     * A site's log remembers unnamed batches for a day, lets a producer reuse the name of an ended lease, and puts off old records after
     * every start on disks that may be old. These rules decide what a stored entry means, so a log whose fleet has format 8 keeps the earlier ones.
     */
    LOG_RULES_OF_FORMAT_9(9),

    /**
     * Both hubs acknowledge a change of the catalog only once a quorum of the sites has it. So a quorum is enough to learn of every such
     * change, a removed hub can drop what no quorum has, and each hub exchanges catalogs with a site when the other asks it to.
     */
    CATALOG_BY_QUORUM(10),

    /** A hub stores each list of sites once, and moves the finals of past hours into archives, which are sorted by their group columns. */
    ARCHIVED_FINALS(10),

    /** No hub writes off one of three or more voters without a quorum, as release 0.3 could. So a quorum knows of every change of the fleet. */
    NO_OVERRIDE_OF_A_QUORUM(10),

    /** A definition may have {@link QueryOptions} or be a {@link Replacement}, and its rule annotations and a tolerance. */
    QUERY_OPTIONS(10),

    /** A small piece of the catalog is sent as {@link CatalogMessage.Differences}. */
    CATALOG_DIFFERENCES(10),

    /** The catalog may hold boards: see {@link LookupPiece#isBoard}. */
    BOARDS(10),

    /** A part may total a {@link skycube.cube.Formula}, which the last release cannot compile. */
    FORMULAS(10),

    /** The percentiles of many groups are found by {@link RankOrder}s, and their histograms need not cross. */
    RANK_SEARCHES(10),

    /** The hubs tell each other what their orders and tails have cost, by {@link PeerMessage.LinkBytes}. */
    LINK_BYTES(10),

    /** A hub tells a site that its frames and pages have arrived, by {@link SessionMessage.Arrived}, before it has stored them. */
    ARRIVAL_RECEIPTS(11),

    /** A hub may put a {@link Bundle} into the catalog. */
    BUNDLES(10);

    private final int format;

    Feature(int format) {
        this.format = format;
    }

    public boolean isOnIn(Fleet fleet) {
        return fleet.format() >= format;
    }
}
