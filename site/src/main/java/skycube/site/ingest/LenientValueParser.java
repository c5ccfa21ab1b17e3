package skycube.site.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Schema;
import skycube.formats.LogValueParser;

/**
 * Parses the spellings that log agents may use and strict lines may not. Agents pass values on as the log had them:
 * numbers between quotes, a dash for no value, and times in any usual form, under the agent's own name for the time.
 */
final class LenientValueParser {
    /** {@link OtlpLogsConverter} adds it to a line that a log record carries. */
    static final String OTLP_TIME = "otlp_ts";

    /** The first of these that a line has is its time. After our own come those of Logstash, Vector and Fluent Bit. */
    static final List<String> TIME_MEMBERS =
            List.of(LineLimits.TIME_FIELD, "@timestamp", "timestamp", "date", OTLP_TIME);

    private LenientValueParser() {}

    static boolean isMissing(JsonParser json, Field field) throws IOException {
        return json.hasToken(JsonToken.VALUE_NULL)
                || (field.type() == Column.Type.INTEGER && LogValueParser.isMissing(json.getText()));
    }

    /** A request counts although it lacks a value, so a column that cannot be null gets what logs write for none. */
    static @Nullable Object standIn(Field field) {
        if (field.canBeNull()) {
            return null;
        }
        return field.type() == Column.Type.TEXT ? LogValueParser.NO_TEXT : Long.valueOf(0);
    }

    /** A sender writes a dash for missing text, since only the site knows whether the column is optional. */
    static Batch withNullsForDashes(Batch batch, Schema schema) {
        var columns = new ArrayList<>(batch.columns());
        for (Field field : schema.fields()) {
            if (field.isOptional()
                    && batch.values(field) instanceof Batch.Texts texts
                    && IntStream.range(0, texts.entries()).anyMatch(entry -> isDash(texts, entry))) {
                columns.set(field.index(), withNullsForDashes(texts, batch.size()));
            }
        }
        return new Batch(batch.size(), batch.times(), List.copyOf(columns));
    }

    private static Batch.Texts withNullsForDashes(Batch.Texts texts, int size) {
        var only = new Field("text", Column.Type.TEXT, 0, false, true);
        var column = new BatchBuilder(new Schema("", List.of(only), List.of()));
        for (int record = 0; record < size; record++) {
            int entry = texts.codes()[record];
            if (isDash(texts, entry)) {
                column.setNull(only);
            } else {
                column.text(only, texts.bytes(), texts.offsets()[entry], texts.offsets()[entry + 1]);
            }
            column.end(0);
        }
        return column.build().texts(only);
    }

    private static boolean isDash(Batch.Texts texts, int entry) {
        int from = texts.offsets()[entry];
        return texts.offsets()[entry + 1] == from + 1 && texts.bytes()[from] == '-';
    }
}
