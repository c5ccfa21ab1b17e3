package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skycube.app.Subcommand;

@Command(name = "schema", description = "Print the cluster's schema, in a form that a topology can hold.")
public final class SchemaCommand implements Subcommand, Runnable {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public void run() {
        terminal.print(cluster.hubs().get("/v1/schema"), SchemaCommand::asInTopology);
    }

    static String asInTopology(JsonNode schema) {
        var yaml = new StringBuilder("schema:\n  table: ").append(schema.get("table"));
        for (String kind : List.of("dimensions", "measures")) {
            yaml.append("\n  ").append(kind).append(':');
            schema.get(kind).forEach(column -> yaml.append("\n    - ").append(column));
        }
        return yaml.toString();
    }
}
