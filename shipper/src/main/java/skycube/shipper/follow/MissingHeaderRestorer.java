package skycube.shipper.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.formats.ParsedLine;
import skycube.shipper.files.FolderSearch;

/**
 * Gives their {@code #Fields} lines to lines that release 0.2.0 or another format has stored without them. It finds the lines in
 * their files. If those are gone, the lines get a header that leaves their columns unknown, and so they are kept.
 */
final class MissingHeaderRestorer {
    private final LineFormat format;
    private final FolderSearch folders;
    private final List<Path> logs;
    private final Set<Long> sample = new HashSet<>();
    private final Map<String, HeaderSearch> searchesByLog = new HashMap<>();

    /** Each has read the backlog's chunks of one file so far. */
    private final Map<String, LineFormat> readersByFile = new HashMap<>();

    /** Each has read a log's last chunk, if that had headers and no record. Such a chunk does not tell its file. */
    private final Map<String, LineFormat> openingsByLog = new HashMap<>();

    /** Each has read the headers that stand among a log's kept lines, since they were rejected too or an operator put them there. */
    private final Map<String, LineFormat> keptHeadersByLog = new HashMap<>();

    MissingHeaderRestorer(LineFormat format, FolderSearch folders, List<Path> logs) {
        this.format = format;
        this.folders = folders;
        this.logs = logs;
    }

    /** Takes the chunks in the order in which they are sent. Lines that an operator has stripped of their log stay as they are. */
    RawLineChunk complete(RawLineChunk chunk) throws IOException {
        if (chunk.log().isEmpty() || chunk.formatOr(format).isSelfContained(chunk.lines())) {
            return chunk;
        }
        byte[] lines = chunk.origin() == RawLineChunk.Origin.LOG ? ofOneFile(chunk) : ofAnyFiles(chunk);
        return new RawLineChunk(chunk.log(), lines, chunk.origin(), chunk.marks(), chunk.isMarkDue());
    }

    private byte[] ofOneFile(RawLineChunk chunk) throws IOException {
        if (requestsIn(chunk).findAny().isEmpty() && chunk.marks().isEmpty()) {
            return openingsByLog
                    .computeIfAbsent(chunk.log(), _ -> format.withUnknownColumns())
                    .withHeadersBefore(chunk.lines());
        }
        if (chunk.marks().isEmpty()) {
            return ofAnyFiles(chunk); // The format that stored it saw no record in its file.
        }
        String file = chunk.marks().getFirst() + " " + chunk.log();
        LineFormat reader = readersByFile.get(file);
        if (reader == null) {
            var found = searchOf(chunk).find(requestsIn(chunk).limit(1).collect(toSet()));
            LineFormat opening = openingsByLog.remove(chunk.log());
            reader = found.values().stream()
                    .map(format::after)
                    .findAny()
                    .orElseGet(() -> opening == null ? ofGoneFile(chunk) : opening);
            readersByFile.put(file, reader);
        }
        return reader.withHeadersBefore(chunk.lines());
    }

    private byte[] ofAnyFiles(RawLineChunk chunk) throws IOException {
        Map<Long, List<String>> found = searchOf(chunk).find(requestsIn(chunk).collect(toSet()));
        LineFormat kept = keptHeadersByLog.get(chunk.log());
        List<String> otherwise = (kept == null ? ofGoneFile(chunk) : kept).headers();
        List<String> written = List.of();
        var all = new ByteArrayOutputStream();
        for (byte[] line : LineBoundaries.forwards(chunk.lines()).toList()) {
            List<String> headers = found.getOrDefault(HeaderSearch.hashOf(line), otherwise);
            if (!headers.equals(written)) {
                headers.forEach(header -> all.writeBytes((header + "\n").getBytes(UTF_8)));
                written = headers;
            }
            all.writeBytes(line);
            if (LineFormat.mayBeHeader(line)) {
                kept = keptHeadersByLog.computeIfAbsent(chunk.log(), _ -> format.withUnknownColumns());
                kept.noteIfHeader(line);
                otherwise = kept.headers();
                written = List.of();
            }
        }
        return all.toByteArray();
    }

    private LineFormat ofGoneFile(RawLineChunk chunk) {
        return searchOf(chunk).hasOnlyLinesWithoutHeaders() ? format.fresh() : format.withUnknownColumns();
    }

    private Stream<Long> requestsIn(RawLineChunk chunk) {
        LineFormat reader = format.withUnknownColumns();
        return LineBoundaries.forwards(chunk.lines())
                .filter(line -> !(reader.parse(line) instanceof ParsedLine.NoRequest))
                .map(HeaderSearch::hashOf);
    }

    private HeaderSearch searchOf(RawLineChunk chunk) {
        return searchesByLog.computeIfAbsent(chunk.log(), name -> {
            List<Path> named =
                    logs.stream().filter(log -> log.toString().equals(name)).toList();
            return new HeaderSearch(folders, named.isEmpty() ? logs : named, format, sample);
        });
    }
}
