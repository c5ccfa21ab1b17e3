package skycube.app.answers;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Call;
import skycube.app.http.Json;
import skycube.hub.Answer;
import skycube.sql.Row;

/** One page of an answer, whose cursor is already good. It is rendered as it is written, on one line. */
public final class Page {
    private final @Nullable String query;
    private final Answer answer;
    private final int from;
    private final int to;
    private final @Nullable String cursor;
    private final RowText rows;
    private final Supplier<Pins.Hold> hold;

    Page(
            @Nullable String query,
            Answer answer,
            int from,
            int to,
            @Nullable String cursor,
            RowText rows,
            Supplier<Pins.Hold> hold) {
        this.query = query;
        this.answer = answer;
        this.from = from;
        this.to = to;
        this.cursor = cursor;
        this.rows = rows;
        this.hold = hold;
    }

    public void replyTo(Call call) throws IOException {
        var out = new BufferedOutputStream(call.stream("application/json"), 32 << 10);
        writeTo(out);
        out.flush();
    }

    /** Does not flush. */
    public void writeTo(OutputStream out) throws IOException {
        try (var _ = hold.get();
                JsonGenerator json = Json.MAPPER.createGenerator(out)) {
            json.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET).disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
            json.writeStartObject();
            writeHead(json);
            writeCoverage(json);
            json.writeArrayFieldStart("rows");
            json.flush();
            rows.write(answer, from, to, out);
            json.writeEndArray();
            json.writeNumberField("row_count", answer.rows().count());
            json.writeStringField("cursor", cursor);
            writeUnlisted(json);
            writeRollups(json);
            json.writeEndObject();
        }
    }

    private void writeHead(JsonGenerator json) throws IOException {
        json.writeStringField("query", query);
        json.writeObjectFieldStart("window");
        json.writeNumberField("start", answer.window().start());
        json.writeNumberField("end", answer.window().end());
        json.writeEndObject();
        json.writeStringField("revision", answer.revision());
        json.writeBooleanField("final", answer.isFinal());
        json.writeBooleanField("exact", answer.exact());
        writeNames("columns", answer.columns(), json);
    }

    private void writeCoverage(JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("sites");
        for (Answer.Coverage site : answer.sites()) {
            json.writeObjectFieldStart(site.site());
            json.writeNumberField("through", site.through());
            json.writeBooleanField("complete", site.complete());
            if (site.late() > 0) {
                json.writeNumberField("late", site.late());
            }
            if (!site.degradedBy().isEmpty()) {
                writeNames("degraded_by", AnswerPages.words(site.degradedBy()), json);
            }
            json.writeEndObject();
        }
        json.writeEndObject();
        writeNames("missing", answer.missing(), json);
        if (!answer.writtenOff().isEmpty()) {
            writeNames("written_off", answer.writtenOff(), json);
        }
    }

    private void writeUnlisted(JsonGenerator json) throws IOException {
        Map<String, Row.Bounded> unlisted = answer.unlisted();
        if (unlisted == null) {
            json.writeNullField("unlisted");
            return;
        }
        json.writeObjectFieldStart("unlisted");
        for (String column : answer.columns()) {
            Row.Bounded bounded = unlisted.get(column);
            if (bounded != null) {
                json.writeFieldName(column);
                RowJson.ends(bounded, json);
            }
        }
        json.writeEndObject();
    }

    private void writeRollups(JsonGenerator json) throws IOException {
        if (!answer.rollups().isEmpty()) {
            var writer = new RowJson(answer.rollupColumns());
            json.writeArrayFieldStart("rollups");
            for (Row row : answer.rollups()) {
                writer.write(row, json);
            }
            json.writeEndArray();
        }
    }

    private static void writeNames(String field, List<String> names, JsonGenerator json) throws IOException {
        json.writeArrayFieldStart(field);
        for (String name : names) {
            json.writeString(name);
        }
        json.writeEndArray();
    }
}
