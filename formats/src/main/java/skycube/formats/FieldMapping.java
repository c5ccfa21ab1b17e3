package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a record of a line's fields. A request counts although it lacks a value, which is then null. */
record FieldMapping(List<Column> columns, RequestCondition condition) {
    static final String TIME = "ts";

    /** A site rejects longer text. A request that has such a value counts without it. */
    private static final int MAX_TEXT_BYTES = 16_384;

    /** @param needsAll whether it has a value only if each of its fields has one */
    record Source(Unit unit, List<String> fields, boolean needsAll) {}

    /**
     * It takes the first source that has a value, or else the default.
     *
     * @param isExpected whether lines of the right layout usually have its fields
     */
    record Column(
            String name, List<Source> sources, @Nullable Object otherwise, boolean isExpected) {
        Column readableBy(LineLayout layout) {
            List<Source> readable = sources.stream()
                    .filter(source -> source.fields.stream().allMatch(layout::has))
                    .toList();
            return new Column(name, readable, otherwise, isExpected && !readable.isEmpty());
        }
    }

    Set<String> fields() {
        Stream<String> ofColumns =
                columns.stream().flatMap(column -> column.sources.stream()).flatMap(source -> source.fields.stream());
        return Stream.concat(ofColumns, condition.fields()).collect(Collectors.toSet());
    }

    ParsedLine apply(LineLayout.Fields line) {
        var json = new StringBuilder(256);
        int absent = 0;
        for (Column column : columns) {
            Object value = valueOf(column, line);
            if (value == null
                    && (column.name.equals(TIME) || (isAbsent(column, line) && 2 * ++absent > expectedColumns()))) {
                return ParsedLine.Misfit.ofLayout(
                        "the line lacks the field from which the format takes " + column.name);
            }
            json.append(json.isEmpty() ? "{\"" : ",\"").append(column.name).append("\":");
            append(value == null ? column.otherwise : value, json);
        }
        byte[] record = json.append('}').toString().getBytes(UTF_8);
        return condition.holdsFor(line) ? new ParsedLine.Request(record) : new ParsedLine.NoRequest(record);
    }

    private long expectedColumns() {
        return columns.stream().filter(Column::isExpected).count();
    }

    /** A server may leave a few members out. A line that lacks most of them has another layout. */
    private static boolean isAbsent(Column column, LineLayout.Fields line) {
        return column.isExpected
                && column.sources.stream()
                        .flatMap(source -> source.fields.stream())
                        .allMatch(name -> line.get(name) == null);
    }

    private static @Nullable Object valueOf(Column column, LineLayout.Fields line) {
        for (Source source : column.sources) {
            var texts = new ArrayList<String>(source.fields.size());
            for (String name : source.fields) {
                if (line.get(name) instanceof String text && !LogValueParser.isMissing(text)) {
                    texts.add(text);
                }
            }
            Object value = texts.size() < (source.needsAll ? source.fields.size() : 1) ? "" : source.unit.read(texts);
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
