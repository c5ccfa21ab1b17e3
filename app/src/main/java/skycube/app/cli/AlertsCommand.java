package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.Subcommand;

@Command(name = "alerts", description = "List the alerts that are firing, pending or undecided, the firing ones first.")
public final class AlertsCommand implements Subcommand, Runnable {
    private static final List<String> STATES = List.of("firing", "pending", "undecided");

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Parameters(paramLabel = "NAME", arity = "0..1", description = "Only the alerts of that rule.")
    private @Nullable String name;

    @Option(names = "--limit", paramLabel = "N", description = "Alerts to show (default: 100).")
    private int limit = 100;

    @Override
    public void run() {
        String path = "/v1/alerts?limit=" + limit + (name == null ? "" : "&name=" + FailoverClient.encode(name));
        terminal.print(cluster.hubs().get(path), AlertsCommand::text);
    }

    /** What {@code skycube status} says of alerts. It is empty if all is quiet and well. */
    static String notes(JsonNode status) {
        JsonNode counts = status.path("alerts");
        String alerts = total(counts) == 0 ? "" : "\n\nAlerts: " + summary(counts) + ". `skycube alerts` lists them.";
        return alerts
                + status.path("alertmanagers")
                        .valueStream()
                        .filter(receiver -> receiver.hasNonNull("failure"))
                        .map(receiver ->
                                Terminal.safe("Note that the Alertmanager at %s DOES NOT TAKE this hub's alerts: %s."
                                        .formatted(
                                                receiver.get("url").asText(),
                                                receiver.get("failure").asText())))
                        .map(note -> "\n\n" + note)
                        .collect(Collectors.joining());
    }

    private static String text(JsonNode reply) {
        if (reply.get("rules").isEmpty()) {
            return "No alerts.";
        }
        var rows = new ArrayList<>(List.of(List.of("state", "alert", "since", "labels", "values")));
        reply.get("alerts")
                .forEach(alert -> rows.add(List.of(
                        alert.get("state").asText(),
                        alert.at("/labels/alertname").asText(),
                        Terminal.time(alert.get("since")),
                        pairs(alert.get("labels")),
                        pairs(alert.get("annotations")))));
        long hidden =
                reply.get("rules").valueStream().mapToLong(AlertsCommand::total).sum()
                        - reply.get("alerts").size();
        return Terminal.table(rows)
                + (hidden > 0 ? "\n… and " + hidden + " more alerts; --limit sets how many are shown" : "")
                + reply.get("rules")
                        .valueStream()
                        .filter(rule -> rule.get("more").asLong() > 0)
                        .map(rule -> "\n" + rule.get("name").asText() + ": " + summary(rule))
                        .collect(Collectors.joining())
                + waiting(reply.get("rules"));
    }

    /** Thousands of rules may wait for the same sites, so they share a line. */
    private static String waiting(JsonNode rules) {
        var bySites = new TreeMap<String, List<String>>();
        rules.valueStream()
                .filter(rule -> rule.has("waiting_for"))
                .forEach(rule -> bySites.computeIfAbsent(
                                rule.get("waiting_for")
                                        .valueStream()
                                        .map(JsonNode::asText)
                                        .collect(Collectors.joining(", ")),
                                _ -> new ArrayList<>())
                        .add(rule.get("name").asText()));
        return bySites.entrySet().stream()
                .map(sites -> "\nWaiting for " + sites.getKey() + ": " + String.join(", ", sites.getValue()))
                .collect(Collectors.joining());
    }

    private static long total(JsonNode counts) {
        return STATES.stream().mapToLong(state -> counts.path(state).asLong()).sum();
    }

    private static String summary(JsonNode counts) {
        long more = counts.path("more").asLong();
        return STATES.stream()
                        .map(state -> counts.path(state).asLong() + " " + state)
                        .collect(Collectors.joining(", "))
                + (more > 0 ? ", and " + more + " more rows are true beyond the cap" : "");
    }

    private static String pairs(JsonNode texts) {
        return texts.propertyStream()
                .filter(text -> !text.getKey().equals("alertname"))
                .map(text -> text.getKey() + "=" + text.getValue().asText())
                .collect(Collectors.joining(" "));
    }
}
