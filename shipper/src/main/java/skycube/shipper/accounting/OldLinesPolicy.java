package skycube.shipper.accounting;

/**
 * What the operator wants done with the lines of a new log that are over an hour old. A site would book them into the
 * present window.
 */
public enum OldLinesPolicy {
    REFUSE,
    SEND,
    SKIP
}
