package skycube.app.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for alerts. Giving any of them makes a new query an alert rule. */
final class AlertOptions {
    @Option(names = "--alert", description = "Make each row of its answers an alert.")
    private boolean isAlert;

    @Option(
            names = "--for",
            paramLabel = "DURATION",
            description = "An alert fires once its row has been there this long.")
    private @Nullable String wait;

    @Option(names = "--label", paramLabel = "NAME=VALUE", description = "A label for its alerts. May be repeated.")
    private Map<String, String> labels = new TreeMap<>();

    @Option(
            names = "--annotation",
            paramLabel = "NAME=VALUE",
            description = "An annotation for its pages. May be repeated.")
    private Map<String, String> annotations = new TreeMap<>();

    @Option(
            names = "--tolerate-missing",
            paramLabel = "SHARE",
            description = "Judge it without sites that had at most this share of the records, such as 0.05.")
    private @Nullable String tolerance;

    void addTo(ObjectNode definition) {
        if (isAlert || wait != null || tolerance != null || !labels.isEmpty() || !annotations.isEmpty()) {
            ObjectNode alert = definition.putObject("alert").put("for", wait).putPOJO("labels", labels);
            // A hub of release 0.3 refuses these keys, even with no value.
            if (!annotations.isEmpty()) {
                alert.putPOJO("annotations", annotations);
            }
            if (tolerance != null) {
                alert.put("tolerate_missing", tolerance);
            }
        }
    }
}
