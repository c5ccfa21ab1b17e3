package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;
import skycube.cube.Span;

@Command(
        name = "export",
        description =
                "Print a query's final answers, or a site's saved records, as CSV or NDJSON, or write them as Parquet.")
public final class ExportCommand implements Subcommand, Callable<Integer> {
    private static final long RECORDS_FILE_MILLIS = 60_000;
    private static final int WINDOWS_PER_FILE = 60;

    enum Format {
        CSV,
        NDJSON,
        PARQUET
    }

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
            converter = TimeArgument.class,
            description = TimeArgument.FORMS + ".")
    private long from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = TimeArgument.class,
            defaultValue = "now",
            description = "Likewise (default: now).")
    private long to;

    @Option(names = "--format", paramLabel = "FORMAT", description = "csv, ndjson or parquet (default: ndjson).")
    private Format format = Format.NDJSON;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "The folder for Parquet files. What it has already is not exported again.")
    private @Nullable Path out;

    private final AtomicLong rowCount = new AtomicLong();
    private boolean isAllSealed = true;
    private boolean hasLeftOutUnsettledTime;

    @Override
    public Integer call() {
        if ((format == Format.PARQUET) != (out != null)) {
            throw new CommandFailure("--format parquet and --out go together; the other formats are printed");
        }
        if (from > to) {
            throw new CommandFailure(CommandFailure.REFUSED, "from must not be after to");
        }
        try (var _ = new ProgressTicker(terminal, () -> "Exported " + rowCount + " rows")) {
            return (out == null ? print() : writeParquet(out)) ? 0 : CommandFailure.NOT_FINAL;
        } catch (IOException | UncheckedIOException e) {
            throw new CommandFailure("cannot write to " + out + ": " + e);
        }
    }

    private boolean print() {
        var printer = new RowPrinter(RowPrinter.Format.valueOf(format.name()), terminal);
        try {
            if (source.query == null) {
                FailoverClient.Reply reply = askForRecords(cluster.site(requireNonNull(source.site)), from, to);
                readRecords(reply, counted(printer::print));
                return true;
            }
            var finals = new FinalsExport(cluster.hubs(), source.query, terminal);
            for (QueryPeriod period : finals.periodsFrom(from)) {
                Span starts = FinalsExport.startsBetween(period, from, to);
                for (long next = starts.start(); next < starts.end(); ) {
                    next = finals.export(new Span(next, starts.end()), counted(printer::print)) + period.slideMillis();
                }
            }
            return finals.finish();
        } finally {
            printer.flush();
        }
    }

    private boolean writeParquet(Path folder) throws IOException {
        if (source.query == null) {
            FailoverClient site = cluster.site(requireNonNull(source.site));
            try (var files = new ParquetFolder(folder, source.site, "")) {
                archiveRecords(site, files);
            }
            return isAllSealed && !hasLeftOutUnsettledTime;
        }
        var finals = new FinalsExport(cluster.hubs(), source.query, terminal);
        try (var files = new ParquetFolder(folder, finals.name(), finals.id())) {
            if (files.hasFilesOfOtherId()) {
                terminal.remark(
                        "The folder has files of an earlier query of that name. No window that begins in their time is exported.");
            }
            for (QueryPeriod period : finals.periodsFrom(from)) {
                files.fill(
                        FinalsExport.startsBetween(period, from, to),
                        WINDOWS_PER_FILE * period.slideMillis(),
                        period.slideMillis(),
                        (span, sink) -> finals.export(span, counted(sink)));
            }
        }
        return finals.finish();
    }

    /** Time that has expired is named at the end, so that it does not keep the later records out of the archive. */
    private void archiveRecords(FailoverClient site, ParquetFolder files) throws IOException {
        long start = from;
        while (start < to) {
            try {
                files.fill(
                        new Span(start, to),
                        RECORDS_FILE_MILLIS,
                        RECORDS_FILE_MILLIS,
                        (span, sink) -> sealedRecords(site, span, counted(sink)));
                break;
            } catch (FailoverClient.Refusal refusal) {
                long keptFrom = refusal.problem.path("kept_from").asLong();
                if (refusal.status != 410 || keptFrom <= start) {
                    throw refusal;
                }
                start = keptFrom;
            }
        }
        if (start > from) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    "left out the time before %s that the folder lacks, since its records have expired"
                            .formatted(Instant.ofEpochMilli(start)));
        }
    }

    /**
     * A file must never lack a record that the site books later, so it ends where the site has sealed. Nor is one written while other
     * folders may yet bring records of its time back. Later files do not wait for that.
     */
    private long sealedRecords(FailoverClient site, Span span, Consumer<JsonNode> sink) {
        if (!isAllSealed) {
            return span.start();
        }
        FailoverClient.Reply reply = askForRecords(site, span.start(), span.end());
        boolean mayGetRecordsBack = dataLoss(reply) instanceof String loss && !loss.equals("known");
        hasLeftOutUnsettledTime |= mayGetRecordsBack;
        long end = mayGetRecordsBack ? span.start() : Math.clamp(sealedBefore(reply), span.start(), span.end());
        readRecords(reply, record -> {
            if (record.get("booked").asLong() < end) {
                sink.accept(record);
            }
        });
        return end;
    }

    private FailoverClient.Reply askForRecords(FailoverClient site, long start, long end) {
        FailoverClient.Reply reply = site.send("GET", "/v1/records?from=" + start + "&to=" + end, null);
        if (sealedBefore(reply) < end) {
            isAllSealed = false;
            terminal.remark("The site has sealed only up to %s, so it may yet book more records in the span."
                    .formatted(Instant.ofEpochMilli(sealedBefore(reply))));
        }
        if (dataLoss(reply) instanceof String loss) {
            terminal.remark(
                    switch (loss) {
                        case "refused" ->
                            "The hubs refuse the site, since it lacks saved records. The span may lack some.";
                        case "possible" ->
                            "The hubs have yet to check the site's disks, so the span may lack saved records.";
                        default -> "The site has lost saved records, and the span may lack some.";
                    });
        }
        return reply;
    }

    private static @Nullable String dataLoss(FailoverClient.Reply reply) {
        return reply.headers().apply("Skycube-Data-Loss");
    }

    private static long sealedBefore(FailoverClient.Reply reply) {
        return reply.headers().apply("Skycube-Sealed-Before") instanceof String time
                ? Long.parseLong(time)
                : Long.MAX_VALUE;
    }

    private static void readRecords(FailoverClient.Reply reply, Consumer<JsonNode> sink) {
        try (var lines = new BufferedReader(new InputStreamReader(reply.body(), UTF_8))) {
            for (String line; (line = lines.readLine()) != null; ) {
                sink.accept(Json.MAPPER.readTree(line));
            }
        } catch (IOException e) {
            throw new CommandFailure(
                    CommandFailure.UNAVAILABLE,
                    "the export from " + reply.node() + " broke off, and is incomplete: " + e.getMessage());
        }
    }

    private Consumer<JsonNode> counted(Consumer<JsonNode> sink) {
        return sink.andThen(_ -> rowCount.incrementAndGet());
    }
}
