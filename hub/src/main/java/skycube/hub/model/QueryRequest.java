package skycube.hub.model;

import java.util.OptionalLong;

/** A query as an operator puts it. The caller has checked its durations. */
public record QueryRequest(
        String name,
        String sql,
        long windowMillis,
        long slideMillis,
        long refreshMillis,
        boolean bounded,
        OptionalLong since,
        String owner) {}
