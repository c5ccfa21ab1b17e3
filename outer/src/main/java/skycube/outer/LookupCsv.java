package skycube.outer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a lookup's CSV, as RFC 4180 has it. An empty field is null, and a row without any value is skipped. */
final class LookupCsv implements Iterator<List<@Nullable String>> {
    private static final CsvFactory CSV = new CsvFactory();

    /** With this feature, Jackson also drops the spaces at the start of each line. */
    private static final CsvFactory TRIMMING_CSV = new CsvFactory().enable(CsvParser.Feature.SKIP_EMPTY_LINES);

    /** By their numbers from 1. Spaces alone are a value only in quotes, and Jackson does not say which fields had those. */
    private final BitSet unquotedLines = new BitSet();

    private final boolean skipsEmptiedRows;
    private final CsvParser parser;
    private @Nullable List<@Nullable String> next;
    private int nextLine;
    private int line;

    LookupCsv(String text, boolean isOfPresentFormat) {
        skipsEmptiedRows = isOfPresentFormat;
        Iterator<String> lines = text.lines().iterator();
        for (int number = 1; lines.hasNext(); number++) {
            unquotedLines.set(number, lines.next().indexOf('"') < 0);
        }
        try {
            parser = (isOfPresentFormat ? CSV : TRIMMING_CSV).createParser(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        next = read();
    }

    /** @throws IllegalArgumentException unless the bytes are UTF-8. A byte order mark is dropped */
    static String decode(byte[] bytes) {
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
            if (text.indexOf('\0') >= 0) {
                throw new CharacterCodingException();
            }
            return text.startsWith("\ufeff") ? text.substring(1) : text;
        } catch (CharacterCodingException _) {
            throw new IllegalArgumentException("the file is not UTF-8; save it as \"CSV UTF-8\"");
        }
    }

    /** The line on which the row that was given last begins. */
    int line() {
        return line;
    }

    @Override
    public boolean hasNext() {
        return next != null;
    }

    /** @throws IllegalArgumentException if the text is no CSV */
    @Override
    public List<@Nullable String> next() {
        List<@Nullable String> row = Optional.ofNullable(next).orElseThrow();
        line = nextLine;
        next = read();
        return row;
    }

    private @Nullable List<@Nullable String> read() {
        List<@Nullable String> row;
        do {
            row = readLine();
        } while (row != null && skipsEmptiedRows && row.stream().noneMatch(this::isValue));
        return row;
    }

    private boolean isValue(@Nullable String field) {
        return field != null && !(unquotedLines.get(nextLine) && field.chars().allMatch(character -> character == ' '));
    }

    private @Nullable List<@Nullable String> readLine() {
        try {
            if (parser.nextToken() != JsonToken.START_ARRAY) {
                return null;
            }
            var row = new ArrayList<@Nullable String>();
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                nextLine = row.isEmpty() ? parser.currentTokenLocation().getLineNr() : nextLine;
                row.add(parser.getText().isEmpty() ? null : parser.getText());
            }
            return row;
        } catch (IOException e) {
            String problem = e instanceof JsonProcessingException known ? known.getOriginalMessage() : e.toString();
            throw new IllegalArgumentException(
                    "line " + parser.currentLocation().getLineNr() + " is not CSV: " + problem);
        }
    }
}
