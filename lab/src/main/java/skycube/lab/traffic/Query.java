package skycube.lab.traffic;

import java.util.Map;
import java.util.TreeMap;

/** A standing query as an operator registers it. Durations are in whole seconds. */
public record Query(String name, String sql, int windowSeconds, int slideSeconds, int refreshSeconds, String live) {
    /** Tumbling, exact while live, and revised every 5 s. */
    public Query(String name, String sql, int windowSeconds) {
        this(name, sql, windowSeconds, windowSeconds, 5, "exact");
    }

    public Query withWindow(int window, int slide) {
        return new Query(name, sql, window, slide, refreshSeconds, live);
    }

    public Query withRefresh(int seconds) {
        return new Query(name, sql, windowSeconds, slideSeconds, seconds, live);
    }

    public Query bounded() {
        return new Query(name, sql, windowSeconds, slideSeconds, refreshSeconds, "bounded");
    }

    public Query onDemand() {
        return new Query(name, sql, windowSeconds, slideSeconds, refreshSeconds, "on_demand");
    }

    public boolean isBounded() {
        return live.equals("bounded");
    }

    public boolean isOnDemand() {
        return live.equals("on_demand");
    }

    /** The members of the body of {@code PUT /v1/queries/NAME}. */
    public Map<String, String> definition() {
        return new TreeMap<>(Map.of(
                "sql", sql,
                "window", windowSeconds + "s",
                "slide", slideSeconds + "s",
                "refresh", refreshSeconds + "s",
                "live", live));
    }
}
