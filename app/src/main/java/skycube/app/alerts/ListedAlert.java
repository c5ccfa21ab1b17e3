package skycube.app.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.app.http.Json;
import skycube.app.topology.AlertmanagerUrl;
import skycube.hub.alerts.LabelSanitizer;

/** A firing alert, as {@code GET /api/v2/alerts} of an Alertmanager lists it. */
public record ListedAlert(SortedMap<String, String> labels, long endsAt) {
    /** Where the alerts of those names are listed. The names of queries need no escaping, in a string or in a pattern. */
    public static URI address(AlertmanagerUrl url, Collection<String> names) {
        String matcher = LabelSanitizer.ALERT_NAME + "=~\"" + String.join("|", names) + "\"";
        return URI.create(url.alerts() + "?filter=" + URLEncoder.encode(matcher, UTF_8));
    }

    public static List<ListedAlert> parse(String reply) throws IOException {
        var alerts = new ArrayList<ListedAlert>();
        for (JsonNode alert : Json.MAPPER.readTree(reply)) {
            var labels = new TreeMap<String, String>();
            alert.path("labels")
                    .properties()
                    .forEach(
                            label -> labels.put(label.getKey(), label.getValue().asText()));
            try {
                alerts.add(new ListedAlert(
                        labels, Instant.parse(alert.path("endsAt").asText()).toEpochMilli()));
            } catch (DateTimeParseException e) {
                throw new IOException("its reply is no list of alerts", e);
            }
        }
        return alerts;
    }
}
