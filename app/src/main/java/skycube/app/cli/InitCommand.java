package skycube.app.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.security.ClusterId;
import skycube.app.security.ClusterIdFile;
import skycube.app.security.Provisioning;
import skycube.app.security.SecretsFolder;
import skycube.app.topology.Topology;
import skycube.cube.Column;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;

@Command(name = "init", description = "Fill the secrets folder with certificates and tokens. What is there is kept.")
public final class InitCommand implements Subcommand, Runnable {
    @Option(
            names = "--topology",
            required = true,
            paramLabel = "FILE",
            defaultValue = "${env:SKYCUBE_TOPOLOGY}",
            description = "The cluster's topology (default: $SKYCUBE_TOPOLOGY).")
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

    @Option(
            names = "--cluster",
            paramLabel = "ID",
            description = "Make the secrets for the cluster with this id, so that its data folders stay its own.")
    private @Nullable String cluster;

    @Option(
            names = "--new-cluster",
            description = "Make the secrets for a new cluster, which refuses the data folders of the last.")
    private boolean isNewCluster;

    @Override
    public void run() {
        if (days < 1) {
            throw new CommandFailure("--days must be 1 or more");
        }
        var topology = Topology.load(file);
        var idFile = new ClusterIdFile(file, new SecretsFolder(topology.secrets()));
        ClusterId id = clusterId(idFile);
        RollUpDimensions rollUp = topology.rollUp(id.isFromFirstRelease());
        int written = Provisioning.fill(topology, id, idFile.authoritiesOf(id), Duration.ofDays(days), renew)
                .size();
        idFile.recordAuthority(id);
        System.out.println(
                written == 0
                        ? topology.secrets() + " is complete, for cluster " + id + "."
                        : "Wrote " + written + " files to " + topology.secrets() + ", for cluster " + id + ".");
        reportLeftOut(topology.schema(), rollUp);
    }

    private static void reportLeftOut(Schema schema, RollUpDimensions rollUp) {
        List<String> leftOut = RollUpDimensions.ALL.keptIn(schema).stream()
                .filter(dimension -> !rollUp.keptIn(schema).contains(dimension))
                .map(Column::name)
                .toList();
        if (!leftOut.isEmpty()) {
            System.out.println("The long-term roll-up leaves out " + String.join(", ", leftOut)
                    + ": those values end with their records. To keep a dimension, mark it `rollup: true`.");
        }
    }

    private ClusterId clusterId(ClusterIdFile idFile) {
        if (cluster == null) {
            return isNewCluster ? idFile.choose(ClusterId.random()) : idFile.findOrCreate();
        }
        if (isNewCluster) {
            throw new CommandFailure("pass --cluster or --new-cluster, not both");
        }
        return idFile.choose(new ClusterId(cluster));
    }
}
