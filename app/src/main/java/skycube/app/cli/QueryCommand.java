package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;

@Command(
        name = "query",
        description = "Add, list, follow and remove standing queries.",
        synopsisSubcommandLabel = "COMMAND")
public final class QueryCommand implements Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    static final class Timing {
        @Option(names = "--window", paramLabel = "DURATION", description = "A multiple of 5s, up to 24h (default: 1m).")
        @Nullable
        String window;

        @Option(
                names = "--slide",
                paramLabel = "DURATION",
                description = "How often a window begins (default: the window).")
        @Nullable
        String slide;

        @Option(
                names = "--refresh",
                paramLabel = "DURATION",
                description = "How often an open window is revised (default: 5s).")
        @Nullable
        String refresh;

        // With it, three queries took 131 kB of a site's link a minute instead of 300 (journal/decisions/scaling.md).
        // It is off
        // because small groups then have only bounds until the window ends. Turn it on for a large listing whose small
        // groups nobody reads live.
        @Option(names = "--bounded", description = "Let small groups wait for the window's end, to spare the links.")
        boolean bounded;

        @Option(
                names = "--on-demand",
                description = "While nobody reads it, let sites report it only at its windows' ends.")
        boolean onDemand;

        @Option(names = "--keep", paramLabel = "DURATION", description = "Keep its finals this long, such as 400d.")
        @Nullable
        String keep;

        @Option(names = "--shared", description = "Let each token with a condition read its own rows of it.")
        boolean shared;

        @Option(
                names = "--since",
                paramLabel = "TIME",
                converter = TimeArgument.class,
                description = "Answer earlier windows too: " + TimeArgument.FORMS + ".")
        @Nullable
        Long since;

