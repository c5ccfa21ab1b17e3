package skycube.shipper.accounting;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.Json;
import skycube.formats.LineFormat;
import skycube.formats.Lines;
import skycube.formats.ParsedLine;
import skycube.shipper.follow.LogLines;
import skycube.shipper.refusal.Refusal;
import skycube.shipper.state.LogStandings;
import skycube.shipper.state.PendingBatch;

/**
 * Makes the body of a batch, with one line for each line of the logs, so that a receipt's numbers lead back to them. A
 * line that does not fit the format stays on this machine. The site gets the reason in its place, which it rejects,
 * counts and shows.
 */
public final class BatchBodies {
    private static final Logger LOG = LoggerFactory.getLogger(BatchBodies.class);

    private static final String REASON = "skycube_unfit";
    private static final byte[] REASON_START = ("{\"" + REASON + "\":").getBytes(UTF_8);
    /** It stands for each line that does not fit once the reasons have used up their room. */
    private static final byte[] NO_REASON = {'{', '}'};

    private static final int MAX_REASON_BYTES = 1 << 20;
    private static final byte[] BLANK = {};

    private final LineFormat format;
    private final OldLines oldLines;
    private final LogStandings standings;
    private final Set<String> logsWithSkippedLines = new HashSet<>();
    private int reasonBytes;

    public BatchBodies(LineFormat format, OldLines oldLines, LogStandings standings) {
        this.format = format;
        this.oldLines = oldLines;
        this.standings = standings;
    }

    /** @throws Refusal if the lines are a log's past, and the operator has not said what to do with that */
    public PendingBatch of(List<LogLines> parts) {
        var body = new ByteArrayOutputStream();
        reasonBytes = 0;
        for (LogLines part : parts) {
            Lines.forwards(part.lines()).forEach(line -> {
                body.writeBytes(bodyLineOf(line, part));
                body.write('\n');
            });
        }
        return new PendingBatch(
                Zstd.compress(body.toByteArray(), LogLines.ZSTD_LEVEL), parts, LogLines.marksDue(parts));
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

    private byte[] bodyLineOf(byte[] line, LogLines part) {
        return switch (part.formatOr(format).parse(line)) {
            case ParsedLine.NoRequest _ -> BLANK;
            case ParsedLine.Misfit(String reason, boolean _) -> standIn(reason);
            case ParsedLine.Request(byte[] json)
            when json.length >= Lines.MAX_LINE_BYTES -> standIn("the line is longer than a site takes");
            case ParsedLine.Request(byte[] json) -> isSkipped(json, part.log()) ? BLANK : json;
        };
    }

    private byte[] standIn(String reason) {
        byte[] line = reasonBytes < MAX_REASON_BYTES
                ? Json.object().put(REASON, reason).toString().getBytes(UTF_8)
                : NO_REASON;
        reasonBytes += line.length;
        return line;
    }

    private boolean isSkipped(byte[] record, String log) {
        OptionalLong pastBefore = oldLines == OldLines.SEND ? OptionalLong.empty() : standings.pastBefore(log);
        Optional<Long> time = pastBefore.isPresent() ? LineFormat.JSON.millisOfLine(record) : Optional.empty();
        if (time.isEmpty() || time.get() >= pastBefore.getAsLong()) {
            return false;
        }
        if (oldLines == OldLines.REFUSE) {
            throw new Refusal(("%s is new to this shipper, and has lines that are over an hour old,"
                            + " such as one of %s. The site would count them in"
                            + " the present window, or reject them if they are over 7 days old."
                            + " Start with --old-lines=skip to leave them out,"
                            + " or with --old-lines=send. If that time is wrong, mend the format")
                    .formatted(log, Instant.ofEpochMilli(time.get())));
        }
        if (logsWithSkippedLines.add(log)) {
            LOG.warn(
                    "Skipping the lines of {} from before {}, as --old-lines says",
                    log,
                    Instant.ofEpochMilli(pastBefore.getAsLong()));
        }
        return true;
    }
}
