package skycube.shipper.accounting;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.formats.ParsedLine;
import skycube.shipper.follow.RawLineChunk;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.state.LogAcceptanceStates;
import skycube.shipper.state.PendingBatch;

/** Makes a batch of the logs' lines, and leaves out a new log's past. */
public final class BatchAssembler {
    private static final Logger LOG = LoggerFactory.getLogger(BatchAssembler.class);

    private final LineFormat format;
    private final OldLinesPolicy oldLines;
    private final LogAcceptanceStates acceptance;
    private final Set<String> logsWithSkippedLines = new HashSet<>();

    public BatchAssembler(LineFormat format, OldLinesPolicy oldLines, LogAcceptanceStates acceptance) {
        this.format = format;
        this.oldLines = oldLines;
        this.acceptance = acceptance;
    }

    /** @throws ShipperStopException if the lines are a log's past, and the operator has not said what to do with that */
    public PendingBatch of(List<RawLineChunk> parts) {
        var body = new BodyWriter();
        for (RawLineChunk part : parts) {
            LineFormat reader = part.formatOr(format).fresh();
            LineBoundaries.forwards(part.lines()).forEach(line -> body.add(unlessSkipped(reader.parse(line), part)));
        }
        return new PendingBatch(body.compress(), parts, RawLineChunk.marksDue(parts));
    }

    private ParsedLine unlessSkipped(ParsedLine parsed, RawLineChunk part) {
        return parsed instanceof ParsedLine.Request(byte[] json) && isSkipped(json, part.log())
                ? new ParsedLine.NoRequest()
                : parsed;
    }

    private boolean isSkipped(byte[] record, String log) {
        OptionalLong pastBefore = oldLines == OldLinesPolicy.SEND ? OptionalLong.empty() : acceptance.pastBefore(log);
        Optional<Long> time = pastBefore.isPresent() ? LineFormat.millisOfRecord(record) : Optional.empty();
        if (time.isEmpty() || time.get() >= pastBefore.getAsLong()) {
            return false;
        }
        if (oldLines == OldLinesPolicy.REFUSE) {
            throw new ShipperStopException(("%s is new to this shipper, and has lines that are over an hour old,"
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
