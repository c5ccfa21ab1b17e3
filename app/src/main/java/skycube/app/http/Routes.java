package skycube.app.http;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.app.NodeSetup;
import skycube.app.security.AuditLog;
import skycube.duckdb.ChildProcesses;

/** Which handler serves which request, and who may ask. Complete it before the server starts. */
public final class Routes {
    public enum Access {
        PUBLIC,
        INGEST,
        INGEST_OR_OPERATOR,
        /** Any token that reads, unless it has a condition. */
        OPERATOR,
        /** Any token that reads. The handler must keep to the {@link HttpCall#scope}. */
        SCOPED,
        /** Likewise, for a POST that changes nothing. */
        SCOPED_QUESTION,
        ADMIN
    }

    public interface Handler {
        /**
         * Replies, or throws a {@link Problem} or an {@link SqlException}. An IOException means that the client is
         * gone.
         */
        void handle(HttpCall call) throws IOException, InterruptedException;
    }

    /**
     * @param template a path in which {@code {name}} stands for any one segment
     * @param parameters the names of the URL parameters that the handler obeys; a request with another is refused
     */
    public record Route(String method, String template, Access access, Handler handler, List<String> parameters) {
        boolean changesSomething() {
            return !method.equals("GET") && access != Access.SCOPED_QUESTION;
        }
    }

    record Match(Route route, Map<String, String> segments) {}

    /** However many ask, a node collects its metrics at most ten times a second. */
    private static final Duration SCRAPE_PAUSE = Duration.ofMillis(100);

    private static final Duration DISK_PATIENCE = Duration.ofSeconds(2);

    private final List<Route> routes = new ArrayList<>();
    private final List<String[]> templateSegments = new ArrayList<>();
    private final Map<String, ErrorForm> errorForms = new HashMap<>();
    private Consumer<AuditLog.Entry> audit = _ -> {};

    public Routes add(String method, String template, Access access, Handler handler, String... parameters) {
        routes.add(new Route(method, template, access, handler, List.of(parameters)));
        templateSegments.add(template.split("/", -1));
        return this;
    }

    /** Every refusal of a request for that path gets this form, whatever its method and its cause. */
    public Routes withErrorForm(String path, ErrorForm form) {
        errorForms.put(path, form);
        return this;
    }

    ErrorForm errorFormOf(@Nullable String path) {
        return errorForms.getOrDefault(path, ErrorForm.RFC_9457);
    }

    /** @param role gives {@code leader}, {@code follower} or {@code hub}, or throws a 503 that says why not */
    public Routes health(Supplier<String> role) {
        var shared = new RequestCoalescer<>(role, Duration.ZERO);
        return add("GET", "/health", Access.PUBLIC, call -> {
            String served = shared.await(call);
            ChildProcesses.whyNoneStarts().ifPresent(reason -> {
                throw new Problem(503, reason);
            });
            call.reply(200, Json.object().put("role", served));
        });
    }

    /** @param source adds the role's metrics to those of every process */
    public Routes metrics(NodeSetup node, Consumer<Metrics> source) {
        var disk = new DiskMetrics(node.data().path().toFile(), DISK_PATIENCE);
        Consumer<Metrics> all = source.andThen(disk::report);
        var forOperators = new RequestCoalescer<>(() -> scrape(node, all, new Metrics(true)), SCRAPE_PAUSE);
        var forOthers = new RequestCoalescer<>(() -> scrape(node, all, new Metrics(false)), SCRAPE_PAUSE);
        Access access = node.topology().privateMetrics() ? Access.OPERATOR : Access.PUBLIC;
        return add(
                "GET",
                "/metrics",
                access,
                call -> call.reply(
                        200, Metrics.CONTENT_TYPE, (call.isFromOperator() ? forOperators : forOthers).await(call)));
    }

    private static byte[] scrape(NodeSetup node, Consumer<Metrics> source, Metrics metrics) {
        ProcessMetrics.report(node, metrics);
        source.accept(metrics);
        return metrics.toBytes();
    }

    /** Call it before the server starts. */
    public Routes auditedBy(Consumer<AuditLog.Entry> log) {
        audit = log;
        return this;
    }

    Consumer<AuditLog.Entry> audit() {
        return audit;
    }

    public List<Route> all() {
        return List.copyOf(routes);
    }

    /** The routes for a path, of any method. */
    List<Match> matching(String path) {
        String[] segments = path.split("/", -1);
        var matches = new ArrayList<Match>();
        for (int route = 0; route < routes.size(); route++) {
            match(routes.get(route), templateSegments.get(route), segments).ifPresent(matches::add);
        }
        return matches;
    }

    private static Optional<Match> match(Route route, String[] wanted, String[] segments) {
        if (wanted.length != segments.length) {
            return Optional.empty();
        }
        var named = new HashMap<String, String>();
        for (int i = 0; i < wanted.length; i++) {
            if (wanted[i].startsWith("{") && !segments[i].isEmpty()) {
                named.put(wanted[i].substring(1, wanted[i].length() - 1), segments[i]);
            } else if (!wanted[i].equals(segments[i])) {
                return Optional.empty();
            }
        }
        return Optional.of(new Match(route, named));
    }
}
