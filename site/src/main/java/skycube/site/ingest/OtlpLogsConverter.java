package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Schema;
import skycube.formats.LineFormat;
import skycube.site.ingest.OtlpMessageReader.Member;

/**
 * Turns an OpenTelemetry {@code ExportLogsServiceRequest} into lines, one for each log record. A field comes from the
 * record's attribute of that name, or else from its body's map, or else from its resource. A record that has no field
 * itself but a string for a body is taken to carry a line there, as collectors that follow files send it.
 *
 * <p>Every line repeats its resource's fields, so the lines can be far larger than the request. It pays for what it becomes.
 */
final class OtlpLogsConverter {
    /** An empty record takes two bytes to send and a hundred to hold. Collectors send 8,192 at a time. */
    private static final int MAX_RECORDS = 100_000;

    /** What a record, and each field of it, takes while it waits, beside the text that was paid for with the body. */
    private static final int RECORD_BYTES = 192;

    private static final int FIELD_BYTES = 64;

    /** No exporter's lines come near so many times the size of its request. */
    private static final int MAX_EXPANSION = 500;

    private static final int MAX_DEPTH = 4;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final List<String> OTHER_TIMES =
            LenientValueParser.TIME_MEMBERS.stream().skip(1).toList();
    /** It finds the members of every line that a format can read. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(
                    JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER,
                    JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
            .build();

    private final OtlpMessageReader in;
    private final Set<String> members;
    private final List<String> columns;
    /** The members, and those that only show whether a record is a request. */
    private final List<String> names;
    /** The names, and each one's ends after a dot, which the entries of nested maps may have. */
    private final Map<String, String> wanted = new HashMap<>();

    private final RequestMemoryBudget.Share share;
    private final BudgetedBytes lines;
    private int recordCount;

    /** Stands for an attribute that is there without a value. Any other place that has the field comes first. */
    private enum Empty {
        VALUE
    }

    /** What an {@code AnyValue} held: a Long, a Double, a Boolean, the bytes of a string, {@link Empty}, or null for a map. */
    private static final class Value {
        @Nullable
        Object held;
    }

    private static final class LogRecord {
        final Map<String, Object> fields = new HashMap<>();
        final Value body = new Value();
        long timeNanos;
        long observedNanos;

        void addMissing(String name, Object value) {
            fields.merge(name, value, (own, other) -> own == Empty.VALUE ? other : own);
        }

        boolean hasOwnValues(Set<String> members) {
            return fields.entrySet().stream()
                    .anyMatch(field -> field.getValue() != Empty.VALUE
                            && members.contains(field.getKey())
                            && !OTHER_TIMES.contains(field.getKey()));
        }

        /** It is 0 if the record has no time. */
        long millis() {
            return (timeNanos != 0 ? timeNanos : observedNanos) / NANOS_PER_MILLI;
        }
    }

    private OtlpLogsConverter(OtlpMessageReader in, LineSyntax syntax, Schema schema, RequestMemoryBudget.Share share) {
        this.share = share;
        this.lines = new BudgetedBytes(share);
        this.in = in;
        members = syntax.members(schema);
        columns = schema.fields().stream().map(field -> field.name()).toList();
        Set<String> ofMessages = syntax.mapping() instanceof LineFormat format ? format.fieldsOfMessages() : Set.of();
        names = Stream.concat(members.stream(), ofMessages.stream())
                .distinct()
                .sorted()
                .toList();
        for (String name : names) {
            Stream.iterate(
                            name,
                            end -> !end.isEmpty(),
                            end -> end.contains(".") ? end.substring(end.indexOf('.') + 1) : "")
                    .forEach(end -> wanted.put(end, end));
        }
    }

    static InputStream toLines(OtlpMessageReader in, LineSyntax syntax, Schema schema, RequestMemoryBudget.Share share)
            throws IOException {
        var logs = new OtlpLogsConverter(in, syntax, schema, share);
        in.request(new Member(1, "resourceLogs", logs::readResourceLogs));
        share.growFor((int) logs.lines.length()); // They are parsed like a body of that length.
        return logs.lines.replay();
    }

    /** The resource may come after its records, so they wait for it. */
    private void readResourceLogs() throws IOException {
        var resource = new HashMap<String, Object>();
        var records = new ArrayList<LogRecord>();
        var attributes = new Member(1, "attributes", () -> readAttribute(resource, 0));
        var logRecords = new Member(2, "logRecords", () -> records.add(readRecord()));
        in.message(
                new Member(1, "resource", () -> in.message(attributes)),
                new Member(2, "scopeLogs", () -> in.message(logRecords)));
        for (LogRecord record : records) {
            if (!record.hasOwnValues(members) && record.body.held instanceof byte[] line) {
                writeCarried(line, record.millis(), resource);
            } else {
                resource.forEach(record::addMissing);
                writeFields(record);
            }
            lines.write('\n');
            if (lines.length() > MAX_EXPANSION * in.bytesRead()) {
                throw new BodyException(
                        BodyException.Reason.TOO_LARGE,
                        "with their resource's fields, the records are over %d times as large as the request"
                                .formatted(MAX_EXPANSION));
            }
        }
    }

