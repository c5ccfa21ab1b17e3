package skycube.lab.traffic;

import java.util.Map;
import java.util.TreeMap;

/** A standing query as an operator registers it. Durations are in whole seconds. */
public record Query(
        String name, String sql, int windowSeconds, int slideSeconds, int refreshSeconds, boolean isBounded) {
    /** Tumbling, exact while live, and revised every 5 s. */
    public Query(String name, String sql, int windowSeconds) {
        this(name, sql, windowSeconds, windowSeconds, 5, false);
    }

    public Query withWindow(int window, int slide) {
        return new Query(name, sql, window, slide, refreshSeconds, isBounded);
    }

    public Query withRefresh(int seconds) {
        return new Query(name, sql, windowSeconds, slideSeconds, seconds, isBounded);
    }

    public Query bounded() {
        return new Query(name, sql, windowSeconds, slideSeconds, refreshSeconds, true);
    }

    /** The members of the body of {@code PUT /v1/queries/NAME}. */
    public Map<String, String> definition() {
        return new TreeMap<>(Map.of(
                "sql", sql,
                "window", windowSeconds + "s",
                "slide", slideSeconds + "s",
                "refresh", refreshSeconds + "s",
                "live", isBounded ? "bounded" : "exact"));
    }
}
