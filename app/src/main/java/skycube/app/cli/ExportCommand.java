package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.Failure;
import skycube.app.Subcommand;
import skycube.app.http.Json;
import skycube.app.topology.Times;

@Command(name = "export", description = "Print a query's final answers, or a site's saved records, as CSV or NDJSON.")
public final class ExportCommand implements Subcommand, Callable<Integer> {
    private static final int PAGE_ROWS = 50_000;

    static final class Source {
        @Option(
                names = "--query",
                paramLabel = "NAME",
                required = true,
                description =
                        "The rows of its windows that lie in the span. Those not final are left out, and it exits with 4.")
        @Nullable
        String query;

        @Option(
                names = "--site",
                paramLabel = "NAME",
                required = true,
                description = "The records that it booked in the span.")
        @Nullable
        String site;
    }

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @CommandLine.ArgGroup(multiplicity = "1")
    private Source source = new Source();

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            converter = Moment.class,
            description = Moment.FORMS + ".")
    private long from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = Moment.class,
            defaultValue = "now",
            description = "Likewise (default: now).")
    private long to;

    @Option(names = "--format", paramLabel = "FORMAT", description = "csv or ndjson (default: ndjson).")
    private RowPrinter.Format format = RowPrinter.Format.NDJSON;

    @Override
    public Integer call() {
        var printer = new RowPrinter(format, terminal);
        try (var _ = new ProgressTicker(terminal, () -> "Exported " + printer.count() + " rows")) {
            boolean whole = source.query != null
                    ? answers(source.query, printer)
                    : records(requireNonNull(source.site), printer);
            return whole ? 0 : Failure.NOT_FINAL;
        } finally {
            printer.flush();
        }
    }

    private boolean records(String site, RowPrinter printer) {
        Client.Reply reply = cluster.site(site).send("GET", "/v1/records?from=" + from + "&to=" + to, null);
        String sealedBefore = reply.headers().apply("Skycube-Sealed-Before");
        if (sealedBefore != null && Long.parseLong(sealedBefore) < to) {
            terminal.remark("The site has sealed only up to %s, so it may yet book more records in the span."
                    .formatted(Instant.ofEpochMilli(Long.parseLong(sealedBefore))));
        }
        try (var lines = new BufferedReader(new InputStreamReader(reply.body(), UTF_8))) {
            for (String line; (line = lines.readLine()) != null; ) {
                printer.print(Json.MAPPER.readTree(line));
            }
            return true;
        } catch (IOException e) {
            throw new Failure(
                    Failure.UNAVAILABLE,
                    "the export from " + reply.node() + " broke off, and is incomplete: " + e.getMessage());
        }
    }

    private boolean answers(String name, RowPrinter printer) {
        Client hubs = cluster.hubs();
        JsonNode query = hubs.get(Client.queryPath(name));
        long length = Times.duration(query.get("window").asText());
        long slide = Times.duration(query.get("slide").asText());
        if (Math.ceilDiv(from, slide) * slide < query.get("from").asLong()) {
            terminal.remark("The query has no windows before " + Terminal.time(query.get("from")) + ".");
        }
        boolean whole = true;
        var gone = new LongSummaryStatistics();
        for (long start = Math.max(query.get("from").asLong(), Math.ceilDiv(from, slide) * slide);
                start + length <= to;
                start += slide) {
            String path = Client.pathIn(query, "/windows/" + start) + "&limit=" + PAGE_ROWS;
            if (firstPage(hubs, path).orElse(null) instanceof Client.Reply reply) {
                whole &= window(hubs, path, reply, printer);
            } else {
                gone.accept(start);
            }
        }
        if (gone.getCount() > 0) {
            throw new Failure(
                    Failure.REFUSED,
                    "left out %d windows that have expired or are lost. The first starts at %s, and the last at %s"
                            .formatted(
                                    gone.getCount(),
                                    Instant.ofEpochMilli(gone.getMin()),
                                    Instant.ofEpochMilli(gone.getMax())));
        }
        return whole;
    }

    /** Empty if the window is gone. */
    private static Optional<Client.Reply> firstPage(Client hubs, String path) {
        try {
            return Optional.of(hubs.send("GET", path, null));
        } catch (Client.Refusal refusal) {
            if (refusal.status != 410) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    private boolean window(Client hubs, String path, Client.Reply reply, RowPrinter printer) {
        JsonNode page = reply.json();
        if (!page.get("final").asBoolean()) {
            terminal.remark("Left out " + AnswerText.headline(page));
            return false;
        }
        if (AnswerText.mayLackRecords(page)) {
            terminal.remark("Records may be lacking from " + AnswerText.headline(page));
        }
        var window = Json.object()
                .put("window_start", page.at("/window/start").asLong())
                .put("window_end", page.at("/window/end").asLong());
        while (true) {
            page.get("rows").forEach(row -> printer.print(joined(window, row)));
            if (!page.hasNonNull("cursor")) {
                return true;
            }
            page = hubs.only(reply.node())
                    .get(path + "&cursor=" + Client.encode(page.get("cursor").asText()));
        }
    }

    private static ObjectNode joined(ObjectNode window, JsonNode row) {
        ObjectNode joined = window.deepCopy().setAll((ObjectNode) row);
        if (joined.size() < window.size() + row.size()) {
            throw new Failure(
                    Failure.REFUSED,
                    "the export adds the columns window_start and window_end, and the query has one of that"
                            + " name. Add the query again with another alias and a `since`, or read it with `query show --json`");
        }
        return joined;
    }
}
