package skycube.app.hub;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.hub.model.StandingQuery;

/** Which queries a request for their list asks for. All of 10,000 have megabytes, which a screen cannot wait for. */
record QueryListing(String search, boolean onlySuspended, boolean isByCost, long limit) {
    static QueryListing of(HttpCall call) {
        String state = call.parameter("state");
        String sort = Objects.requireNonNullElse(call.parameter("sort"), "name");
        if (state != null && !state.equals("suspended")) {
            throw new Problem(400, "state: expected \"suspended\"");
        }
        if (!sort.equals("name") && !sort.equals("cost")) {
            throw new Problem(400, "sort: expected \"name\" or \"cost\"");
        }
        return new QueryListing(
                Objects.requireNonNullElse(call.parameter("search"), "").toLowerCase(Locale.ROOT),
                state != null,
                sort.equals("cost"),
                call.number("limit").orElse(Long.MAX_VALUE));
    }

    /** All that match, whatever the limit. Those that cost the same stay in the order in which they came. */
    List<StandingQuery> among(Stream<StandingQuery> queries, Predicate<StandingQuery> isSuspended) {
        record Priced(StandingQuery query, long bytes) {}
        return queries.filter(query -> query.name().toLowerCase(Locale.ROOT).contains(search))
                .filter(query -> !onlySuspended || isSuspended.test(query))
                .map(query -> new Priced(query, isByCost ? bytesOf(query) : 0))
                .sorted(Comparator.comparingLong(Priced::bytes).reversed())
                .map(Priced::query)
                .toList();
    }

    private static long bytesOf(StandingQuery query) {
        return query.bytesPerMinute().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
