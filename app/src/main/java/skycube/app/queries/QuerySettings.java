package skycube.app.queries;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.app.alerts.AlertRuleJson;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Times;
import skycube.cube.Span;
import skycube.hub.model.QueryRequest;
import skycube.wire.AlertRule;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryOptions;

/** A standing query's definition, from a request's body, a file or a hub's list. Two that mean the same are equal. */
public record QuerySettings(
        String sql,
        long windowMillis,
        long slideMillis,
        long refreshMillis,
        boolean bounded,
        OptionalLong since,
        Optional<AlertRule> alert,
        QueryOptions options) {
    /** A final must outlast the longest window, and the time that a hub may take to copy it. */
    private static final long MIN_KEEP_MILLIS = Times.duration("1d");

    private static final long MAX_KEEP_MILLIS = Times.duration("36500d");

    public static final String[] KEYS = {
        "sql", "window", "slide", "refresh", "live", "since", "keep", "lookups", "shared", "alert"
    };

    public static final String NO_EARLIER_WINDOWS =
            "since: a replacement adds no windows before the query's first; put it under another name for those";

    public QueryRequest asRequest(String name, String owner) {
        return new QueryRequest(name, sql, windowMillis, slideMillis, refreshMillis, bounded, since, owner, alert)
                .withOptions(options);
    }

    /** @throws IllegalArgumentException with the key that is wrong */
    public static QuerySettings read(ConfigValueReader body) {
        long window = body.get("window").as(Times::duration, Times.duration("1m"));
        body.get("window")
                .require(
                        isSlices(window) && window <= QueryDefinition.MAX_WINDOW_MILLIS,
                        "expected a multiple of 5s, up to 24h");
        long slide = body.get("slide").as(Times::duration, window);
        body.get("slide")
                .require(
                        isSlices(slide) && window % slide == 0 && window / slide <= QueryDefinition.MAX_SLIDES,
                        "expected a multiple of 5s that divides the window at most 60 times");
        long refresh = body.get("refresh").as(Times::duration, 5_000L);
        body.get("refresh").require(refresh >= 1_000 && refresh <= 10_000, "expected 1s to 10s");
        String live = body.get("live").as(text -> text, "exact");
        // With "bounded", three queries took 131 kB of a site's link a minute instead of 300
        // (journal/decisions/scaling.md). It
        // is off by default because small groups then have only bounds until the window ends. Turn it on for a large
        // listing whose small groups nobody reads live.
        body.get("live")
                .require(
                        List.of("exact", "bounded", "on_demand").contains(live),
                        "expected \"exact\", \"bounded\" or \"on_demand\"");
        body.get("live")
                .require(
                        !live.equals("on_demand") || !body.get("alert").isPresent(),
                        "a rule is always watched, so it cannot be on demand");
        var keep = body.get("keep").as(text -> OptionalLong.of(Times.duration(text)), OptionalLong.empty());
        body.get("keep")
                .require(
                        keep.stream().allMatch(millis -> millis >= MIN_KEEP_MILLIS && millis <= MAX_KEEP_MILLIS),
                        "expected 1d to 36500d");
        var since = body.get("since").as(text -> OptionalLong.of(Times.instant(text)), OptionalLong.empty());
        body.get("since").require(since.orElse(0) >= 0, "must not be before 1970");
        String lookups = body.get("lookups").as(text -> text, "pinned");
        body.get("lookups").require(List.of("pinned", "latest").contains(lookups), "expected \"pinned\" or \"latest\"");
        return new QuerySettings(
                body.get("sql").text(),
                window,
                slide,
                refresh,
                live.equals("bounded"),
                since,
                AlertRuleJson.read(body.get("alert")),
                new QueryOptions(
                        live.equals("on_demand"),
                        keep,
                        lookups.equals("latest"),
                        body.get("shared").flag(false)));
    }

    private static boolean isSlices(long millis) {
        return millis > 0 && millis % Span.SLICE_MILLIS == 0;
    }
}
