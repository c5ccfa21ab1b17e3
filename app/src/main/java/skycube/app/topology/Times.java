package skycube.app.topology;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations and instants as people write them. Parsing throws {@link IllegalArgumentException}. */
public final class Times {
    private record Unit(String name, long millis) {}

    private static final List<Unit> UNITS = List.of(
            new Unit("d", 86_400_000),
            new Unit("h", 3_600_000),
            new Unit("m", 60_000),
            new Unit("s", 1_000),
            new Unit("ms", 1));
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9})([a-z]+)");

    private Times() {}

    /** The milliseconds in {@code "500ms"}, {@code "10s"}, {@code "1m"}, {@code "24h"} or {@code "7d"}. */
    public static long duration(String text) {
        Matcher parts = DURATION.matcher(text);
        for (Unit unit : UNITS) {
            if (parts.matches() && parts.group(2).equals(unit.name())) {
                return Long.parseLong(parts.group(1)) * unit.millis();
            }
        }
        throw new IllegalArgumentException(
                "expected a duration such as \"10s\", \"1m\" or \"24h\", found \"" + text + "\"");
    }

    /** In the largest unit that divides it. One day is 24h, as the longest window is written. */
    public static String durationText(long millis) {
        Unit unit = UNITS.stream()
                .skip(millis > UNITS.getFirst().millis() ? 0 : 1)
                .filter(each -> millis % each.millis() == 0)
                .findFirst()
                .orElseThrow();
        return millis / unit.millis() + unit.name();
    }

    /** As {@link #instant}, but it refuses ten digits, which are far likelier to be seconds than a day in 1970. */
    public static long plausibleInstant(String text) {
        long millis = instant(text);
        if (text.matches("[1-9]\\d{9}")) {
            throw new IllegalArgumentException(
                    "expected milliseconds since the epoch, but %s looks like seconds. For %s, give that or %s000"
                            .formatted(text, Instant.ofEpochSecond(millis), text));
        }
        return millis;
    }

    /** Milliseconds since the epoch, given as such or in RFC 3339. */
    public static long instant(String text) {
        try {
            return text.matches("\\d{1,15}")
                    ? Long.parseLong(text)
                    : OffsetDateTime.parse(text).toInstant().toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException _) {
            throw new IllegalArgumentException(
                    "expected milliseconds since the epoch or a time such as \"2027-01-04T17:00:00Z\", found \"" + text
                            + "\"");
        }
    }
}
