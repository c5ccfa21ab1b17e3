package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.site.ingest.OtlpSyntax.Member;

/**
 * Turns an OpenTelemetry {@code ExportLogsServiceRequest} into lines, one for each log record. A field comes from the
 * record's attribute of that name, or else from its body's map, or else from its resource. A record that has no field
 * itself but a string for a body is taken to carry a line of JSON there, as collectors that follow files send it.
 *
 * <p>Every line repeats its resource's fields, so a small request can make 16 MiB of them. It pays for what it becomes.
 */
final class OtlpLogs {
    /** An empty record takes two bytes to send and a hundred to hold. Collectors send 8,192 at a time. */
    private static final int MAX_RECORDS = 100_000;

    /** What a record, and each field of it, takes while it waits, beside the text that was paid for with the body. */
    private static final int RECORD_BYTES = 192;

    private static final int FIELD_BYTES = 64;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final JsonFactory JSON = new JsonFactory();

    private final OtlpSyntax in;
    private final List<String> names;
    private final Allowance.Share share;
    private final PaidBytes lines;
    private int recordCount;

    /** What an {@code AnyValue} held: a Long, a Double, the bytes of a string, or null for any other kind. */
    private static final class Value {
        @Nullable
        Object held;
    }

    private static final class LogRecord {
        final Map<String, Object> fields = new HashMap<>();
        final Value body = new Value();
        long timeNanos;
        long observedNanos;
    }

    private OtlpLogs(OtlpSyntax in, Schema schema, Allowance.Share share) {
        this.share = share;
        this.lines = new PaidBytes(share);
        this.in = in;
        this.names = Stream.concat(
                        Stream.of(Rules.TIME_FIELD), schema.fields().stream().map(Column::name))
                .toList();
    }

    static InputStream toLines(OtlpSyntax in, Schema schema, Allowance.Share share) throws IOException {
        var logs = new OtlpLogs(in, schema, share);
        in.request(new Member(1, "resourceLogs", logs::readResourceLogs));
        share.growFor((int) logs.lines.length()); // They are parsed like a body of that length.
        return logs.lines.replay();
    }

    /** The resource may come after its records, so they wait for it. */
    private void readResourceLogs() throws IOException {
        var resource = new HashMap<String, Object>();
        var records = new ArrayList<LogRecord>();
        var attributes = new Member(1, "attributes", () -> readAttribute(resource));
        var logRecords = new Member(2, "logRecords", () -> records.add(readRecord()));
        in.message(
                new Member(1, "resource", () -> in.message(attributes)),
                new Member(2, "scopeLogs", () -> in.message(logRecords)));
        for (LogRecord record : records) {
            if (record.fields.isEmpty() && record.body.held instanceof byte[] line) {
                writeCarried(line);
            } else {
                resource.forEach(record.fields::putIfAbsent);
                writeFields(record);
            }
            lines.write('\n');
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
        var entries = new Member(1, "values", () -> readAttribute(inBody));
        in.message(
                new Member(1, "timeUnixNano", () -> record.timeNanos = in.fixedInteger()),
                new Member(11, "observedTimeUnixNano", () -> record.observedNanos = in.fixedInteger()),
                new Member(6, "attributes", () -> readAttribute(record.fields)),
                new Member(
                        5,
                        "body",
                        () -> in.message(
                                new Member(1, "stringValue", () -> record.body.held = in.text()),
                                new Member(6, "kvlistValue", () -> in.message(entries)))));
        inBody.forEach(record.fields::putIfAbsent);
        return record;
    }

    private void readAttribute(Map<String, Object> into) throws IOException {
        var key = new Value();
        var value = new Value();
        in.message(
                new Member(1, "key", () -> key.held = new String(in.text(), UTF_8)),
                new Member(
                        2,
                        "value",
                        () -> in.message(
                                new Member(1, "stringValue", () -> value.held = in.text()),
                                new Member(3, "intValue", () -> value.held = in.integer()),
                                new Member(4, "doubleValue", () -> value.held = in.real()))));
        if (key.held instanceof String name && names.contains(name) && value.held != null) {
            share.growBy(FIELD_BYTES);
            into.put(names.get(names.indexOf(name)), value.held); // All records share one copy of the name.
        }
    }

    /** To JSON, a carriage return is the same as a line feed. A blank body must still count as a bad record. */
    private void writeCarried(byte[] line) throws IOException {
        if (new String(line, UTF_8).isBlank()) {
            lines.write("{}".getBytes(UTF_8));
            return;
        }
        for (int at = 0; at < line.length; at++) {
            line[at] = line[at] == '\n' ? (byte) '\r' : line[at];
        }
        lines.write(line);
    }

    private void writeFields(LogRecord record) throws IOException {
        long nanos = record.timeNanos != 0 ? record.timeNanos : record.observedNanos;
        if (nanos != 0) {
            record.fields.putIfAbsent(Rules.TIME_FIELD, nanos / NANOS_PER_MILLI);
        }
        try (JsonGenerator json = JSON.createGenerator(lines)) {
            json.writeStartObject();
            for (String name : names) {
                if (record.fields.get(name) instanceof Object value) {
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
            case Double real when real != real.longValue() -> json.writeNumber(real);
            default -> json.writeNumber(((Number) value).longValue());
        }
    }
}
