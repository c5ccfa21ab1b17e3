package skycube.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One scrape, in Prometheus's text format. Samples may be added in any order; labels come as name, value, name, value.
 */
public final class Metrics {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final int PIECE = 64 << 10;

    private final Map<String, StringBuilder> families = new LinkedHashMap<>();

    private final boolean mayNameQueries;

    public Metrics() {
        this(true);
    }

    Metrics(boolean mayNameQueries) {
        this.mayNameQueries = mayNameQueries;
    }

    /** It is false for a scrape without an operator's token, whose reader must learn of no query and no owner. */
    public boolean mayNameQueries() {
        return mayNameQueries;
    }

    public void gauge(String name, String help, double value, String... labels) {
        sample(name, "gauge", help, value, labels);
    }

    public void flag(String name, String help, boolean value, String... labels) {
        gauge(name, help, value ? 1 : 0, labels);
    }

    public void counter(String name, String help, double value, String... labels) {
        sample(name, "counter", help, value, labels);
    }

    /** In characters. */
    public long length() {
        return families.values().stream().mapToLong(StringBuilder::length).sum();
    }

    /** Unlike {@link #toBytes}, this makes no copy of the whole. */
    public void writeTo(OutputStream stream) throws IOException {
        var out = new OutputStreamWriter(new BufferedOutputStream(stream, PIECE), UTF_8);
        for (StringBuilder family : families.values()) {
            for (int from = 0; from < family.length(); from += PIECE) {
                out.append(family, from, Math.min(family.length(), from + PIECE));
            }
        }
        out.flush();
    }

    public byte[] toBytes() {
        return String.join("", families.values()).getBytes(UTF_8);
    }

    private void sample(String name, String type, String help, double value, String... labels) {
        StringBuilder family = families.computeIfAbsent(
                name, _ -> new StringBuilder("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type)));
        family.append(name);
        for (int i = 0; i < labels.length; i += 2) {
            String escaped =
                    labels[i + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
            family.append(i == 0 ? '{' : ',')
                    .append(labels[i])
                    .append("=\"")
                    .append(escaped)
                    .append('"');
        }
        family.append(labels.length == 0 ? " " : "} ").append(text(value)).append('\n');
    }

    private static String text(double value) {
        if (Double.isInfinite(value)) {
            return value > 0 ? "+Inf" : "-Inf";
        }
        // A cast stops at the greatest long, which as a double equals 2^63.
        return Math.abs(value) < 0x1p63 && value == (long) value ? Long.toString((long) value) : Double.toString(value);
    }
}
