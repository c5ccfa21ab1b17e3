package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.Span;
import skycube.lab.client.Standing;

/** The first page of an answer that a recording has kept, with its query. */
record OpenAnswer(Standing query, JsonNode answer) {
    static List<OpenAnswer> readAll(Path recording) throws IOException {
        var samples = new ArrayList<OpenAnswer>();
        var followed = new ArrayList<Standing>();
        Event.read(recording, event -> {
            if (event instanceof Event.Begun begun) {
                followed.addAll(begun.queries());
            } else if (event instanceof Event.Sample sample) {
                samples.add(new OpenAnswer(followed.get(sample.query()), sample.answer()));
            }
        });
        return samples;
    }

    Span window() {
        return query.window(answer.at("/window/start").asLong());
    }
}
