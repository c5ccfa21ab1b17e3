package skycube.lab.cost;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.app.CommandFailure;
import skycube.formats.FormatResolver;
import skycube.site.ingest.BinaryBody;

/**
 * One way of sending a site its records. It is written as the number of producers, and then any options, such as {@code 40,leader}.
 *
 * @param followsLeader whether a producer moves to the node that its receipts name. Otherwise the producers stay spread over all three.
 * @param body {@code ndjson}, {@code binary}, {@code array}, {@code otlp}, or the name of a stock log format
 */
record SendingPhase(String name, int producers, boolean followsLeader, String body) {
    static SendingPhase parse(String text) {
        String bodies = "binary|array|otlp|" + FormatResolver.STOCK.replace(", ", "|");
        Matcher parts = Pattern.compile("([1-9]\\d{0,3})(,leader)?(?:,(" + bodies + "))?")
                .matcher(text);
        if (!parts.matches()) {
            throw new CommandFailure("expected a phase such as 4, 40,leader or 4,nginx, found " + text);
        }
        return new SendingPhase(
                text,
                Integer.parseInt(parts.group(1)),
                parts.group(2) != null,
                Objects.requireNonNullElse(parts.group(3), "ndjson"));
    }

    String path() {
        return switch (body) {
            case "otlp" -> "/v1/logs";
            case "ndjson", "binary", "array" -> "/v1/records";
            default -> "/v1/records?format=" + body;
        };
    }

    String mediaType() {
        return switch (body) {
            case "binary" -> BinaryBody.MEDIA_TYPE;
            case "array" -> "application/json";
            case "otlp" -> "application/x-protobuf";
            default -> "application/x-ndjson";
        };
    }
}
