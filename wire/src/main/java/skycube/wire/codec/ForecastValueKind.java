package skycube.wire.codec;

/** Sorts values by how they fall around their forecasts. Each kind is learned apart. */
enum ForecastValueKind {
    /** A group's records, in a table that gives them for every known key. */
    COUNT,
    /** A group's records, given that the table lists it. */
    LISTED_COUNT,
    /** The records of a key that is new to its lane. */
    FIRST_COUNT,
    /** The records in a histogram's bucket. */
    BUCKET,
    FILTERED_COUNT,
    SUM,
    MIN,
    MAX,
    /** What a sum of squares has above the least that its count and sum allow. */
    SQUARES;

    boolean isAmount() {
        return this == SUM || this == MIN || this == MAX;
    }

    /** The kind whose values this one's may repeat. */
    ForecastValueKind echoes() {
        return this == LISTED_COUNT || this == FIRST_COUNT ? COUNT : this;
    }
}
