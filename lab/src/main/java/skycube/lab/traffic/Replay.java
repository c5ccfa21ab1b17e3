package skycube.lab.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The requests of an NDJSON file in their order, over and over, at whatever times they are asked for. */
public final class Replay implements RequestSource {
    private final List<Request> requests;
    private int next;

    private Replay(List<Request> requests, int first) {
        this.requests = requests;
        next = first;
    }

    /** Holds the whole file in memory. Each stream starts at another place in it. */
    public static Replay of(Path file, int stream) throws IOException {
        var requests = new ArrayList<Request>();
        try (MappingIterator<JsonNode> lines =
                new ObjectMapper().readerFor(JsonNode.class).readValues(file.toFile())) {
            while (lines.hasNextValue()) {
                requests.add(request(lines.nextValue()));
            }
        }
        if (requests.isEmpty()) {
            throw new IOException(file + " holds no records");
        }
        return new Replay(requests, (int) (stream * 0.618 % 1 * requests.size()));
    }

    /** The same requests from that one on, which counts from 0 and goes round the file. */
    public Replay from(long request) {
        return new Replay(requests, (int) (request % requests.size()));
    }

    @Override
    public Request next(long timeMillis) {
        Request request = requests.get(next);
        next = (next + 1) % requests.size();
        return request;
    }

    private static Request request(JsonNode line) {
        return new Request(
                line.required("domain").asText().getBytes(UTF_8),
                line.required("path").asText().getBytes(UTF_8),
                line.required("status").asInt(),
                line.required("bytes").asLong(),
                line.required("latency_us").asLong());
    }
}
