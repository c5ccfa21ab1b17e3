package skycube.shipper.accounting;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import skycube.cube.ByteWriter;
import skycube.formats.Json;
import skycube.formats.LineBoundaries;
import skycube.formats.ParsedLine;
import skycube.shipper.follow.RawLineChunk;

/**
 * Writes the body of one batch, with one line for each line of the logs, so that a receipt's numbers lead back to them. A
 * line that does not fit the format stays on this machine. The site gets the reason in its place, which it rejects,
 * counts and shows.
 */
public final class BodyWriter {
    private static final String REASON = "skycube_unfit";
    private static final byte[] REASON_START = ("{\"" + REASON + "\":").getBytes(UTF_8);
    /** It stands for each line that does not fit once the reasons have used up their room. */
    private static final byte[] NO_REASON = {'{', '}'};

    private static final int MAX_REASON_BYTES = 1 << 20;
    private static final byte[] BLANK = {};

    private final ByteWriter body = new ByteWriter();
    private int reasonBytes;

    public void add(ParsedLine parsed) {
        byte[] line = switch (parsed) {
            case ParsedLine.NoRequest _ -> BLANK;
            case ParsedLine.Misfit(String reason, boolean _) -> standIn(reason);
            case ParsedLine.Request(byte[] json) ->
                json.length < LineBoundaries.MAX_LINE_BYTES ? json : standIn("the line is longer than a site takes");
        };
        body.raw(line, 0, line.length).oneByte('\n');
    }

    public byte[] compress() {
        return Zstd.compress(body.toArray(), RawLineChunk.ZSTD_LEVEL);
    }

    /** Why the log's line did not fit, if this line of a body stands for such a one. */
    static Optional<String> reasonIn(byte[] bodyLine) {
        if (bodyLine.length == NO_REASON.length + 1 && Arrays.mismatch(bodyLine, NO_REASON) == NO_REASON.length) {
            return Optional.of("the line does not fit the format");
        }
        if (Arrays.mismatch(bodyLine, REASON_START) != REASON_START.length) {
            return Optional.empty();
        }
        try {
            JsonNode json = Json.MAPPER.readTree(bodyLine);
            return json.has("ts")
                    ? Optional.empty()
                    : Optional.of(json.path(REASON).asText());
        } catch (IOException _) {
            return Optional.empty(); // A log had that line, and the site judges it.
        }
    }

    private byte[] standIn(String reason) {
        byte[] line = reasonBytes < MAX_REASON_BYTES
                ? Json.object().put(REASON, reason).toString().getBytes(UTF_8)
                : NO_REASON;
        reasonBytes += line.length;
        return line;
    }
}
