package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import skycube.cube.Schema;
import skycube.formats.FormatWithDefaults;

/** Writes OTLP's log records as lines. Values come as {@link OtlpAttributeReader} gives them. */
final class OtlpLineWriter {
    /** It finds the members of every line that a format can read. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(
                    JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER,
                    JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
            .build();

    private final List<String> names;
    private final SerializedString[] quotedNames;
    private final int[] columnPlaces;
    private final boolean isMapped;
    private final boolean readsTimeOfRecord;
    private final BudgetedBytes lines;
    private final JsonGenerator json;

    OtlpLineWriter(List<String> names, boolean isMapped, Schema schema, RequestMemoryBudget.Share share)
            throws IOException {
        this.names = names;
        this.isMapped = isMapped;
        quotedNames = names.stream().map(SerializedString::new).toArray(SerializedString[]::new);
        columnPlaces = schema.fields().stream()
                .mapToInt(field -> names.indexOf(field.name()))
                .filter(place -> place >= 0)
                .toArray();
        readsTimeOfRecord = names.contains(LenientValueParser.OTLP_TIME);
        lines = new BudgetedBytes(share);
        json = JSON.createGenerator(lines).setRootValueSeparator(null);
    }

    long length() {
        return lines.length() + json.getOutputBuffered();
    }

    /** Ends the writing. */
    InputStream replay() throws IOException {
        json.close();
        return lines.replay();
    }

    void writeValues(@Nullable Object[] values) throws IOException {
        writeObject(values, json);
        json.writeRaw('\n');
    }

    /** To JSON, a carriage return is the same as a line feed. A blank body must still count as a bad record. */
    void writeCarried(byte[] body, long millis, @Nullable Object[] resource) throws IOException {
        String line = new String(body, ISO_8859_1).stripTrailing().replace('\n', '\r');
        if (line.endsWith("}") && line.contains(":")) {
            String time = millis != 0 && readsTimeOfRecord ? ",\"" + LenientValueParser.OTLP_TIME + "\":" + millis : "";
            line = line.substring(0, line.length() - 1) + (isMapped ? "" : lackingColumns(resource, line)) + time + "}";
        }
        json.flush();
        lines.write((line.isEmpty() ? "{}" : line).getBytes(ISO_8859_1));
        if (isMapped && !isEmpty(resource)) {
            lines.write(FormatWithDefaults.SEPARATOR);
            writeValues(resource);
        } else {
            lines.write('\n');
        }
    }

    /** As further members, those of its resource's attributes that are named after a column, and that a JSON object lacks. */
    private String lackingColumns(@Nullable Object[] resource, String line) throws IOException {
        @Nullable Object[] lacking = new Object[resource.length];
        for (int place : columnPlaces) {
            lacking[place] = resource[place];
        }
        if (isEmpty(lacking) || !dropMembersOf(line, lacking) || isEmpty(lacking)) {
            return "";
        }
        var object = new ByteArrayOutputStream();
        try (JsonGenerator members = JSON.createGenerator(object)) {
            writeObject(lacking, members);
        }
        return "," + new String(object.toByteArray(), 1, object.size() - 2, ISO_8859_1);
    }

    private static boolean isEmpty(@Nullable Object[] values) {
        return Arrays.stream(values).allMatch(Objects::isNull);
    }

    /** Returns false if the line is no object. Whoever reads it then says what is wrong with it. */
    private boolean dropMembersOf(String line, @Nullable Object[] values) {
        try (JsonParser members = JSON.createParser(line.substring(Math.max(0, line.indexOf('{'))))) {
            if (members.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            while (members.nextValue() != JsonToken.END_OBJECT) {
                int place = names.indexOf(members.currentName());
                if (place >= 0) {
                    values[place] = null;
                }
                members.skipChildren();
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void writeObject(@Nullable Object[] values, JsonGenerator out) throws IOException {
        out.writeStartObject();
        for (int place = 0; place < values.length; place++) {
            if (values[place] instanceof Object value) {
                out.writeFieldName(quotedNames[place]);
                writeValue(value, out);
            }
        }
        out.writeEndObject();
    }

    /** Some languages have no numbers but doubles, so a whole one passes for an integer. */
    private static void writeValue(Object value, JsonGenerator out) throws IOException {
        switch (value) {
            case byte[] text -> out.writeUTF8String(text, 0, text.length);
            case Boolean flag -> out.writeBoolean(flag);
            case OtlpAttributeReader.Empty _ -> out.writeNull();
            case Double real when real != real.longValue() -> out.writeNumber(real);
            default -> out.writeNumber(((Number) value).longValue());
        }
    }
}
