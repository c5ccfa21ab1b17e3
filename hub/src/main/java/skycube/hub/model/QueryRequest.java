package skycube.hub.model;

import java.util.Optional;
import java.util.OptionalLong;
import skycube.wire.AlertRule;

/** A query as an operator puts it. The caller has checked its durations. */
public record QueryRequest(
        String name,
        String sql,
        long windowMillis,
        long slideMillis,
        long refreshMillis,
        boolean bounded,
        OptionalLong since,
        String owner,
        Optional<AlertRule> alert) {
    /** For a query that raises no alerts. */
    public QueryRequest(
            String name,
            String sql,
            long windowMillis,
            long slideMillis,
            long refreshMillis,
            boolean bounded,
            OptionalLong since,
            String owner) {
        this(name, sql, windowMillis, slideMillis, refreshMillis, bounded, since, owner, Optional.empty());
    }
}
