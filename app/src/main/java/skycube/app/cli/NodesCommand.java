package skycube.app.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skycube.app.Subcommand;

@Command(name = "nodes", description = "Show each node's version and certificates, as a hub has heard of them.")
public final class NodesCommand implements Subcommand, Runnable {
    static final String PATH = "/v1/nodes";

    private static final int MAX_NAMES = 24;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public void run() {
        terminal.print(cluster.hubs().get(PATH), reply -> table(reply) + notes(reply));
    }

    /** For {@code skycube status}: a line for each version, and what is left to do. */
    static String summary(JsonNode reply) {
        var text = new StringBuilder("\n");
        namesBy("version", reply)
                .forEach((version, nodes) ->
                        text.append("\nVersion %s: %s".formatted(Terminal.safe(version), some(nodes))));
        return text + notes(reply);
    }

    static String some(List<String> names) {
        String first = Terminal.safe(
                String.join(", ", names.stream().sorted().limit(MAX_NAMES).toList()));
        return names.size() > MAX_NAMES ? first + " and " + (names.size() - MAX_NAMES) + " more" : first;
    }

    private static String table(JsonNode reply) {
        var rows = new ArrayList<>(List.of(List.of("node", "of", "version", "format", "ca.pem", "certificate ends")));
        for (JsonNode node : reply.get("nodes")) {
            rows.add(List.of(
                    node.get("node").asText(),
                    node.get("member").asText(),
                    node.get("version").asText(),
                    node.get("format").asText(),
                    node.get("ca_edition").asText(),
                    Terminal.time(node.get("certificate_expires"))));
        }
        return Terminal.table(rows);
    }

    private static String notes(JsonNode reply) {
        var notes = new StringBuilder();
        List<String> unheard =
                reply.get("unheard").valueStream().map(JsonNode::asText).toList();
        int confirmed = reply.get("format").asInt();
        if (!unheard.isEmpty()) {
            notes.append("\nNot heard: ").append(some(unheard));
        } else if (reply.get("nodes")
                .valueStream()
                .allMatch(node -> node.get("format").asInt() > confirmed)) {
            notes.append(
                    "\n\nNote that every node is upgraded, and can still be rolled back. `skycube confirm-release` ends that.");
        }
        if (namesBy("ca_edition", reply).size() > 1) {
            notes.append(
                    "\n\nNote that some nodes lack the newest ca.pem, and so may trust what it refuses. `skycube nodes` shows each one's edition.");
        }
        return notes.toString();
    }

    private static Map<String, List<String>> namesBy(String field, JsonNode reply) {
        return reply.get("nodes")
                .valueStream()
                .collect(groupingBy(
                        node -> node.get(field).asText(),
                        TreeMap::new,
                        mapping(node -> node.get("node").asText(), toList())));
    }
}
