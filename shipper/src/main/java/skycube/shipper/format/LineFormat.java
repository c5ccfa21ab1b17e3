package skycube.shipper.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.regex.Pattern;

/** Turns the lines of a log into the lines of JSON that a site takes. */
public interface LineFormat {
    LineFormat JSON = lines -> lines;

    Pattern TIME = Pattern.compile("\"ts\"\\s*:([^,}]+)");

    Pattern WHOLE_SECOND = Pattern.compile("\\s*([1-9]\\d*000|\"[^\".]*\")\\s*");

    /** Within one whole second, two files can have fewer different lines than this in common by chance. */
    int CONVINCING_LINES = 4;

    /** Whether that many different lines with this one time are more than two logs have in common by chance. */
    static boolean isConvincing(int lines, String time) {
        return lines >= CONVINCING_LINES || !WHOLE_SECOND.matcher(time).matches();
    }

    /** The meaning of what {@link #timeOf} gives, if it has one. */
    static Optional<Long> millisOf(String time) {
        String text = time.strip().replace("\"", "");
        try {
            return Optional.of(
                    text.matches("\\d{1,18}")
                            ? Long.parseLong(text)
                            : OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeException | ArithmeticException _) {
            return Optional.empty();
        }
    }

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

    /** What equal requests have in common. */
    default String withoutTime(byte[] line) {
        return TIME.matcher(new String(toJsonLines(line), ISO_8859_1)).replaceFirst("");
    }

    /** Whether the line is a whole record as it stands, with or without a line feed. */
    default boolean isWholeRecord(byte[] line) {
        try {
            return Json.MAPPER.readTree(toJsonLines(line)).has("ts");
        } catch (IOException _) {
            return false;
        }
    }
}
