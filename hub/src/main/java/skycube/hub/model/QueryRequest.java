package skycube.hub.model;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.wire.AlertRule;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryOptions;
import skycube.wire.StoredQueryDecomposition;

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
        Optional<AlertRule> alert,
        Optional<StoredQueryDecomposition> cut,
        QueryOptions options) {
    /** For a query in the sites' dialect. */
    public QueryRequest(
            String name,
            String sql,
            long windowMillis,
            long slideMillis,
            long refreshMillis,
            boolean bounded,
            OptionalLong since,
            String owner,
            Optional<AlertRule> alert) {
        this(
                name,
                sql,
                windowMillis,
                slideMillis,
                refreshMillis,
                bounded,
                since,
                owner,
                alert,
                Optional.empty(),
                QueryOptions.NONE);
    }

    /** The request that asks for that definition again. */
    public static QueryRequest repeating(String name, QueryDefinition query) {
        return new QueryRequest(
                name,
                query.sql(),
                query.windows().length(),
                query.windows().slide(),
                query.refreshMillis(),
                query.bounded(),
                OptionalLong.empty(),
                query.owner(),
                query.alert(),
                query.cut(),
                query.options());
    }

    /** Whether that definition has its text and settings. */
    public boolean repeats(QueryDefinition held) {
        return held.sql().equals(sql)
                && held.windows().length() == windowMillis
                && held.windows().slide() == slideMillis
                && held.refreshMillis() == refreshMillis
                && held.bounded() == bounded
                && held.options().equals(options)
                && held.alert().equals(alert);
    }

    public QueryRequest withCut(Optional<StoredQueryDecomposition> stored) {
        return new QueryRequest(
                name, sql, windowMillis, slideMillis, refreshMillis, bounded, since, owner, alert, stored, options);
    }

    public QueryRequest withOptions(QueryOptions chosen) {
        return new QueryRequest(
                name, sql, windowMillis, slideMillis, refreshMillis, bounded, since, owner, alert, cut, chosen);
    }

    /** The texts in the sites' dialect that it consists of. */
    public List<String> parts() {
        return cut.map(StoredQueryDecomposition::parts).orElse(List.of(sql));
    }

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
