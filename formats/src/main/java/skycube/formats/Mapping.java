package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes a record of a line's fields. A request counts although it lacks a value, which is then null. */
record Mapping(List<Column> columns) {
    static final String TIME = "ts";

    /** A site rejects longer text. A request that has such a value counts without it. */
    private static final int MAX_TEXT_BYTES = 16_384;

    private static final Set<String> NO_VALUE = Set.of("", "-", "(null)");

    record Source(Unit unit, List<String> fields) {}

    /** It takes the first source that has a value, or else the default. */
    record Column(
            String name, List<Source> sources, @Nullable Object otherwise) {}

    ParsedLine apply(Layout.Fields line) {
        var json = new StringBuilder(256);
        int absent = 0;
        for (Column column : columns) {
            Object value = valueOf(column, line);
            if (value == null
                    && (column.name.equals(TIME) || (isAbsent(column, line) && 2 * ++absent > columns.size()))) {
                return ParsedLine.Misfit.ofLayout("the line lacks the field from which --format takes " + column.name);
            }
            json.append(json.isEmpty() ? "{\"" : ",\"").append(column.name).append("\":");
            append(value == null ? column.otherwise : value, json);
        }
        return new ParsedLine.Request(json.append('}').toString().getBytes(UTF_8));
    }

    /** A server may leave a few members out. A line that lacks most of them has another layout. */
    private static boolean isAbsent(Column column, Layout.Fields line) {
        return !column.sources.isEmpty()
                && column.sources.stream()
                        .flatMap(source -> source.fields.stream())
                        .allMatch(name -> line.get(name) == null);
    }

    private static @Nullable Object valueOf(Column column, Layout.Fields line) {
        for (Source source : column.sources) {
            var texts = new ArrayList<String>(source.fields.size());
            for (String name : source.fields) {
                if (line.get(name) instanceof String text && !NO_VALUE.contains(text)) {
                    texts.add(text);
                }
            }
            Object value = texts.isEmpty() ? "" : source.unit.read(texts);
            if (value instanceof String text ? !text.isEmpty() && fits(text) : (Long) value >= 0) {
                return value;
            }
        }
        return null;
    }

    private static boolean fits(String text) {
        return text.length() <= MAX_TEXT_BYTES / 3 || text.getBytes(UTF_8).length <= MAX_TEXT_BYTES;
    }

    private static void append(@Nullable Object value, StringBuilder json) {
        if (value instanceof String text) {
            JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
            json.append('"');
        } else {
            json.append(value);
        }
    }
}
