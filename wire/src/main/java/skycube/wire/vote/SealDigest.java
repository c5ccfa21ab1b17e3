package skycube.wire.vote;

/**
 * A seal of a site's log, with the running digest of all that the log held by then. Two histories of a log that share a
 * mark gave the same records to every window that ends by its time. The digest guards against accidents, such as a
 * restored snapshot, and not against a site that lies about its own log.
 */
public record SealDigest(long sealedBefore, int digest) {
    /** No seal is later than this, in slices. */
    public static final long LAST_SLICE = 1L << 44;

    /** The digest of a log before its first seal. */
    public static final SealDigest NONE = new SealDigest(0, 0);
}
