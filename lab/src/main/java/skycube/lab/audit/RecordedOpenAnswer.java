package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.Span;
import skycube.lab.client.RegisteredQuery;

/** The first page of an answer that a recording has kept, with its query. */
record RecordedOpenAnswer(RegisteredQuery query, JsonNode answer) {
    static List<RecordedOpenAnswer> readAll(Path recording) throws IOException {
        var samples = new ArrayList<RecordedOpenAnswer>();
        var queries = new ArrayList<RegisteredQuery>();
        RecordingEntry.read(recording, event -> {
            if (event instanceof RecordingEntry.Begun begun) {
                queries.addAll(begun.queries());
                queries.addAll(begun.unfollowed());
            } else if (event instanceof RecordingEntry.Sample sample) {
                samples.add(new RecordedOpenAnswer(queries.get(sample.query()), sample.answer()));
            }
        });
        return samples;
    }

    Span window() {
        return query.window(answer.at("/window/start").asLong());
    }
}
