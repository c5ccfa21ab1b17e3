package skycube.app.http;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of the requests that are under way with a valid token. One token may take three quarters of what
 * the others leave, so there is room for the next. Any thread may call.
 */
final class RequestBudget {
    private final long maxBytes;
    private final Map<String, Long> bytesByBearer = new HashMap<>();
    private long bytes;

    RequestBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Throws a 429 if the bearer has its share already. So one reply of any size fits while the bearer holds little. */
    synchronized void take(String bearer, long more) {
        if (bytesByBearer.getOrDefault(bearer, 0L) >= 3 * (maxBytes - bytes)) {
            throw new Problem(
                    429,
                    "this token has as many requests under way as this node takes; close some, ask again, or ask another node");
        }
        bytesByBearer.merge(bearer, more, Long::sum);
        bytes += more;
    }

    synchronized void giveBack(String bearer, long taken) {
        bytesByBearer.computeIfPresent(bearer, (_, held) -> held == taken ? null : held - taken);
        bytes -= taken;
    }
}
