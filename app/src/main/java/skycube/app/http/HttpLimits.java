package skycube.app.http;

import java.time.Duration;
import skycube.app.ProcessLimits;
import skycube.hub.model.HeapShare;

/**
 * What an HTTP port may hold, and for how long. Room is counted in ordinary connections; one with long headers, a body
 * or a large reply counts for more.
 *
 * @param strangers connections on which no valid token has been shown for the current request or the one before it
 * @param waiting connections that are between two requests of a token's holder
 * @param requests requests under way with a valid token
 * @param strangerTime how long a stranger has for its handshake, its request and the reply together
 * @param headerTime how long after one reply the next request's headers must be complete
 * @param bodyTime how long a request's body may take to arrive
 */
public record HttpLimits(
        int strangers, int waiting, int requests, Duration strangerTime, Duration headerTime, Duration bodyTime) {
    /** An ordinary connection counts as this much heap. A stream was measured at 25 KB, and at 50 KB with TLS. */
    static final int CONNECTION_BYTES = 32 << 10;
    /** Bodies of megabytes take few reads of this size. A connection holds the buffer only while bytes wait in it. */
    static final int READ_BYTES = 64 << 10;
    /** A revision names every site, and travels in the URL. */
    static final int MAX_HEADER_BYTES = 64 << 10;
    /** Each field becomes several objects, so short ones take many times their length. */
    static final int MAX_HEADER_FIELDS = 100;

    /** The three kinds together get under half of the heap, and 11 in 16 of the open files. */
    public static HttpLimits of(ProcessLimits process) {
        return new HttpLimits(
                process.connections(CONNECTION_BYTES, HeapShare.HTTP_STRANGERS, 8),
                process.connections(CONNECTION_BYTES, HeapShare.HTTP_IDLE, 16),
                process.connections(CONNECTION_BYTES, HeapShare.HTTP_REQUESTS, 2),
                Duration.ofSeconds(30),
                Duration.ofSeconds(90),
                Duration.ofSeconds(120));
    }
}
