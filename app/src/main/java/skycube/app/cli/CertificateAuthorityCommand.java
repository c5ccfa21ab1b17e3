package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.SystemClock;
import skycube.app.security.CertificateChanges;
import skycube.app.security.Identity;

@Command(
        name = "authority",
        synopsisSubcommandLabel = "COMMAND",
        description =
                "Replace the certificate authority: add, use, retire. A step is refused until every node has the files of the last.")
public final class CertificateAuthorityCommand implements Subcommand {
    /** Word of a file that was just copied takes a few seconds to reach a hub. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private static final Duration PAUSE = Duration.ofMillis(500);

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Option(
            names = "--without",
            paramLabel = "NAME",
            split = ",",
            scope = CommandLine.ScopeType.INHERIT,
            description = "Go on without those nodes or sites. They are locked out until they get their files.")
    private List<String> leftOut = new ArrayList<>();

    @Command(description = "Step 1: make a new authority, and have ca.pem trust both.")
    void add() {
        cluster.certificates().addAuthority();
        terminal.remark(
                "Give ca.pem to every node, and to every client of HTTPS or PostgreSQL's protocol. No command can check the"
                        + " clients. Then run `skycube authority use`.");
    }

    @Command(description = "Step 2: give every node certificates from the new authority.")
    void use() {
        CertificateChanges changes = cluster.certificates();
        int edition = changes.trust().edition();
        changes.useAuthority(() ->
                awaitAllNodes("this ca.pem", node -> node.get("ca_edition").asInt() == edition));
        terminal.remark(
                "ca.key is now the new authority's. Give each node its files in nodes/ and https/. Then run `skycube authority retire`.");
    }

    @Command(description = "Step 3: take the old authority out of ca.pem.")
    void retire() {
        CertificateChanges changes = cluster.certificates();
        changes.retireAuthority(() -> awaitAllNodes(
                "their newest certificates",
                node -> node.get("serial_numbers")
                        .valueStream()
                        .map(JsonNode::asText)
                        .allMatch(changes.serialNumbersOf(node.get("node").asText())::contains)));
        terminal.remark(
                "Give ca.pem to every node and client once more. Each trusts the old authority until it has that file.");
    }

    private void awaitAllNodes(String files, Predicate<JsonNode> usesThem) {
        requireWholeFleetInFile();
        var lacking = new ArrayList<>(Identity.allIn(cluster.topology()));
        lacking.removeIf(node -> leftOut.contains(node.node()) || leftOut.contains(node.member()));
        List<FailoverClient> hubs = cluster.hubs().each();
        long deadline = SystemClock.elapsed() + PATIENCE.toMillis();
        while (true) {
            var troubles = new StringBuilder();
            hubs.forEach(hub -> troubles.append(strikeOff(lacking, hub, usesThem)));
            if (lacking.isEmpty()) {
                return;
            } else if (SystemClock.elapsed() > deadline) {
                throw new CommandFailure(
                        CommandFailure.REFUSED,
                        ("nothing has changed, because no hub has heard that these nodes use %s: %s. Give them"
                                        + " their files and see that they run, or name them in --without%s")
                                .formatted(
                                        files,
                                        NodesCommand.some(lacking.stream()
                                                .map(Identity::node)
                                                .toList()),
                                        troubles));
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private void requireWholeFleetInFile() {
        var unlisted = new TreeSet<>(membersIn(cluster.hubs().get("/v1/status")));
        Identity.allIn(cluster.topology()).forEach(node -> unlisted.remove(node.member()));
        leftOut.forEach(unlisted::remove);
        if (!unlisted.isEmpty()) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    ("nothing has changed, because the topology lacks %s, which this step would lock out. Use the"
                                    + " present file, or name them in --without")
                            .formatted(NodesCommand.some(List.copyOf(unlisted))));
        }
    }

    /** The hubs in a hub's status, and the sites that have not left. */
    static List<String> membersIn(JsonNode status) {
        Stream<JsonNode> sites = status.path("sites")
                .valueStream()
                .filter(site -> !site.path("retired").asBoolean()
                        || site.path("since").asLong() > status.path("time").asLong())
                .map(site -> site.path("site"));
        return Stream.concat(Stream.of(status.path("hub"), status.path("peer")), sites)
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
    }

    /** A site is believed only about its own nodes. Returns a remark if the hub cannot be asked. */
    private static String strikeOff(List<Identity> lacking, FailoverClient hub, Predicate<JsonNode> isDone) {
        try {
            for (JsonNode heard : hub.get(NodesCommand.PATH).get("nodes")) {
                lacking.removeIf(node -> node.node().equals(heard.get("node").asText())
                        && node.member().equals(heard.get("member").asText())
                        && isDone.test(heard));
            }
            return "";
        } catch (CommandFailure e) {
            return ". A hub could not be asked: " + e.getMessage();
        }
    }
}
