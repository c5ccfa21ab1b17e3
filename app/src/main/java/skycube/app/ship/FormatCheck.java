package skycube.app.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;
import skycube.app.Failure;

/**
 * Notices a wrong {@code --format} or {@code --log-format} before it costs a log. The site would reject every line, and
 * the shipper would not read those lines again.
 */
final class FormatCheck {
    /** A web server's request line or time, in a line that is not JSON. */
    private static final Pattern REQUEST = Pattern.compile(
            "^[^{#].*( HTTP/\\d|\\d\\d/[A-Z][a-z]{2}/\\d{4}:|\\d{4}-\\d\\d-\\d\\dT|\\b\\d{10}\\.\\d{3}\\b)");

    private static final int EXCERPT_CHARS = 300;

    private final LineFormat format;
    private final WhenUnsure whenUnsure;
    private boolean hasSeenRecord;

    FormatCheck(LineFormat format, WhenUnsure whenUnsure) {
        this.format = format;
        this.whenUnsure = whenUnsure;
    }

    /** Once one line has fitted the format, the others are the site's to judge. */
    void check(byte[] lines) {
        hasSeenRecord = hasSeenRecord || format.hasRecord(lines);
        if (!hasSeenRecord && whenUnsure == WhenUnsure.REFUSE) {
            new String(lines, ISO_8859_1)
                    .lines()
                    .map(line -> line.substring(0, Math.min(EXCERPT_CHARS, line.length())))
                    .filter(line -> REQUEST.matcher(line).find())
                    .findFirst()
                    .ifPresent(line -> {
                        throw new Failure("no new line fits --format and --log-format. Mend them, or have the site"
                                + " reject such lines with --when-unsure=send. One of them begins: " + line);
                    });
        }
    }
}
