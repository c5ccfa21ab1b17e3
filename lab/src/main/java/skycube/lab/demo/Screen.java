package skycube.lab.demo;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;
import skycube.app.CommandFailure;
import skycube.lab.client.Fault;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.FaultTarget;
import skycube.lab.load.SiteLoadGenerator;

/** The demo's view in the terminal: redrawn every second or, where the output is not a terminal, printed every five. */
final class Screen {
    private static final int ROWS = 4;
    private static final int ALL_ROWS = 20_000;
    private static final String CLEAR = "\033[H\033[J";

    /** Until a window is this old, the one before it says more. */
    private static final long YOUNG_MILLIS = 8_000;

    /** Rates over fewer requests are mostly chance. */
    private static final int BUSY_REQUESTS = 100;

    private final Cluster cluster;
    private final SortedMap<String, SiteLoadGenerator> loads;
    private final Map<String, FaultTarget> sites;
    private final List<RegisteredQuery> queries;
    private final String consoleLink;
    private final List<NodeHttpClient> hubs;

    Screen(
            Cluster cluster,
            SortedMap<String, SiteLoadGenerator> loads,
            Map<String, FaultTarget> sites,
            List<RegisteredQuery> queries,
            String consoleLink) {
        this.cluster = cluster;
        this.loads = loads;
        this.sites = sites;
        this.queries = queries;
        this.consoleLink = consoleLink;
        hubs = cluster.clients().hubs();
    }

    void showUntil(long endMillis) throws IOException, InterruptedException {
        boolean isTerminal = System.console() != null && System.console().isTerminal();
        long stepMillis = isTerminal ? 1_000 : 5_000;
        while (true) {
            System.out.print((isTerminal ? CLEAR : "\n") + draw());
            if (!cluster.crashes().isEmpty()) {
                throw new CommandFailure(
                        CommandFailure.BROKEN, cluster.crashes().getFirst());
            }
            if (System.currentTimeMillis() >= endMillis) {
                return;
            }
            Wait.until(Math.min(endMillis, System.currentTimeMillis() + stepMillis));
        }
    }

    private String draw() throws InterruptedException {
        var text =
                new StringBuilder("Console, with buttons to squeeze, flood and cut a site:\n  " + consoleLink + "\n\n");
        loads.forEach((site, load) -> text.append("%s  %,11d records  %,9d kB of logs  %,7d kB on its link  %s%n"
                .formatted(
                        site,
                        load.savedRecords(),
                        load.savedBytes() / 1000,
                        (cluster.link(site).bytesUp() + cluster.link(site).bytesDown()) / 1000,
                        requireNonNull(sites.get(site)).inForce().stream()
                                .map(Fault.Kind::word)
                                .collect(Collectors.joining(" ")))));
        for (int index = 0; index < queries.size(); index++) {
            NodeHttpClient hub = hubs.get(index % hubs.size());
            text.append("\n%s at hub %s, %s"
                    .formatted(queries.get(index).name(), hub.name(), answer(hub, queries.get(index))));
        }
        return text.toString();
    }

    private static String answer(NodeHttpClient hub, RegisteredQuery query) throws InterruptedException {
        long millis = System.currentTimeMillis() - YOUNG_MILLIS;
        long start = Math.max(query.fromMillis(), millis - millis % query.slideMillis());
        try {
            JsonNode answer = hub.read(query.path(start, ALL_ROWS));
            boolean hasEarlier = start > query.fromMillis();
            String earlier = hasEarlier
                    ? "; the one before: " + state(hub.read(query.path(start - query.slideMillis(), 0)))
                    : "";
            return "window of %tT: %s%s%n%s".formatted(start, state(answer), earlier, table(answer));
        } catch (IOException notYet) {
            return "waiting for the window of %tT%n".formatted(start);
        }
    }

    private static String state(JsonNode answer) {
        String precision = answer.path("final").asBoolean()
                ? "final"
                : answer.path("exact").asBoolean() ? "exact so far" : "within bounds";
        return answer.path("missing").isEmpty() ? precision : precision + ", missing " + answer.path("missing");
    }

    private static String table(JsonNode answer) {
        return answer.path("rows")
                .valueStream()
                .filter(row -> row.path("requests").asLong(BUSY_REQUESTS) >= BUSY_REQUESTS)
                .sorted(Comparator.comparingDouble(
                        row -> -row.path("error_rate").asDouble()))
                .limit(ROWS)
                .map(row -> row.propertyStream()
                        .filter(cell -> !cell.getKey().startsWith("_"))
                        .map(cell -> cell(
                                cell.getKey(),
                                cell.getValue(),
                                row.path("_bounds").path(cell.getKey())))
                        .collect(Collectors.joining("  ", "  ", "\n")))
                .collect(Collectors.joining());
    }

    private static String cell(String name, JsonNode value, JsonNode bounds) {
        return value.isTextual()
                ? "%-26s".formatted(value.asText())
                : "%s %-16s"
                        .formatted(
                                name,
                                bounds.isArray()
                                        ? number(bounds.path(0)) + ".." + number(bounds.path(1))
                                        : number(value));
    }

    private static String number(JsonNode value) {
        return value.isIntegralNumber()
                ? "%,d".formatted(value.asLong())
                : value.isNumber() ? "%.4f".formatted(value.asDouble()) : "?";
    }
}
