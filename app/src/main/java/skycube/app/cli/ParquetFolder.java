package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.cube.FileOperations;
import skycube.cube.Span;

/**
 * The Parquet files of one site's records or one query's finals, named {@code SOURCE.START-END.parquet}. A file holds all the rows of its
 * span. An export skips the time that files cover already, so it can be repeated or resumed with any span, and no row is there twice.
 * A span without rows is covered by an empty file {@code .SOURCE.START-END.empty}, or it would be asked for again after it has expired.
 */
final class ParquetFolder implements Closeable {
    interface Rows {
        /**
         * Hands over the rows from the start of the span on, as far as they can no longer change.
         *
         * @return the time up to which it has handed them over, which may be the span's start
         */
        long export(Span span, Consumer<JsonNode> sink);
    }

    private final Path folder;
    private final String source;
    private final FileChannel lock;
    /** The end of each file's span, by its start. */
    private final NavigableMap<Long, Long> covered = new TreeMap<>();

    private boolean hasFilesOfOtherId;

    /** @param id a query's, and empty for a site. A deleted query of the same name covers time too, or a sum over the folder would count that twice */
    ParquetFolder(Path folder, String source, String id) throws IOException {
        this.folder = Files.createDirectories(folder);
        String encoded = FailoverClient.encode(source);
        this.source = id.isEmpty() ? encoded : encoded + "." + id;
        lock = FileChannel.open(
                folder.resolve("." + this.source + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another export of " + source + " is writing there");
        }
        var name = Pattern.compile("\\.?" + Pattern.quote(encoded) + (id.isEmpty() ? "()" : "\\.(\\w+)")
                + "\\.(\\d{1,18})-(\\d{1,18})\\.(parquet|empty)");
        FileOperations.list(folder).stream()
                .map(file -> name.matcher(file.toFile().getName()))
                .filter(Matcher::matches)
                .forEach(file -> {
                    hasFilesOfOtherId |= !file.group(1).equals(id);
                    covered.merge(Long.valueOf(file.group(2)), Long.valueOf(file.group(3)), Math::max);
                });
        // The files of two queries may lie within each other.
        long end = Long.MIN_VALUE;
        for (Map.Entry<Long, Long> file : covered.entrySet()) {
            end = Math.max(end, file.getValue());
            file.setValue(end);
        }
    }

    boolean hasFilesOfOtherId() {
        return hasFilesOfOtherId;
    }

    /**
     * Writes the files that the span lacks.
     *
     * @param fileMillis no file reaches across a multiple of this
     * @param stepMillis how much is left out where there are no lasting rows to be had
     */
    void fill(Span span, long fileMillis, long stepMillis, Rows rows) throws IOException {
        for (long start = firstLacking(span.start()); start < span.end(); ) {
            long nextFile = Objects.requireNonNullElse(covered.higherKey(start), Long.MAX_VALUE);
            long end = Math.min(Math.min(span.end(), nextFile), (start / fileMillis + 1) * fileMillis);
            try (var file = new ParquetFile(folder, source)) {
                long reached = rows.export(new Span(start, end), file::add);
                String name = source + "." + start + "-" + reached;
                if (file.hasRows()) {
                    file.publishAs(folder.resolve(name + ".parquet"));
                } else if (reached > start) {
                    Files.createFile(folder.resolve("." + name + ".empty"));
                }
                start = firstLacking(Math.min(end, reached + stepMillis));
            }
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private long firstLacking(long from) {
        long time = from;
        while (covered.floorEntry(time) instanceof Map.Entry<Long, Long> file && file.getValue() > time) {
            time = file.getValue();
        }
        return time;
    }
}
