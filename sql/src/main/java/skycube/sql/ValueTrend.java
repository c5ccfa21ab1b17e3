package skycube.sql;

/** How further records move a value that is no count or sum. Standing queries over answers store these names. */
public enum ValueTrend {
    /** It only rises. */
    MAXIMUM,
    /** It only falls. */
    MINIMUM,
    /** It is a mean or a percentile, which more of the same leaves as it is. */
    TYPICAL,
    UNKNOWN
}
