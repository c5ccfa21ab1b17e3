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
    CATALOG_REPLIES('c'),
    VETTED_SITES('V'),

    // The totals of windows that are not final, and how far each site has reported.
    WINDOW_INDEX('i'),
    WINDOW_ENTRIES('b'),
    TAIL_RUNS('t'),
    COVERAGE('m'),
    KNOWN_LOGS('s'),
    KNOWN_POSITIONS('S'),
    STAGED_PIECES('x'),
    STAGED_COUNT('X'),

    // Final answers.
    QUERY_PROGRESS('p'),
    FINALS('f'),
    NEWEST_FINAL('N'),
    FINAL_HOURS('h'),
    FINAL_HOLDS('k'),
    FINALS_RECOVERY('R'),
    FORGOTTEN_FINALS('G'),

    // Alerts.
    ALERT_RULES('y'),
    ALERT_PAGES('Y'),

    // What the hub has heard of the sites and of the other hub.
    CLUSTER_TIME('C'),
    LAST_HEARD('H'),
    PEER_LOGS('o'),
    PEER_POSITIONS('O'),
    FOLLOWED_LOGS('w'),
    DISK_LOSSES('L'),
    ABSENCES('A'),
    LONG_ABSENCE('a'),
    MISSED_REPORTS('M'),
    HIDDEN_SITES('J'),

    // The fleet and its changes.
    FLEET('F'),
    FLEET_PROPOSAL('P'),
    LAST_TOPOLOGY('T'),
    UNPROVED_FLEET('U'),
    HUB_REMOVAL('W'),
    UNCONFIRMED_CHANGE('B'),
    DOUBTFUL_FINALS('D');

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
