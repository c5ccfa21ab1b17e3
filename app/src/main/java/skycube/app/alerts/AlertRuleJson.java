package skycube.app.alerts;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Shares;
import skycube.app.topology.Times;
import skycube.hub.alerts.Alerting;
import skycube.hub.alerts.LabelSanitizer;
import skycube.wire.AlertRule;

/** The member {@code alert} of a query's definition. */
public final class AlertRuleJson {
    private static final long MAX_FOR_MILLIS = 30 * 86_400_000L;
    private static final int MAX_NAME_LENGTH = 128;

    private AlertRuleJson() {}

    /** @throws IllegalArgumentException with the key that is wrong */
    public static Optional<AlertRule> read(ConfigValueReader alert) {
        if (!alert.isPresent()) {
            return Optional.empty();
        }
        long forMillis = alert.allowing("for", "labels", "annotations", "tolerate_missing")
                .get("for")
                .as(Times::duration, 0L);
        alert.get("for").require(forMillis <= MAX_FOR_MILLIS, "must be 30d at most");
        double tolerance = alert.get("tolerate_missing").as(Shares::tolerance, 0.0);
        return Optional.of(new AlertRule(
                forMillis,
                texts(alert.get("labels"), "a label's"),
                texts(alert.get("annotations"), "an annotation's"),
                tolerance));
    }

    public static ObjectNode write(AlertRule rule) {
        ObjectNode json = Json.object()
                .put("for", rule.forMillis() == 0 ? "0s" : Times.durationText(rule.forMillis()))
                .putPOJO("labels", rule.labels());
        if (!rule.annotations().isEmpty()) {
            json.putPOJO("annotations", rule.annotations());
        }
        return rule.tolerateMissing() > 0 ? json.put("tolerate_missing", rule.tolerateMissing()) : json;
    }

    /** @param whose such as "a label's" */
    private static SortedMap<String, String> texts(ConfigValueReader given, String whose) {
        given.require(!given.isPresent() || given.value().isObject(), "expected keys and values");
        given.require(given.value().size() <= AlertRule.MAX_LABELS, "may be " + AlertRule.MAX_LABELS + " at most");
        var texts = new TreeMap<String, String>();
        given.value().fieldNames().forEachRemaining(name -> texts.put(name, valueOf(name, given.get(name), whose)));
        return texts;
    }

    /** @throws Problem unless each row of that query would be an alert with labels of its own */
    public static void requireFits(AlertRule rule, String name, List<String> groupColumns, boolean hidesGroupColumn) {
        if (Alerting.isOwnAlert(name)) {
            throw new Problem(400, name + " is one of the hub's own alerts; give the rule another name");
        }
        if (hidesGroupColumn) {
            throw new Problem(
                    400,
                    "alert: SELECT every column of GROUP BY, since those are the labels that tell its alerts apart");
        }
        LabelSanitizer.clash(rule.labels().keySet(), groupColumns).ifPresent(label -> {
            throw new Problem(
                    400,
                    "alert: its alerts would have the label " + label
                            + " twice. They get alertname and each group column by themselves, so rename the label, or the column with AS");
        });
    }

    private static String valueOf(String name, ConfigValueReader label, String whose) {
        label.require(
                LabelSanitizer.isName(name) && !name.startsWith("__") && name.length() <= MAX_NAME_LENGTH,
                "Alertmanager takes " + whose
                        + " name only if it has letters, digits and '_', and begins with no digit and no '__'. It may have "
                        + MAX_NAME_LENGTH + " characters");
        String value = label.text();
        label.require(
                !value.isEmpty() && value.length() <= LabelSanitizer.MAX_VALUE_LENGTH,
                "expected 1 to " + LabelSanitizer.MAX_VALUE_LENGTH + " characters");
        label.require(
                value.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE),
                "is not valid Unicode");
        return value;
    }
}
