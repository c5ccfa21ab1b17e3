package skycube.lab.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.topology.Topology;
import skycube.cube.Span;
import skycube.lab.client.Clients;
import skycube.lab.client.Folders;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.RunScheduleOptions;

@Command(
        name = "audit",
        description = {
            "Lab: recompute final answers from the raw records with DuckDB. Exits with 1 if any promise was broken.",
            "On one machine use `all`. Across machines use `reduce` at each site and `claims` once, bring their folders"
                    + " together, and `merge`. `timing` reads a recording and the receipts."
        })
public final class AuditCommand implements Subcommand, Callable<Integer> {
    private enum Step {
        ALL,
        REDUCE,
        CLAIMS,
        MERGE,
        TIMING
    }

    @Parameters(arity = "0..1", paramLabel = "all|reduce|claims|merge|timing")
    private Step step = Step.ALL;

    @Option(names = "--topology", required = true, paramLabel = "FILE")
    private Path topology = Path.of("");

    @Option(names = "--out", paramLabel = "DIR", description = "The run's files (default: here).")
    private Path out = Path.of(".");

    @Option(names = "--from", paramLabel = "MILLIS", description = "Audit the windows from this time ...")
    private long fromMillis;

    @Option(names = "--to", paramLabel = "MILLIS", description = "... to this. Both are multiples of 5 s.")
    private long toMillis;

    @Option(names = "--only", paramLabel = "REGEX", description = "Audit the queries whose names match.")
    private Pattern only = Pattern.compile(".*");

    @Option(names = "--site", paramLabel = "NAME", description = "Whose records to reduce.")
    private String site = "";

    @Option(
            names = "--settle",
            paramLabel = "SECONDS",
            description = "How long to wait for final answers (default: ${DEFAULT-VALUE}).")
    private long settleSeconds = 120;

    @Option(names = "--scratch", paramLabel = "DIR", description = "Room for about 20 bytes a record.")
    private Path scratch = Folders.TEMPORARY;

    @Mixin
    private RunScheduleOptions schedule = new RunScheduleOptions();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        var findings = new Findings();
        switch (step) {
            case ALL -> audit(findings).whole(out);
            case REDUCE -> audit(findings).reduce(site, out);
            case CLAIMS -> audit(findings).claims(out);
            case MERGE -> Audit.merge(Topology.load(topology).schema(), out, scratch, findings);
            case TIMING ->
                FreshnessAudit.of(out, schedule.faults(), schedule.startMillis(), findings)
                        .print(System.out);
        }
        return findings.print(System.out);
    }

    private Audit audit(Findings findings) throws IOException, InterruptedException {
        if (fromMillis <= 0 || toMillis <= fromMillis) {
            throw new CommandFailure("say which windows to audit with --from and --to");
        }
        Clients clients = Clients.of(topology);
        List<RegisteredQuery> queries = RegisteredQuery.list(clients.hubs().getFirst()).stream()
                .filter(query -> only.matcher(query.name()).matches())
                .toList();
        return new Audit(
                clients, queries, new Span(fromMillis, toMillis), Duration.ofSeconds(settleSeconds), scratch, findings);
    }
}