    private LogRecord readRecord() throws IOException {
        if (++recordCount > MAX_RECORDS) {
            throw new BodyException(
                    BodyException.Reason.TOO_LARGE, "a request may hold " + MAX_RECORDS + " log records at most");
        }
        share.growBy(RECORD_BYTES);
        var record = new LogRecord();
        var inBody = new HashMap<String, Object>();
        var entries = new Member(1, "values", () -> readAttribute(inBody, 0));
        in.message(
                new Member(1, "timeUnixNano", () -> record.timeNanos = in.fixedInteger()),
                new Member(11, "observedTimeUnixNano", () -> record.observedNanos = in.fixedInteger()),
                new Member(6, "attributes", () -> readAttribute(record.fields, 0)),
                new Member(
                        5,
                        "body",
                        () -> in.message(
                                new Member(1, "stringValue", () -> record.body.held = in.text()),
                                new Member(6, "kvlistValue", () -> in.message(entries)))));
        inBody.forEach(record::addMissing);
        return record;
    }

    /** The entries of a map get the map's name and a dot before their own. */
    private void readAttribute(Map<String, Object> into, int depth) throws IOException {
        var key = new Value();
        var value = new Value();
        var nested = new HashMap<String, Object>();
        value.held = Empty.VALUE;
        in.message(
                new Member(1, "key", () -> key.held = new String(in.text(), UTF_8)),
                new Member(2, "value", () -> readValue(value, nested, depth)));
        if (key.held instanceof String name) {
            keep(name, value.held, into, depth);
            for (Map.Entry<String, Object> entry : nested.entrySet()) {
                keep(name + "." + entry.getKey(), entry.getValue(), into, depth);
            }
        }
    }

    /** An array stands for its first element. */
    private void readValue(Value value, Map<String, Object> nested, int depth) throws IOException {
        var entries = new Member(1, "values", depth < MAX_DEPTH ? () -> readAttribute(nested, depth + 1) : in::message);
        var takesElement = new AtomicBoolean(depth < MAX_DEPTH);
        var elements = new Member(1, "values", () -> {
            if (takesElement.getAndSet(false)) {
                readValue(value, nested, depth + 1);
            } else {
                in.message();
            }
        });
        in.message(
                new Member(1, "stringValue", () -> value.held = in.text()),
                new Member(2, "boolValue", () -> value.held = in.flag()),
                new Member(3, "intValue", () -> value.held = in.integer()),
                new Member(4, "doubleValue", () -> value.held = in.real()),
                new Member(5, "arrayValue", () -> in.message(elements)),
                new Member(6, "kvlistValue", () -> {
                    value.held = null;
                    in.message(entries);
                }),
                new Member(7, "bytesValue", () -> value.held = in.base64()));
    }

    /** All records share one copy of a name. */
    private void keep(String name, @Nullable Object value, Map<String, Object> into, int depth) throws BodyException {
        if (value != null && wanted.get(name) instanceof String shared && (depth > 0 || names.contains(name))) {
            share.growBy(FIELD_BYTES);
            into.put(shared, value);
        }
    }

    /** To JSON, a carriage return is the same as a line feed. A blank body must still count as a bad record. */
    private void writeCarried(byte[] body, long millis, Map<String, Object> resource) throws IOException {
        String line = new String(body, ISO_8859_1).stripTrailing().replace('\n', '\r');
        line = withColumnsOf(resource, line);
        boolean takesTime =
                millis != 0 && names.contains(LenientValueParser.OTLP_TIME) && line.endsWith("}") && line.contains(":");
        if (takesTime) {
            line = line.substring(0, line.length() - 1) + ",\"" + LenientValueParser.OTLP_TIME + "\":" + millis + "}";
        }
        lines.write((line.isEmpty() ? "{}" : line).getBytes(ISO_8859_1));
    }

    /** Gives a JSON object those of its resource's attributes that are named after a column, and that it lacks. */
    private String withColumnsOf(Map<String, Object> resource, String line) throws IOException {
        var missing = new HashMap<>(resource);
        missing.keySet().retainAll(columns);
        if (missing.isEmpty() || !line.endsWith("}") || !line.contains(":")) {
            return line;
        }
        try (JsonParser json = JSON.createParser(line.substring(Math.max(0, line.indexOf('{'))))) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                return line;
            }
            while (json.nextValue() != JsonToken.END_OBJECT) {
                missing.remove(json.currentName());
                json.skipChildren();
            }
        } catch (IOException _) {
            return line; // Whoever reads the line says what is wrong with it.
        }
        var added = new ByteArrayOutputStream();
        writeObject(missing, added);
        return missing.isEmpty()
                ? line
                : line.substring(0, line.length() - 1) + ","
                        + added.toString(ISO_8859_1).substring(1);
    }

    private void writeFields(LogRecord record) throws IOException {
        if (record.millis() != 0) {
            record.addMissing(LineLimits.TIME_FIELD, record.millis());
        }
        writeObject(record.fields, lines);
    }

    private void writeObject(Map<String, Object> fields, OutputStream out) throws IOException {
        try (JsonGenerator json = JSON.createGenerator(out)) {
            json.writeStartObject();
            for (String name : names) {
                if (fields.get(name) instanceof Object value) {
                    json.writeFieldName(name);
                    writeValue(value, json);
                }
            }
            json.writeEndObject();
        }
    }

    /** Some languages have no numbers but doubles, so a whole one passes for an integer. */
    private static void writeValue(Object value, JsonGenerator json) throws IOException {
        switch (value) {
            case byte[] text -> json.writeUTF8String(text, 0, text.length);
            case Boolean flag -> json.writeBoolean(flag);
            case Empty _ -> json.writeNull();
            case Double real when real != real.longValue() -> json.writeNumber(real);
            default -> json.writeNumber(((Number) value).longValue());
        }
    }
}
