package skycube.app.answers;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.sql.Row;

/** Writes rows that have the same columns. */
final class RowJson {
    private final List<SerializedString> columns;

    RowJson(List<String> columns) {
        this.columns = columns.stream().map(SerializedString::new).toList();
    }

    void write(Row row, JsonGenerator json) throws IOException {
        json.writeStartObject();
        boolean anyBounded = false;
        for (int i = 0; i < columns.size(); i++) {
            json.writeFieldName(columns.get(i));
            switch (row.values().get(i)) {
                case Row.Exact exact -> value(exact.value(), json);
                case Row.Bounded bounded -> {
                    value(bounded.estimate(), json);
                    anyBounded = true;
                }
            }
        }
        if (anyBounded) {
            writeBounds(row, json);
        }
        if (row.maybe()) {
            json.writeBooleanField("_maybe", true);
        }
        json.writeEndObject();
    }

    static void ends(Row.Bounded bounded, JsonGenerator json) throws IOException {
        json.writeStartArray();
        value(bounded.low(), json);
        value(bounded.high(), json);
        json.writeEndArray();
    }

    private void writeBounds(Row row, JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("_bounds");
        for (int i = 0; i < columns.size(); i++) {
            if (row.values().get(i) instanceof Row.Bounded bounded) {
                json.writeFieldName(columns.get(i));
                ends(bounded, json);
            }
        }
        json.writeEndObject();
    }

    private static void value(@Nullable Object value, JsonGenerator json) throws IOException {
        switch (value) {
            case null -> json.writeNull();
            case String text -> json.writeString(text);
            case Boolean flag -> json.writeBoolean(flag);
            case Row.Json(String text) -> json.writeRawValue(text);
            case Long number -> json.writeNumber(number);
            case Double number -> json.writeNumber(number);
            case BigInteger number -> json.writeNumber(number);
            default -> throw new IllegalStateException("a row holds a " + value.getClass());
        }
    }
}
