package skycube.app.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** Turns the lines of a log into the lines of JSON that a site takes. */
interface LineFormat {
    LineFormat JSON = lines -> lines;

    byte[] toJsonLines(byte[] lines);

    /** Whether a site might save one of these lines. It saves none without a time, such as a header or a blank line. */
    default boolean hasRecord(byte[] lines) {
        return new String(toJsonLines(lines), ISO_8859_1).contains("\"ts\"");
    }
}
