package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skycube.app.Subcommand;
import skycube.app.topology.Topology;
import skycube.lab.audit.Audit;
import skycube.lab.audit.Findings;
import skycube.lab.client.Folders;

@Command(
        name = "report",
        description =
                "Lab: finish the audit of a run across machines from their gathered files, and print its figures.")
public final class ReportCommand implements Subcommand.WithArgumentFiles, Callable<Integer> {
    @Mixin
    private MultiMachineOptions run = new MultiMachineOptions();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Topology topology = Topology.load(run.topology);
        var findings = new Findings();
        for (Path file : Folders.find(run.out, MultiMachineOptions.FINDINGS)) {
            findings.addFrom(file);
            findings.count("machines that finished", 1);
        }
        var figures = new RunStatistics(topology, run.workload, run.awaitStartMillis(), run.out, findings);
        figures.print(System.out);
        figures.writeSeconds(run.out);
        if (!run.workload.isLight()) {
            Audit.merge(topology.schema(), run.out, run.scratch, findings);
        }
        return findings.print(System.out);
    }
}