        ObjectNode definitionOf(String sql) {
            if (bounded && onDemand) {
                throw new CommandFailure("choose one of --bounded and --on-demand");
            }
            ObjectNode definition = Json.object()
                    .put("sql", sql)
                    .put("window", window)
                    .put("slide", slide)
                    .put("refresh", refresh)
                    .put("live", onDemand ? "on_demand" : bounded ? "bounded" : "exact")
                    .put("since", since);
            if (keep != null) {
                definition.put("keep", keep);
            }
            if (shared) {
                definition.put("shared", true);
            }
            return definition;
        }
    }

    @Command(description = "Add a standing query. Adding the same one again changes nothing.")
    void add(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "SQL") String sql,
            @Mixin Timing timing,
            @Mixin AlertOptions alert) {
        ObjectNode definition = timing.definitionOf(sql);
        alert.addTo(definition);
        var reply = SqlErrorFormatter.pointingInto(
                sql, () -> cluster.hubs().send("PUT", FailoverClient.queryPath(name), definition));
        terminal.print(
                reply.json(),
                query -> "%s %s. Its first window begins at %s."
                        .formatted(
                                query.get("name").asText(),
                                reply.status() == 201 ? "is added" : "was there already",
                                Terminal.time(query.get("from"))));
    }

    @Command(description = "List the standing queries, with what their views cost on the links.")
    void list() {
        terminal.print(cluster.hubs().get("/v1/queries"), reply -> {
            var rows = new ArrayList<>(
                    List.of(List.of("name", "window", "slide", "live", "owner", "per minute", "shared with")));
            reply.get("queries")
                    .forEach(query -> rows.add(List.of(
                            query.get("name").asText(),
                            query.get("window").asText(),
                            query.get("slide").asText(),
                            query.get("live").asText(),
                            query.get("owner").asText(),
                            cost(query),
                            query.get("shared_with").asText())));
            return Terminal.table(rows);
        });
    }

    @Command(description = "Show a query's definition or, with --at, its answer for one window.")
    void show(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--at",
                            paramLabel = "TIME",
                            converter = TimeArgument.class,
                            description = "The window that began last by then: " + TimeArgument.FORMS + ".")
                    @Nullable
                    Long at,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "20",
                            description = "Rows to show (default: 20).")
                    int limit,
            @Mixin RowOptions rows) {
        FailoverClient hubs = cluster.hubs();
        JsonNode query = hubs.get(FailoverClient.queryPath(name));
        if (at == null) {
            terminal.print(query, QueryCommand::describe);
        } else {
            long start = at - at % QueryPeriod.at(query, at).slideMillis();
            terminal.printAnswer(hubs.get(
                    FailoverClient.pathIn(query, "/windows/" + start) + "&limit=" + limit + rows.parameters()));
        }
    }

    @Command(description = "Remove standing queries, and their answers.")
    void rm(@Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) {
        FailoverClient hubs = cluster.hubs();
        for (String name : names) {
            hubs.deleteQuery(hubs.get(FailoverClient.queryPath(name)));
            terminal.print(Json.object().put("removed", name), _ -> name + " is removed.");
        }
    }

    @Command(
            description = "Say what a query would ask of the sites, and about what that would cost, without adding it.")
    void explain(@Parameters(paramLabel = "SQL") String sql, @Mixin Timing timing) {
        var reply = SqlErrorFormatter.pointingInto(
                sql, () -> cluster.hubs().send("POST", "/v1/explain", timing.definitionOf(sql)));
        terminal.print(reply.json(), QueryCommand::describePlan);
    }

    private static String describePlan(JsonNode plan) {
        var lines = new ArrayList<String>();
        lines.add("view: " + Terminal.safe(plan.get("view").asText()));
        lines.add("sites: " + Terminal.joined(plan.get("sites")));
        JsonNode kilobytes = plan.path("link_kb_per_site_minute");
        lines.add(
                kilobytes.isNumber()
                        ? "estimate: %s a minute on each site's link"
                                .formatted(Terminal.bytes(Math.round(1_000 * kilobytes.asDouble())))
                        : "estimate: none at present");
        lines.add(
                plan.get("shared_with").isEmpty()
                        ? "The view is new, so every one of those sites will send more."
                        : "The view costs %s a minute, and already serves %s."
                                .formatted(
                                        Terminal.bytes(plan.get("view_bytes_per_minute")
                                                .asLong()),
                                        Terminal.joined(plan.get("shared_with"))));
        plan.path("warnings").forEach(warning -> lines.add("warning: " + Terminal.safe(warning.asText())));
        return String.join("\n", lines);
    }

    @Command(
            description =
                    "Print the answers of queries as they change. If their hub fails, go on at the other without regressing.")
    void watch(
            @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "20",
                            description = "Rows to show (default: 20).")
                    int limit,
            @Mixin RowOptions rows,
            @Option(names = "--final", description = "Print final answers only.") boolean finalOnly,
            // Cuts a heading over 300 sites to a fifth. It is off because it hides each site's position. Turn it on to
            // follow
            // many queries in a large fleet (journal/decisions/short-heading.md).
            @Option(names = "--short", description = "Print JSON that counts the sites instead of listing them.")
                    boolean isShort,
            @Option(names = "--count", paramLabel = "N", description = "End after this many final answers.") @Nullable
                    Integer count)
            throws InterruptedException {
        var finals = new AtomicInteger();
        String parameters = "&limit=" + limit + rows.parameters() + (isShort ? "&heading=short" : "");
        if (isShort) {
            terminal.useJson();
        }
        new QueryWatch(cluster.hubs(), names, parameters, terminal::remark).run(answer -> {
            boolean isFinal = answer.get("final").asBoolean();
            if (isFinal || !finalOnly) {
                terminal.printAnswer(names.size() > 1 ? answer.get("query").asText() + ", " : "", answer);
            }
            return count == null || finals.addAndGet(isFinal ? 1 : 0) < count;
        });
    }

    @Command(
            description =
                    "Add the queries of a folder, each in a file NAME.yaml with sql, window, slide, refresh, live, keep, lookups, shared and alert.")
    int apply(
            @Parameters(paramLabel = "FOLDER") Path folder,
            @Option(
                            names = "--replace",
                            description =
                                    "Replace a query whose file has changed. Its earlier windows keep their answers.")
                    boolean replace,
            @Option(names = "--prune", description = "Remove this token's queries that have no file.") boolean prune,
            @Option(names = "--dry-run", description = "Print what would change, and change nothing.")
                    boolean isDryRun) {
        return new QueryFolderSync(cluster.hubs(), terminal, isDryRun).apply(folder, replace, prune);
    }

    private static String cost(JsonNode query) {
        return Terminal.bytes(query.get("bytes_per_minute")
                .valueStream()
                .mapToLong(JsonNode::asLong)
                .sum());
    }

    private static String describe(JsonNode query) {
        return Stream.of(
                                "name", "id", "owner", "window", "slide", "refresh", "live", "keep", "lookups",
                                "shared", "view")
                        .filter(query::has)
                        .map(key -> "%-8s %s\n"
                                .formatted(key, Terminal.safe(query.get(key).asText())))
                        .collect(Collectors.joining())
                + (query.has("alert")
                        ? "alert    " + Terminal.safe(query.get("alert").toString()) + "\n"
                        : "")
                + "from     %s\ncost     %s a minute\n\n".formatted(Terminal.time(query.get("from")), cost(query))
                + query.get("sql").asText().lines().map(Terminal::safe).collect(Collectors.joining("\n"));
    }
}
