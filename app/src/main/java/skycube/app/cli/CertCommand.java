package skycube.app.cli;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.security.CertificateChanges;
import skycube.app.security.Provisioning;

@Command(
        name = "cert",
        synopsisSubcommandLabel = "COMMAND",
        description = "Renew or revoke nodes' certificates. Running nodes take up the files by themselves.")
public final class CertCommand implements Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Command(description = "Give those nodes, or all, new keys and certificates. The old ones stay valid.")
    void renew(
            @Parameters(paramLabel = "NODE", arity = "0..*") @Nullable List<String> nodes,
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            defaultValue = "" + Provisioning.DEFAULT_DAYS,
                            description = "How long they last (default: ${DEFAULT-VALUE}).")
                    int days) {
        if (days < 1) {
            throw new CommandFailure("--days must be 1 or more");
        }
        CertificateChanges changes = cluster.certificates();
        changes.renew(nodes == null ? changes.nodes() : nodes, Duration.ofDays(days));
        terminal.remark("Renewed. Give each of those nodes its files in nodes/ and https/.");
    }

    @Command(description = "Refuse every certificate that the node has had, and give it new ones.")
    void revoke(@Parameters(paramLabel = "NODE") String node) {
        String first = cluster.certificates().revoke(node)
                ? "If %1$s is to go on, first give it nodes/%1$s.pem and https/%1$s.pem. ".formatted(node)
                : "";
        terminal.remark(
                first + "Give ca.pem to every node, shipper and operator: each refuses the old certificates only once"
                        + " it has that file. `skycube nodes` shows who has it.");
    }
}
