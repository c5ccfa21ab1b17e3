package skycube.shipper.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import skycube.shipper.format.LineFormat;
import skycube.shipper.format.Lines;
import skycube.shipper.refusal.Refusal;
import skycube.shipper.refusal.WhenUnsure;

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
    private final Set<Path> logsThatFit = new HashSet<>();

    FormatCheck(LineFormat format, WhenUnsure whenUnsure) {
        this.format = format;
        this.whenUnsure = whenUnsure;
    }

    /**
     * Whether the newest lines of a log should wait for more. A few that do not fit may be garbled, or be the first in
     * another layout, and only the next lines can tell.
     */
    boolean isUndecided(Path log, byte[] lines) {
        return Lines.forwards(lines).limit(LineFormat.CONVINCING_LINES).count() < LineFormat.CONVINCING_LINES
                && !format.hasRecord(lines)
                && unfitRequest(log, lines).isPresent();
    }

    /** Once one line of a log has fitted the format, that log's other lines are the site's to judge. */
    void check(List<LinesRead.Part> parts) {
        for (LinesRead.Part part : parts) {
            if (!logsThatFit.contains(part.log()) && format.hasRecord(part.lines())) {
                logsThatFit.add(part.log());
            }
        }
        for (LinesRead.Part part : parts) {
            unfitRequest(part.log(), part.lines()).ifPresent(line -> {
                throw new Refusal(part.log() + ": no new line fits --format and --log-format. Mend them, or have"
                        + " the site reject such lines with --when-unsure=send. One of them begins: " + line);
            });
        }
    }

    private Optional<String> unfitRequest(Path log, byte[] lines) {
        if (logsThatFit.contains(log) || whenUnsure != WhenUnsure.REFUSE) {
            return Optional.empty();
        }
        return new String(lines, ISO_8859_1)
                .lines()
                .map(line -> line.substring(0, Math.min(EXCERPT_CHARS, line.length())))
                .filter(line -> REQUEST.matcher(line).find())
                .findFirst();
    }
}
