package skycube.lab.audit;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;

/** One line of a recording, which is a {@link CompressedLineFile} of JSON. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
    @Type(RecordingEntry.Begun.class),
    @Type(RecordingEntry.Seen.class),
    @Type(RecordingEntry.Sample.class),
    @Type(RecordingEntry.Paged.class),
    @Type(RecordingEntry.ColdRead.class),
    @Type(RecordingEntry.ColdReadFailed.class),
    @Type(RecordingEntry.Broken.class),
    @Type(RecordingEntry.Ended.class)
})
public sealed interface RecordingEntry {
    String FILE_NAME = "recording.ndjson.zst";

    /** The first line. The others name hubs, queries and sites by their places in these lists. The unfollowed queries count on from the followed. */
    record Begun(List<String> hubs, List<RegisteredQuery> queries, List<RegisteredQuery> unfollowed, List<String> sites)
            implements RecordingEntry {
        RegisteredQuery query(int number) {
            return number < queries.size() ? queries.get(number) : unfollowed.get(number - queries.size());
        }
    }

    /**
     * An answer came.
     *
     * @param isSealed whether every site that it covers is complete, and none is missing
     * @param width the widest bounds of a whole number on the first page, in ten-thousandths of the upper bound
     * @param through for each site, the position covered, or {@link #MISSING} or {@link #RULED_OUT}
     */
    record Seen(long millis, int hub, int query, long start, State state, boolean isSealed, int width, long[] through)
            implements RecordingEntry {
        static final long MISSING = -1;
        static final long RULED_OUT = -2;
    }

    enum State {
        DEGRADED,
        EXACT,
        FINAL
    }

    /** An open answer, kept to be compared with the truth. */
    record Sample(int query, JsonNode answer) implements RecordingEntry {}

    /** The first page of an open answer took that long to fetch. */
    record Paged(long millis) implements RecordingEntry {}

    /** The newest windows of an unfollowed query were read, one after the other and the oldest first. */
    record ColdRead(long askedMillis, List<Seen> answers) implements RecordingEntry {}

    record ColdReadFailed(long askedMillis) implements RecordingEntry {}

    /** A violation that the recorder found by itself. */
    record Broken(String kind, String evidence) implements RecordingEntry {}

    /** The last line. Until then, silence means that the hubs sent nothing. */
    record Ended(long millis) implements RecordingEntry {}

    static void read(Path file, Consumer<RecordingEntry> reader) throws IOException {
        CompressedLineFile.read(file, line -> reader.accept(NodeHttpClient.JSON.readValue(line, RecordingEntry.class)));
    }
}
