package skycube.shipper.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import skycube.formats.LineFormat;
import skycube.shipper.follow.RawLineChunk;

/**
 * Turns the rows of a {@link RejectedLineStore} back into chunks, in their order. The headers that the shipper has kept hold only
 * for the lines that it kept at the same time, so all other lines go into chunks without headers.
 */
final class RejectedRowReader {
    private static final int COLUMNS = 4;

    private record Kind(String log, boolean hasHeaders) {}

    private final LineFormat format;
    private final Map<String, LineFormat> readersByLog = new HashMap<>();
    private final Map<String, String> timeOfHeadersByLog = new HashMap<>();

    RejectedRowReader(LineFormat format) {
        this.format = format;
    }

    /** A row that an operator has cut down to its line is taken too. */
    List<RawLineChunk> chunksOf(byte[] rows) {
        var byKind = new LinkedHashMap<Kind, ByteArrayOutputStream>();
        for (String row : new String(rows, ISO_8859_1).split("\n")) {
            String[] cells = row.split("\t", COLUMNS);
            boolean isWhole = cells.length == COLUMNS;
            String time = isWhole ? cells[0] : "";
            String log = isWhole ? new String(cells[1].getBytes(ISO_8859_1), UTF_8) : "";
            byte[] line = ((isWhole ? cells[COLUMNS - 1] : row) + "\n").getBytes(ISO_8859_1);
            if (!isWhole || format.isSelfContained(line)) {
                timeOfHeadersByLog.put(log, time);
            }
            var kind = new Kind(log, time.equals(timeOfHeadersByLog.get(log)));
            byKind.computeIfAbsent(kind, _ -> new ByteArrayOutputStream()).writeBytes(line);
        }
        return byKind.entrySet().stream()
                .map(each -> chunkOf(each.getKey(), each.getValue().toByteArray()))
                .toList();
    }

    private RawLineChunk chunkOf(Kind kind, byte[] lines) {
        LineFormat reader = readersByLog.computeIfAbsent(kind.log, _ -> format.fresh());
        return new RawLineChunk(
                kind.log, kind.hasHeaders ? reader.withHeadersBefore(lines) : lines, RawLineChunk.Origin.REJECTED);
    }
}
