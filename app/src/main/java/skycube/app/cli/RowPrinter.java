package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints flat JSON objects that all have the same keys, unchanged in value. CSV is RFC 4180, with null as nothing. */
final class RowPrinter {
    private static final int ROWS_PER_FLUSH = 1_000;
    private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",\r\n]|^$");

    enum Format {
        CSV,
        NDJSON
    }

    private final Format format;
    private final Terminal terminal;
    private final AtomicLong count = new AtomicLong();

    RowPrinter(Format format, Terminal terminal) {
        this.format = format;
        this.terminal = terminal;
    }

    void print(JsonNode row) {
        if (format == Format.CSV && count.get() == 0) {
            line(row.propertyStream().map(cell -> field(cell.getKey())));
        }
        line(
                format == Format.CSV
                        ? row.valueStream().map(cell -> cell.isNull() ? "" : field(cell.asText()))
                        : Stream.of(row.toString()));
        if (count.incrementAndGet() % ROWS_PER_FLUSH == 0) {
            flush();
        }
    }

    long count() {
        return count.get();
    }

    void flush() {
        terminal.requireReader();
    }

    private void line(Stream<String> fields) {
        terminal.out().write(fields.collect(Collectors.joining(",", "", "\n")));
    }

    private static String field(String text) {
        return NEEDS_QUOTES.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }
}
