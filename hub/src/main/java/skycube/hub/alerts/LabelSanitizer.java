package skycube.hub.alerts;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.sql.Row;

/** Makes names and values that Alertmanager accepts, and that both hubs make alike. */
public final class LabelSanitizer {
    public static final String ALERT_NAME = "alertname";

    /** The values of group columns come from records and can have any length, so a longer one is cut. */
    public static final int MAX_VALUE_LENGTH = 512;

    private static final Pattern NAME = Pattern.compile("[a-zA-Z_][a-zA-Z0-9_]*");

    private LabelSanitizer() {}

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    /** Says which label a rule with those labels and group columns would give twice, if it would. */
    public static Optional<String> clash(Set<String> labels, List<String> groupColumns) {
        var taken = new HashSet<>(labels);
        return !taken.add(ALERT_NAME)
                ? Optional.of(ALERT_NAME)
                : groupColumns.stream()
                        .map(LabelSanitizer::nameOf)
                        .filter(name -> !taken.add(name))
                        .findFirst();
    }

    /** A column's name, with an underscore for each character that a label's may not have. */
    static String nameOf(String column) {
        String name = column.replaceAll("[^a-zA-Z0-9_]", "_");
        return isName(name) ? name : "_" + name;
    }

    static String textOf(Row.Value value) {
        return switch (value) {
            case Row.Exact exact -> shortened(String.valueOf(exact.value()));
            case Row.Bounded bounded -> end(bounded.low(), "-∞") + ".." + end(bounded.high(), "∞");
        };
    }

    private static String end(@Nullable Number limit, String none) {
        return limit == null ? none : limit.toString();
    }

    /** A digest of the whole text ends a cut one, so that different groups stay different alerts. */
    private static String shortened(String text) {
        if (text.length() <= MAX_VALUE_LENGTH) {
            return text;
        }
        String suffix = "…" + HexFormat.of().toHexDigits(Digest.of(text));
        int kept = MAX_VALUE_LENGTH - suffix.length();
        return text.substring(0, Character.isLowSurrogate(text.charAt(kept)) ? kept - 1 : kept) + suffix;
    }
}
