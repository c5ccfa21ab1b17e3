package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.ArrayList;
import java.util.HashSet;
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
        var json = new StringBuilder(192);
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
        return condition.holdsFor(line)
                ? new ParsedLine.Request(record)
                : new ParsedLine.NoRequest(record, condition.isUsers());
    }

    /** See {@link LineFormat#withDefaults}. */
    FieldMapping withDefaults(byte[] object) {
        var names = new HashSet<>(fields());
        columns.forEach(column -> names.add(column.name));
        var changed = new ArrayList<>(columns);
        new JsonLayout(names).split(object, fields -> {
            changed.replaceAll(column -> withDefault(column, fields));
            return new ParsedLine.NoRequest();
        });
        return new FieldMapping(changed, condition);
    }

    private static Column withDefault(Column column, LineLayout.Fields object) {
        Object value = valueOf(column, object);
        if (value == null && object.get(column.name) instanceof String text && !LogValueParser.isMissing(text)) {
            value = text;
        }
        return value == null ? column : new Column(column.name, column.sources, value, false);
    }

    private long expectedColumns() {
        return columns.stream().filter(Column::isExpected).count();
    }

    /** A server may leave a few members out. A line that lacks most of them has another layout. */
    private static boolean isAbsent(Column column, LineLayout.Fields line) {
        for (Source source : column.sources) {
            for (String name : source.fields) {
                if (line.get(name) != null) {
                    return false;
                }
            }
        }
        return column.isExpected;
    }

    private static @Nullable Object valueOf(Column column, LineLayout.Fields line) {
        for (Source source : column.sources) {
            List<String> texts = textsOf(source, line);
            Object value = texts.size() < (source.needsAll ? source.fields.size() : 1) ? "" : source.unit.read(texts);
            if (value instanceof String text ? !text.isEmpty() && fits(text) : (Long) value >= 0) {
                return value;
            }
        }
        return null;
    }

    private static List<String> textsOf(Source source, LineLayout.Fields line) {
        List<String> texts = List.of();
        for (int field = 0; field < source.fields.size(); field++) {
            if (line.get(source.fields.get(field)) instanceof String text && !LogValueParser.isMissing(text)) {
                texts = texts.isEmpty() ? List.of(text) : with(texts, text);
            }
        }
        return texts;
    }

    private static List<String> with(List<String> texts, String last) {
        var longer = new ArrayList<>(texts);
        longer.add(last);
        return longer;
    }

    private static boolean fits(String text) {
        return text.length() <= MAX_TEXT_BYTES / 3 || text.getBytes(UTF_8).length <= MAX_TEXT_BYTES;
    }

    private static boolean needsNoEscape(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (text.charAt(at) < ' ' || text.charAt(at) == '"' || text.charAt(at) == '\\') {
                return false;
            }
        }
        return true;
    }

    private static void append(@Nullable Object value, StringBuilder json) {
        if (value instanceof String text) {
            json.append('"');
            if (needsNoEscape(text)) {
                json.append(text);
            } else {
                JsonStringEncoder.getInstance().quoteAsString(text, json);
            }
            json.append('"');
        } else if (value instanceof Long number) {
            json.append((long) number);
        } else {
            json.append(value);
        }
    }
}
