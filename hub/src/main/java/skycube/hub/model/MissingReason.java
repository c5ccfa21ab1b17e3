package skycube.hub.model;

/** Why the answer to a one-time question lacks a site. */
public enum MissingReason {
    /** The hub has no connection to it, or hears nothing from it. */
    UNREACHABLE,
    /** It is in reach, but has not answered in time. */
    TIMEOUT,
    /** It no longer has those records. */
    EXPIRED,
    /** The question needs more time or memory there than one may have. */
    TOO_COSTLY
}
