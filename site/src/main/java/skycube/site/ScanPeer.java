package skycube.site;

import java.util.concurrent.CompletableFuture;

/** A node of the same site that scans a sealed span of its own records for another. Safe for any thread. */
public interface ScanPeer {
    /** It does not wait. The reply may fail or never come, and the caller may cancel it. */
    CompletableFuture<byte[]> scan(byte[] request);
}
