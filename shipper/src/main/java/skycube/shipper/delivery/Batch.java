package skycube.shipper.delivery;

import java.util.OptionalLong;

/**
 * One request to save records.
 *
 * @param site the only site that may save them
 * @param body lines of JSON, compressed with zstd
 * @param sentThroughMillis if present, the batch also takes or renews the producer's lease
 */
public record Batch(String producer, long sequence, String site, byte[] body, OptionalLong sentThroughMillis) {
    /** No site has this name, so the node that is sent it saves nothing, and tells its own site's. */
    public static final String NO_SITE = "?";

    public Batch(String producer, long sequence, String site, byte[] body) {
        this(producer, sequence, site, body, OptionalLong.empty());
    }
}
