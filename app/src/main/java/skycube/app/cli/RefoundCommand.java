package skycube.app.cli;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.SystemClock;
import skycube.app.security.ClusterId;
import skycube.app.security.SecretsRefounder;
import skycube.app.topology.Topology;

@Command(
        name = "refound",
        description =
                "After a quorum of the sites is lost for good, make the secrets of a new cluster for the survivors. They keep"
                        + " their records, queries and finals. This cannot be undone.")
public final class RefoundCommand implements Subcommand, Runnable {
    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The cluster's topology.")
    private Path file = Path.of("");

    @Option(
            names = "--lost",
            required = true,
            paramLabel = "NAME",
            split = ",",
            description = "The sites to give up, and a hub if one is lost too.")
    private List<String> lost = new ArrayList<>();

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            converter = TimeArgument.class,
            description = "Windows that end after this no longer wait for those sites: " + TimeArgument.FORMS + ".")
    private long from;

    @Option(names = "--yes", description = "Confirm it.")
    private boolean confirmed;

    @Override
    public void run() {
        var names = new TreeSet<>(lost.stream().map(String::strip).toList());
        if (names.isEmpty()) {
            throw new CommandFailure("--lost must name a site or a hub");
        }
        if (from > SystemClock.now().wall()) {
            throw new CommandFailure("--from must not lie ahead, but is " + Instant.ofEpochMilli(from));
        }
        var topology = Topology.load(file);
        var refounder = new SecretsRefounder(topology, file, names);
        if (!confirmed) {
            throw new CommandFailure(
                    ("This gives up %s for good, from %s, keeps %s, and replaces every certificate and token in %s,"
                                    + " if you add --yes")
                            .formatted(names, Instant.ofEpochMilli(from), refounder.survivors(), topology.secrets()));
        }
        String outcome = refounder.isDecided()
                ? "%s were given up already, from the time that was given then. The secrets of cluster %s are complete in %s."
                : "Gave up %s. The secrets of the new cluster %s are in %s.";
        ClusterId id = refounder.refound(from);
        System.out.println(outcome.formatted(names, id, topology.secrets()));
        System.out.println("Hand them out as after `init`, and restart every node of " + refounder.survivors()
                + " on its own folder. Producers and readers need the new ca.pem and tokens.");
    }
}
