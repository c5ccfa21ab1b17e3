package skycube.hub.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The rules, by their queries' ids, on which the hub has met an unexpected exception and has judged no answer since. Safe for any thread. */
public final class FailingRules {
    private static final QuerySuspension SUSPENSION = new QuerySuspension(
            "the hub met a fault of its own in this rule, and tries again; its log says more", List.of());

    private final Set<Long> queryIds = ConcurrentHashMap.newKeySet();

    public void add(long queryId) {
        queryIds.add(queryId);
    }

    public void remove(long queryId) {
        queryIds.remove(queryId);
    }

    public Optional<QuerySuspension> suspensionOf(long queryId) {
        return Optional.of(SUSPENSION).filter(_ -> queryIds.contains(queryId));
    }
}
