package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;
import skycube.app.topology.Times;

@Command(
        name = "sql",
        description = "Answer one query over a span of the past. Exits with 4 if the answer is not final.")
public final class SqlCommand implements Subcommand, Callable<Integer> {
    private static final Pattern MAY_SET_BEGINNING = Pattern.compile("(?i)\\b(ts|answers)\\b");

    private static final Pattern READS_ANSWERS = Pattern.compile("(?i)\\banswers\"?\\.");

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Mixin
    private RowOptions rows = new RowOptions();

    @Parameters(paramLabel = "SQL")
    private String sql = "";

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeArgument.class,
            description = TimeArgument.FORMS + " (default: what WHERE says of ts, or else -5m).")
    private @Nullable Long from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = TimeArgument.class,
            description = "Likewise (default: the newest time that the sites have sealed, or -10s for answers).")
    private @Nullable Long to;

    @Option(
            names = "--site",
            paramLabel = "NAME",
            description = "Ask that site alone, which works while it is cut off.")
    private @Nullable String site;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long a hub waits for the sites (default: 10s).")
    private String timeout = "10s";

    @Option(names = "--limit", paramLabel = "N", description = "Rows to show, up to 100,000 (default: 1,000).")
    private int limit = 1_000;

    @Override
    public Integer call() {
        FailoverClient nodes = site == null ? cluster.hubs() : cluster.site(site);

        JsonNode answer;
        try (var _ = new ProgressTicker(terminal, () -> "Waiting for the sites")) {
            answer = SqlErrorFormatter.pointingInto(sql, () -> ask(nodes));
        }
        terminal.printAnswer(site == null && !terminal.printsJson() ? withColumnTypes(answer, nodes) : answer);
        return answer.get("final").asBoolean() ? 0 : CommandFailure.NOT_FINAL;
    }

    /** An answer has its times as numbers, so a table needs the hub's word on which columns those are. */
    private JsonNode withColumnTypes(JsonNode answer, FailoverClient hubs) {
        var question = Json.object().put("sql", sql).put("once", true);
        try {
            return ((ObjectNode) answer)
                    .set(
                            "column_types",
                            hubs.send("POST", "/v1/explain", question).json().get("column_types"));
        } catch (CommandFailure _) {
            return answer; // The rows matter more than how their times look.
        }
    }

    /** A text that names no time cannot set its own beginning, so the node is not asked whether it does. */
    private JsonNode ask(FailoverClient nodes) {
        try {
            if (from != null || MAY_SET_BEGINNING.matcher(sql).find()) {
                return send(nodes, from);
            }
        } catch (FailoverClient.Refusal refusal) {
            if (!String.valueOf(refusal.getMessage()).contains("needs a beginning")) {
                throw refusal;
            }
        }
        return send(nodes, new TimeArgument().convert("-5m"));
    }

    private JsonNode send(FailoverClient nodes, @Nullable Long start) {
        var request = Json.object().put("sql", sql).put("timeout", timeout);
        if (to != null) {
            request.put("to", to);
        } else if (READS_ANSWERS.matcher(sql).find()) {
            // Without an end, that table would have the windows that have only just begun.
            request.put("to", new TimeArgument().convert("-10s"));
        }
        if (start != null) {
            request.put("from", start);
        }
        return nodes.send("POST", "/v1/sql?limit=" + limit + rows.parameters(), request, silenceMillis())
                .json();
    }

    private int silenceMillis() {
        try {
            return Math.clamp(Times.duration(timeout) + FailoverClient.PATIENCE_MILLIS, 0, Integer.MAX_VALUE);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("--timeout: " + e.getMessage());
        }
    }
}
