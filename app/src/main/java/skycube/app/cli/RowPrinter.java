package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Prints flat JSON objects that all have the same keys. NDJSON keeps every value as it is. CSV is RFC 4180, with null as
 * nothing, and with an apostrophe before any text that a spreadsheet would run as a formula.
 */
final class RowPrinter {
    private static final int ROWS_PER_FLUSH = 1_000;

    /** Some spreadsheets split at a semicolon or a tab too, and would run the rest of the text as a formula. */
    private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",;\t\r\n]|^$");

    /** Apostrophes before a formula count too, so that a reader can always take the added one off again. */
    private static final Pattern FORMULA = Pattern.compile("'*(?:[\\t\\r]|\\s*(?:[=+@]|-.))", Pattern.DOTALL);

    enum Format {
        CSV,
        NDJSON
    }

    private final Format format;
    private final Terminal terminal;
    private long count;

    RowPrinter(Format format, Terminal terminal) {
        this.format = format;
        this.terminal = terminal;
    }

    void print(JsonNode row) {
        if (format == Format.CSV && count == 0) {
            line(row.propertyStream().map(cell -> text(cell.getKey())));
        }
        line(format == Format.CSV ? row.valueStream().map(RowPrinter::cell) : Stream.of(row.toString()));
        if (++count % ROWS_PER_FLUSH == 0) {
            flush();
        }
    }

    void flush() {
        terminal.requireReader();
    }

    private void line(Stream<String> fields) {
        terminal.out().write(fields.collect(Collectors.joining(",", "", "\n")));
    }

    private static String cell(JsonNode value) {
        if (value.isTextual()) {
            return text(value.textValue());
        }
        return value.isNull() ? "" : field(value.toString());
    }

    private static String text(String text) {
        return field(FORMULA.matcher(text).lookingAt() ? "'" + text : text);
    }

    private static String field(String text) {
        return NEEDS_QUOTES.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }
}
