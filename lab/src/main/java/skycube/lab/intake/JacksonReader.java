package skycube.lab.intake;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Schema;

/**
 * The reader that lost: Jackson's streaming parser at its fastest, one over the whole body. It trusts its input, so a
 * version fit for use, which had to go on after a bad line, would be slower still.
 */
final class JacksonReader {
    private final JsonFactory factory = new JsonFactory();
    private final Map<String, Field> fields;
    private final BatchBuilder records;

    JacksonReader(Schema schema) {
        fields = schema.fields().stream().collect(Collectors.toMap(Field::name, field -> field));
        records = new BatchBuilder(schema);
    }

    Batch read(byte[] body) throws IOException {
        try (JsonParser json = factory.createParser(body)) {
            while (json.nextToken() != null) {
                readRecord(json);
            }
        }
        return records.build();
    }

    private void readRecord(JsonParser json) throws IOException {
        long time = 0;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            Field field = fields.get(name);
            if (field != null && field.type() == Column.Type.TEXT) {
                records.text(field, json.getText());
            } else if (field != null) {
                records.integer(field, json.getLongValue());
            } else if (name.equals("ts")) {
                time = json.getLongValue();
            } else {
                json.skipChildren();
            }
        }
        records.end(time);
    }
}
