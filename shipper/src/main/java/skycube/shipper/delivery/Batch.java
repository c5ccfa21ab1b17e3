package skycube.shipper.delivery;

/**
 * One request to save records.
 *
 * @param site the only site that may save them
 * @param body lines of JSON, compressed with zstd
 */
public record Batch(String producer, long sequence, String site, byte[] body) {
    /** No site has this name, so the node that is sent it saves nothing, and tells its own site's. */
    public static final String NO_SITE = "?";
}
