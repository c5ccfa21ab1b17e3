package skycube.app.cli;

import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Failure;
import skycube.app.Subcommand;
import skycube.app.security.Provisioning;
import skycube.app.topology.Topology;

@Command(name = "init", description = "Fill the secrets folder with certificates and tokens. What is there is kept.")
public final class InitCommand implements Subcommand, Runnable {
    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The cluster's topology.")
    private Path file = Path.of("");

    @Option(
            names = "--renew",
            description = "Replace every node's certificates. Running nodes take them up by themselves.")
    private boolean renew;

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "How long new certificates last (default: ${DEFAULT-VALUE}).")
    private long days = Provisioning.DEFAULT_LIFE.toDays();

    @Override
    public void run() {
        if (days < 1) {
            throw new Failure("--days must be 1 or more");
        }
        var topology = Topology.load(file);
        int written = Provisioning.fill(topology, Duration.ofDays(days), renew).size();
        System.out.println(
                written == 0
                        ? topology.secrets() + " is complete."
                        : "Wrote " + written + " files to " + topology.secrets() + ".");
    }
}
