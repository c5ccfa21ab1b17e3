package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Topology;
import skycube.app.topology.YamlFile;
import skycube.wire.ClusterLayout;

@Command(
        name = "apply",
        synopsisSubcommandLabel = "COMMAND",
        description = "Have the running cluster take an edit of the topology. No node is restarted.")
public final class ApplyCommand implements Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Command(description = "Add the columns that only the topology's schema has. This cannot be undone.")
    void schema(
            @Option(
                            names = "--erase",
                            paramLabel = "DIMENSION",
                            split = ",",
                            description = "Let `rollup: false` erase that added dimension from the roll-up, for good.")
                    @Nullable
                    List<String> toErase)
            throws IOException {
        var _ = Topology.load(cluster.topologyFile()); // It names any mistake by its key.
        ConfigValueReader schema = YamlFile.read(cluster.topologyFile()).get("schema");
        if (!schema.isPresent()) {
            throw new CommandFailure(
                    "the topology has no `schema`. Start from what `skycube schema` prints, and add your columns");
        }
        String query = toErase == null ? "" : "?erase=" + FailoverClient.encode(String.join(",", toErase));
        terminal.print(
                cluster.hubs().send("PUT", "/v1/schema" + query, schema.value()).json(), SchemaCommand::asInTopology);
    }

    @Command(description = "Add the site, or give it the `since`, `until` and `region` that the topology has.")
    void site(@Parameters(paramLabel = "SITE") String name) {
        ClusterLayout.Site site =
                Topology.load(cluster.topologyFile()).site(name).layout();
        JsonNode entry = Json.object()
                .put("region", site.place().region())
                .put("since", site.since() == Long.MIN_VALUE ? null : site.since())
                .put("until", site.until() == Long.MAX_VALUE ? null : site.until());
        terminal.print(
                cluster.hubs()
                        .send("PUT", "/v1/sites/" + FailoverClient.encode(name), entry)
                        .json(),
                inForce -> "The fleet has " + name + " in "
                        + inForce.get("region").asText() + timeOf(inForce, "since") + timeOf(inForce, "until") + ".");
    }

    private static String timeOf(JsonNode site, String key) {
        return site.hasNonNull(key)
                ? " " + key + " " + Instant.ofEpochMilli(site.get(key).asLong())
                : "";
    }
}
