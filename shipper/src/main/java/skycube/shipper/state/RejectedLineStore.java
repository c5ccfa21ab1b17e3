package skycube.shipper.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.FileOperations;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogFinder;
import skycube.shipper.follow.BatchLines;

/**
 * The lines that did not count, as their logs had them, in files that an operator can read and the shipper can send again.
 *
 * <pre>
 * rejected/2027-01-08.tsv                 for each line: when it was kept, its log, why, and the line, with tabs between
 * rejected/2027-01-08.perhaps-saved.tsv   likewise the lines of which a receipt did not tell. They are never sent again
 * </pre>
 *
 * <p>A line is here or in the batch or in the backlog, and after a crash never in two of them. Before a file changes, the checkpoint
 * notes the length at which the file agrees with it, and a start cuts the file to that.
 */
public final class RejectedLineStore {
    private static final Logger LOG = LoggerFactory.getLogger(RejectedLineStore.class);

    /** A site takes no line that is older than seven days, and these hold clients' addresses. */
    private static final Duration RETENTION = Duration.ofDays(8);

    private static final String SUFFIX = ".tsv";
    private static final String DOUBTFUL_SUFFIX = ".perhaps-saved" + SUFFIX;

    /** @param line with its line feed */
    public record Entry(String log, String reason, byte[] line, boolean mayBeSaved) {
        public static Entry ofHeader(String log, String header) {
            return new Entry(log, "it names the columns of the next lines", (header + "\n").getBytes(UTF_8), false);
        }
    }

    private final Path folder;
    private final ShipperCheckpoint checkpoint;

    public RejectedLineStore(Path state, ShipperCheckpoint checkpoint) throws IOException {
        this.folder = state.resolve("rejected");
        this.checkpoint = checkpoint;
        applyCuts();
    }

    public Path folder() {
        return folder;
    }

    /** Takes lines of the pending batch. They stay here only if the caller now ends that batch and saves the checkpoint. */
    public void add(List<Entry> entries, Instant now) throws IOException {
        FileOperations.makeFolder(folder);
        String day = LocalDate.ofInstant(now, ZoneOffset.UTC).toString();
        Map<String, List<Entry>> byFile = entries.stream()
                .collect(Collectors.groupingBy(entry -> day + (entry.mayBeSaved() ? DOUBTFUL_SUFFIX : SUFFIX)));
        for (String name : byFile.keySet()) {
            checkpoint.cuts().put(name, Files.exists(folder.resolve(name)) ? Files.size(folder.resolve(name)) : 0);
        }
        checkpoint.save();
        for (var file : byFile.entrySet()) {
            append(folder.resolve(file.getKey()), file.getValue(), now);
        }
        FileOperations.sync(folder);
        checkpoint.cuts().clear();
    }

    /** Moves the lines to the front of the backlog, and saves the checkpoint. */
    public void sendAgain(LineFormat format) throws IOException {
        var reader = new RejectedRowReader(format);
        ReadAheadSpoolFile spoolFile = checkpoint.spoolFile();
        long laterLinesEnd = spoolFile.range().end();
        for (Path file : files()) {
            if (!file.toString().endsWith(DOUBTFUL_SUFFIX)) {
                LOG.info("Sending the lines of {} again", file);
                copyToBacklog(file, spoolFile, reader);
                checkpoint.cuts().put(LogFinder.nameOf(file), 0L);
            }
        }
        if (!checkpoint.cuts().isEmpty()) {
            spoolFile.moveToEnd(laterLinesEnd, _ -> true);
            checkpoint.save();
            applyCuts();
        }
        checkpoint.save();
    }

    public boolean isFull(long maxBytes) throws IOException {
        long bytes = files().stream()
                .mapToLong(file -> file.toFile().length())
                .sum(); // An operator may delete one at any time.
        return bytes > 0 && StateDiskQuota.isUsedUp(bytes, maxBytes, folder);
    }

    public void deleteExpired(Instant now) throws IOException {
        for (Path file : files()) {
            if (file.toFile().lastModified() < now.minus(RETENTION).toEpochMilli() && Files.deleteIfExists(file)) {
                LOG.warn("Deleted {}, whose lines are now too old for a site to take", file);
            }
        }
    }

    private List<Path> files() throws IOException {
        return Files.notExists(folder)
                ? List.of()
                : FileOperations.list(folder).stream()
                        .filter(file -> file.toString().endsWith(SUFFIX))
                        .sorted()
                        .toList();
    }

    private void applyCuts() throws IOException {
        for (Path file : files()) {
            Long length = checkpoint.cuts().get(LogFinder.nameOf(file));
            if (length != null && length == 0) {
                Files.delete(file);
                FileOperations.sync(folder);
            } else if (length != null) {
                try (FileChannel channel = FileChannel.open(file, WRITE)) {
                    channel.truncate(length).force(true);
                }
            }
        }
        checkpoint.cuts().clear();
    }

    private static void append(Path file, List<Entry> entries, Instant now) throws IOException {
        String time = now.toString();
        try (var out = new BufferedOutputStream(Files.newOutputStream(file, CREATE, APPEND))) {
            for (Entry entry : entries) {
                out.write(String.join("\t", time, cell(entry.log()), cell(entry.reason()), "")
                        .getBytes(UTF_8));
                out.write(entry.line());
            }
        }
        FileOperations.sync(file);
    }

    private static String cell(String text) {
        return text.replace('\t', ' ').replace('\n', ' ');
    }

    private static void copyToBacklog(Path file, ReadAheadSpoolFile spoolFile, RejectedRowReader reader)
            throws IOException {
        long size = Files.size(file);
        for (long offset = 0; offset < size; ) {
            byte[] rows = FileOperations.read(file, offset, (int) Math.min(size - offset, LineBoundaries.BATCH_BYTES));
            if (LineBoundaries.wholeLength(rows) > 0) {
                rows = Arrays.copyOf(rows, LineBoundaries.wholeLength(rows));
            } else {
                rows = FileOperations.read(file, offset, (int)
                        Math.min(size - offset, LineBoundaries.MAX_LINE_BYTES + LineBoundaries.BATCH_BYTES));
                rows = Arrays.copyOf(rows, LineBoundaries.end(rows, 0));
            }
            spoolFile.append(new BatchLines(reader.chunksOf(rows), BatchLines.UNKNOWN));
            offset += rows.length;
        }
    }
}
