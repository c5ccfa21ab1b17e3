package skycube.app.alerts;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Metrics;
import skycube.app.http.Problem;
import skycube.hub.alerts.Alert;
import skycube.hub.alerts.Alerting;
import skycube.hub.alerts.RuleAlerts;

/**
 * Renders a hub's alerts for {@code /v1/alerts}, {@code /v1/status} and {@code /metrics}. It never waits for the hub's
 * thread.
 */
public final class AlertRenderer {
    private final Alerting alerting;
    private final List<AlertmanagerSender> senders;

    AlertRenderer(Alerting alerting, List<AlertmanagerSender> senders) {
        this.alerting = alerting;
        this.senders = senders;
    }

    /** Firing alerts come first, so a {@code limit} cuts off the least urgent. */
    public void list(HttpCall call) throws IOException {
        if (!alerting.isLoaded()) {
            throw new Problem(503, "this hub is loading its alerts; ask again, or ask the other hub");
        }
        long limit = call.number("limit").orElse(Long.MAX_VALUE);
        String name = call.parameter("name");
        List<RuleAlerts> rules = alerting.current().stream()
                .filter(rule -> name == null || rule.name().equals(name))
                .toList();
        var out = new BufferedOutputStream(call.stream("application/json"), 32 << 10);
        JsonGenerator json = Json.MAPPER.createGenerator(out);
        json.writeStartObject();
        json.writeArrayFieldStart("alerts");
        for (Alert.State state : Alert.State.values()) {
            for (RuleAlerts rule : rules) {
                for (Alert alert : rule.alerts()) {
                    if (alert.state() == state && limit-- > 0) {
                        write(alert, json);
                    }
                }
            }
        }
        json.writeEndArray();
        json.writePOJOField("rules", rules.stream().map(AlertRenderer::summary).toList());
        json.writeNumberField("more", more(rules));
        json.writeEndObject();
        json.flush();
    }

    public void addTo(ObjectNode status) {
        status.set("alerts", counts(alerting.current()));
        ArrayNode receivers = status.putArray("alertmanagers");
        senders.stream()
                .map(AlertmanagerSender::status)
                .forEach(sender -> receivers
                        .addObject()
                        .put("url", sender.url())
                        .put("failure", sender.failure().orElse(null))
                        .put("backlog", sender.backlog()));
    }

    /** No label comes from a record. If the scrape may name no query, all rules count as one with an empty name. */
    public void report(Metrics metrics) {
        alerting.current().stream()
                .collect(Collectors.groupingBy(
                        rule -> metrics.mayNameQueries() || Alerting.isOwnAlert(rule.name()) ? rule.name() : "",
                        TreeMap::new,
                        Collectors.toList()))
                .forEach((name, rules) -> report(name, rules, metrics));
        senders.stream().map(AlertmanagerSender::status).forEach(sender -> report(sender, metrics));
    }

    private static void report(String name, List<RuleAlerts> rules, Metrics metrics) {
        for (Alert.State state : Alert.State.values()) {
            metrics.gauge(
                    "skycube_alerts",
                    "Alerts of the rules that have any.",
                    rules.stream().mapToLong(rule -> rule.count(state)).sum(),
                    "alert",
                    name,
                    "state",
                    word(state));
        }
        metrics.gauge(
                "skycube_alerts_left_out",
                "True rows that have no alert because of the rule's cap.",
                rules.stream().mapToLong(RuleAlerts::more).sum(),
                "alert",
                name);
        metrics.gauge(
                "skycube_alerts_waiting_for",
                "Sites without which some of the rule's rows cannot be judged.",
                rules.stream()
                        .flatMap(rule -> rule.waitingFor().stream())
                        .distinct()
                        .count(),
                "alert",
                name);
    }

    private static void report(AlertmanagerSender.Status sender, Metrics metrics) {
        String[] labels = {"alertmanager", sender.url()};
        metrics.flag(
                "skycube_alertmanager_failing",
                "Whether the latest request to it failed.",
                sender.failure().isPresent(),
                labels);
        metrics.gauge(
                "skycube_alertmanager_backlog", "Alerts that it has yet to be told of.", sender.backlog(), labels);
        metrics.counter(
                "skycube_alertmanager_sent_total",
                "Alerts that it has taken, renewals included.",
                sender.sent(),
                labels);
        metrics.counter(
                "skycube_alertmanager_failures_total", "Requests to it that failed.", sender.failures(), labels);
    }

    private static void write(Alert alert, JsonGenerator json) throws IOException {
        json.writeStartObject();
        writeTexts("labels", alert.labels(), json);
        json.writeStringField("state", word(alert.state()));
        writeTexts("annotations", alert.annotations(), json);
        json.writeNumberField("since", alert.since());
        json.writeEndObject();
    }

    private static void writeTexts(String field, Map<String, String> texts, JsonGenerator json) throws IOException {
        json.writeObjectFieldStart(field);
        for (var text : texts.entrySet()) {
            json.writeStringField(text.getKey(), text.getValue());
        }
        json.writeEndObject();
    }

    private static ObjectNode summary(RuleAlerts rule) {
        ObjectNode summary = counts(List.of(rule)).put("name", rule.name());
        return rule.waitingFor().isEmpty() ? summary : summary.putPOJO("waiting_for", rule.waitingFor());
    }

    private static ObjectNode counts(List<RuleAlerts> rules) {
        ObjectNode counts = Json.object();
        for (Alert.State state : Alert.State.values()) {
            counts.put(
                    word(state),
                    rules.stream().mapToLong(rule -> rule.count(state)).sum());
        }
        return counts.put("more", more(rules));
    }

    private static long more(List<RuleAlerts> rules) {
        return rules.stream().mapToLong(RuleAlerts::more).sum();
    }

    private static String word(Alert.State state) {
        return state.name().toLowerCase(Locale.ROOT);
    }
}
