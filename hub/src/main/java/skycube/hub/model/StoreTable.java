package skycube.hub.model;

import skycube.cube.ByteWriter;

/**
 * Every table in a hub's {@link Store}, with the byte that begins its keys. The class that owns a table documents the rest of
 * its keys, and its values. Released folders hold these bytes, so none may change or be given to another table.
 */
public enum StoreTable {
    // The catalog.
    DEFINITIONS('q'),
    DELETED_IDS('Q'),
    CATALOG_MEMBERSHIP('e'),
    NAMED_DELETIONS('d'),
    VETTED_SITES('V'),
    OWN_BUNDLES('&'),
    UNSTORED_CONFIRMATIONS('?'),

    // The totals of windows that are not final, and how far each site has reported.
    WINDOW_INDEX('i'),
    WINDOW_ENTRIES('b'),
    TAIL_RUNS('t'),
    TAIL_HEADS('u'),
    COVERAGE_PAGES('v'),
    KNOWN_LOGS('s'),
    KNOWN_POSITIONS('S'),
    STAGED_PIECES('x'),
    STAGED_COUNT('X'),

    // Final answers.
    QUERY_PROGRESS('p'),
    FINALS('f'),

    FINAL_HOURS('h'),
    FINAL_HOLDS('k'),
    FINALS_RECOVERY('R'),
    LOST_FINALS('g'),
    SENT_CLAIMS('K'),
    DERIVED_FINALS('^'),
    READER_PROGRESS('>'),

    // Alerts.
    ALERT_RULES('y'),
    ALERT_PAGES('Y'),
    ALERT_PROGRESS('j'),

    // What the hub has heard of the sites and of the other hub.
    CLUSTER_TIME('C'),
    LAST_HEARD('H'),
    SITE_RATES('%'),
    KEPT_FIELDS('+'),
    PEER_LOGS('o'),
    PEER_POSITIONS('O'),
    FOLLOWED_LOGS('w'),
    DISK_LOSSES('L'),
    LAST_IN_TOUCH('A'),
    LONG_ABSENCE('a'),

    // The fleet and its changes.
    FLEET('F'),
    FLEET_PROPOSALS('E'),
    LAST_TOPOLOGY('T'),
    UNPROVED_FLEET('U'),
    SHOWN_REGIONS('Z'),

    DOUBTFUL_FINALS('D'),

    // These are of earlier releases. Only the first vote on such a release's fleet still uses some of them.
    CATALOG_REPLIES('c'),
    DENIED_QUERIES('n'),
    OWN_UPLOADS('l'),
    COVERAGE('m'),
    NEWEST_FINAL('N'),
    FORGOTTEN_FINALS('G'),
    MISSED_REPORTS('M'),
    HIDDEN_SITES('J'),
    FLEET_PROPOSAL('P'),
    HUB_REMOVAL('W'),
    UNCONFIRMED_CHANGE('B');

    private final byte first;

    StoreTable(char first) {
        this.first = (byte) first;
    }

    /** What all its keys begin with. It is the whole key of a table that has one entry. */
    public byte[] prefix() {
        return new byte[] {first};
    }

    /** Begins a key of this table. */
    public ByteWriter key() {
        return new ByteWriter().oneByte(first);
    }
}
