package skycube.app.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;
import java.util.regex.Pattern;

/** Turns the lines of a log into the lines of JSON that a site takes. */
interface LineFormat {
    LineFormat JSON = lines -> lines;

    Pattern TIME = Pattern.compile("\"ts\"\\s*:([^,}]+)");

    byte[] toJsonLines(byte[] lines);

    /** Whether a site might save one of these lines. It saves none without a time, such as a header or a blank line. */
    default boolean hasRecord(byte[] lines) {
        return new String(toJsonLines(lines), ISO_8859_1).contains("\"ts\"");
    }

    /** The text of the line's time, if it has one. */
    default Optional<String> timeOf(byte[] line) {
        return TIME.matcher(new String(toJsonLines(line), ISO_8859_1))
                .results()
                .findFirst()
                .map(found -> found.group(1));
    }
}
