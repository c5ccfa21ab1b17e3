package skycube.lab.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.LongStream;
import skycube.cube.Span;
import skycube.lab.traffic.Query;

/**
 * A query as a hub knows it.
 *
 * @param fromMillis the start of its first window
 */
public record RegisteredQuery(String name, String sql, long windowMillis, long slideMillis, long fromMillis) {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Registers the queries at alternate hubs, and returns once every hub knows them all. */
    public static List<RegisteredQuery> register(List<NodeHttpClient> hubs, List<Query> queries)
            throws IOException, InterruptedException {
        return register(hubs, queries, Query::definition);
    }

    /** The same, with every window that is open at that time, as a query has that has stood for long. */
    public static List<RegisteredQuery> registerWithOpenWindows(
            List<NodeHttpClient> hubs, List<Query> queries, long millis) throws IOException, InterruptedException {
        return register(hubs, queries, query -> {
            long slideMillis = 1_000L * query.slideSeconds();
            var body = new TreeMap<String, Object>(query.definition());
            body.put("since", millis - millis % slideMillis + slideMillis - 1_000L * query.windowSeconds());
            return body;
        });
    }

    private static List<RegisteredQuery> register(
            List<NodeHttpClient> hubs, List<Query> queries, Function<Query, Object> bodies)
            throws IOException, InterruptedException {
        var registered = new ConcurrentHashMap<String, RegisteredQuery>();
        var slots = new Semaphore(512); // As many as `skycube query apply` has under way.
        try (var tasks = new Tasks()) {
            for (int index = 0; index < queries.size(); index++) {
                Query query = queries.get(index);
                NodeHttpClient hub = hubs.get(index % hubs.size());
                slots.acquire();
                tasks.start(() -> {
                    try {
                        registered.put(query.name(), register(hub, query, bodies.apply(query)));
                    } finally {
                        slots.release();
                    }
                });
            }
            tasks.join();
        }
        for (NodeHttpClient hub : hubs) {
            Wait.until(
                    hub + " to know the queries",
                    PATIENCE,
                    () -> Set.copyOf(list(hub)).containsAll(registered.values()));
        }
        return queries.stream().map(query -> registered.get(query.name())).toList();
    }

    public static List<RegisteredQuery> list(NodeHttpClient hub) throws IOException, InterruptedException {
        JsonNode reply = hub.read("/v1/queries");
        return (reply.isArray() ? reply : reply.required("queries"))
                .valueStream()
                .map(RegisteredQuery::of)
                .toList();
    }

    /** Its windows that lie wholly inside the span. */
    public List<Span> windowsWithin(Span span) {
        long first = Math.max(fromMillis, Math.ceilDiv(span.start(), slideMillis) * slideMillis);
        return LongStream.iterate(first, start -> start + windowMillis <= span.end(), start -> start + slideMillis)
                .mapToObj(this::window)
                .toList();
    }

    /** The same query without the windows that began before the slide of that time. */
    public RegisteredQuery startingAt(long millis) {
        return new RegisteredQuery(
                name,
                sql,
                windowMillis,
                slideMillis,
                Math.max(fromMillis, Math.floorDiv(millis, slideMillis) * slideMillis));
    }

    public Span window(long startMillis) {
        return new Span(startMillis, startMillis + windowMillis);
    }

    public String path(long startMillis, int limit) {
        return "/v1/queries/%s/windows/%d?limit=%d".formatted(name, startMillis, limit);
    }

    private static RegisteredQuery register(NodeHttpClient hub, Query query, Object body)
            throws IOException, InterruptedException {
        var reply = new AtomicReference<NodeHttpClient.Reply>();
        Wait.until(hub + " to take " + query.name(), PATIENCE, () -> {
            reply.set(hub.put("/v1/queries/" + query.name(), body));
            return requireNonNull(reply.get()).status() < 500;
        });
        NodeHttpClient.Reply last = requireNonNull(reply.get());
        if (!last.isOk()) {
            throw new IOException(hub + " refused " + query + ": " + last);
        }
        return of(last.body());
    }

    private static RegisteredQuery of(JsonNode definition) {
        return new RegisteredQuery(
                definition.required("name").asText(),
                definition.required("sql").asText(),
                millis(definition.required("window")),
                millis(definition.required("slide")),
                definition.required("from").asLong());
    }

    private static long millis(JsonNode duration) {
        return Duration.parse("PT" + duration.asText()).toMillis();
    }
}
