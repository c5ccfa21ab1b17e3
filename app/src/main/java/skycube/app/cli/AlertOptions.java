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

    void addTo(ObjectNode definition) {
        if (isAlert || wait != null || !labels.isEmpty()) {
            labels.forEach(definition.putObject("alert").put("for", wait).putObject("labels")::put);
        }
    }
}
