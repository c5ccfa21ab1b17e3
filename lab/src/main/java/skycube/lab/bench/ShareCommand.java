package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.lab.audit.Audit;
import skycube.lab.audit.Findings;
import skycube.lab.client.Clients;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;

@Command(
        name = "share",
        description = {
            "Lab: do one machine's share of a run across many: the nodes that the topology puts on its host, their links,"
                    + " traffic, faults and meters, and then the first step of the audit.",
            "It writes findings.json when its files are complete. Its nodes go on until it is stopped."
        })
public final class ShareCommand implements Subcommand.WithArgumentFiles, Callable<Integer> {
    /** The audit is heavy, so sites hold it back for as long as the last windows may take to become final. */
    private static final long QUIET_MILLIS = 30_000;

    @Option(names = "--host", required = true, description = "This machine, as the topology names it, if it does.")
    private String host = "";

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "For the nodes' data and logs.")
    private Path data = Path.of("");

    @Option(
            names = "--observe",
            description = "On one machine: register the queries, follow them and keep the final answers.")
    private boolean observes;

    @Mixin
    private MultiMachineOptions run = new MultiMachineOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var findings = new Findings();
        try (var cluster = new Cluster(
                        run.topology,
                        run.workload.sized(NodeLaunchSettings.ofThisBuild()),
                        data,
                        data.resolve("logs"));
                var share = new MachineBenchRunner(cluster, run.workload, run.out)) {
            try (var tasks = new Tasks()) {
                tasks.start(reportingFailure(() -> serve(share, cluster, findings), findings));
                if (observes) {
                    tasks.start(reportingFailure(() -> observe(cluster.clients(), findings), findings));
                }
                tasks.join();
            }
            cluster.crashes().forEach(crash -> findings.violation("crash", crash));
            findings.write(Files.createDirectories(run.out).resolve(MultiMachineOptions.FINDINGS));
            findings.print(System.out);
            Thread.currentThread().join();
        }
        return 0;
    }

    /** A failure is printed at once, since this machine's other task may go on for a long time. */
    private Tasks.Task reportingFailure(Tasks.Task task, Findings findings) {
        return () -> {
            try {
                task.run();
            } catch (Exception failure) {
                failure.printStackTrace();
                findings.violation("aborted", host + ": " + failure.getMessage());
            }
        };
    }

    private void serve(MachineBenchRunner share, Cluster cluster, Findings findings)
            throws IOException, SQLException, InterruptedException {
        share.start(host::equals);
        long startMillis = awaitStart("The nodes here are healthy");
        var timeSpent = new MachineTimeMeters(run.workload);
        try (var tasks = new Tasks()) {
            timeSpent.start(cluster, startMillis, Runtime.getRuntime().availableProcessors(), tasks);
            share.run(startMillis);
            tasks.join();
        }
        timeSpent.print(System.out);
        Wait.until(run.workload.span(startMillis).end() + QUIET_MILLIS);
        share.stopMeters();
        for (String site : run.workload.isLight() ? List.<String>of() : share.sites()) {
            audit(cluster.clients(), startMillis, findings).reduce(site, run.out);
        }
    }

    private long awaitStart(String readiness) throws IOException, InterruptedException {
        System.out.println(readiness + ".");
        long startMillis = run.awaitStartMillis();
        long aheadMillis = startMillis - System.currentTimeMillis();
        // Light sites would never report the seconds that have passed, and the audit would blame the hubs.
        if (aheadMillis < 0 && run.workload.isLight()) {
            throw new IOException("the start passed %d ms ago".formatted(-aheadMillis));
        }
        System.out.printf("Traffic starts in %d s.%n", aheadMillis / 1000);
        return startMillis;
    }

    private void observe(Clients clients, Findings findings) throws IOException, SQLException, InterruptedException {
        long startMillis;
        try (var observer = new QueryObserver(clients, run.workload, run.out)) {
            startMillis = awaitStart("The queries are registered");
            observer.awaitEnd(startMillis, findings);
        }
        if (run.workload.isLight()) {
            run.workload.auditLightSites(clients, startMillis, run.out, run.scratch, findings);
        } else {
            audit(clients, startMillis, findings).claims(run.out);
        }
    }

    private Audit audit(Clients clients, long startMillis, Findings findings) throws IOException, InterruptedException {
        List<RegisteredQuery> queries = run.workload.followed(
                clients, RegisteredQuery.list(clients.hubs().getFirst()));
        return new Audit(
                clients,
                queries,
                run.workload.auditedSpan(startMillis),
                run.workload.settling(),
                run.scratch,
                findings);
    }
}
