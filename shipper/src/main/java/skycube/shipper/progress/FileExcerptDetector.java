package skycube.shipper.progress;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogFile;

/**
 * Notices a file that was made of some lines of another, as by {@code grep 404 access.log > access.log.404}. A sample
 * cannot show that. Times can, since the files of one log follow each other, and a piece lies within its source.
 */
public final class FileExcerptDetector {
    /** Workers that flush once a second make neighbouring files overlap by this much, in whole seconds. */
    private static final long OVERLAP_MILLIS = 2_000;

    private final ProgressTable table;
    private final LineFormat format;
    private final Map<LogFile, Long> firstMillisOfArchives = new WeakHashMap<>();

    public FileExcerptDetector(ProgressTable table, LineFormat format) {
        this.table = table;
        this.format = format;
    }

    /**
     * Where the source can be read cheaply, it must hold the piece's lines. Otherwise times alone raise the doubt.
     *
     * @param lines those that follow the matching part of the file
     * @param all every file of the logs
     */
    public Optional<String> doubtAbout(LogFile file, FileMatch match, byte[] lines, List<LogFile> all)
            throws IOException {
        Optional<TimeSpan> times = file.isLive() || !file.hasName() || match.continuesText()
                ? Optional.empty()
                : TimeSpan.of(lines, format);
        if (times.isEmpty()) {
            return Optional.empty();
        }
        var plainKeys = new HashSet<Long>();
        for (LogFile other : all) {
            if (other != file
                    && !other.isCompressed()
                    && other.listed().log().equals(file.listed().log())) {
                plainKeys.add(other.content().key());
                if (!isCopyOf(other, match.sameUntil(), lines) && isPieceOf(other, lines, times.get())) {
                    return Optional.of(
                            doubt(file, "holds lines of " + other.listed().path()));
                }
            }
        }
        if (unreadArchiveAround(times.get(), file, all).orElse(null) instanceof LogFile archive
                && !isCopyOf(archive, match.sameUntil(), lines)
                && holdsFirstRecord(archive, LineBoundaries.forwards(lines))
                && isPieceOf(archive, lines, times.get())) {
            return Optional.of(doubt(file, "holds lines of " + archive.listed().path()));
        }
        return table.texts().stream()
                .filter(text -> text.isOfSameLogAs(file) && !plainKeys.contains(text.key()))
                .flatMap(text -> text.times().stream())
                .filter(source -> liesWithin(times.get(), source) && liesClearOfEnds(times.get(), source))
                .findFirst()
                .map(_ -> doubt(file, "has only lines from the time that another file of its log covers"));
    }

    /** The log's compressed file that began last before those times, if it is not read yet and was written after they began. */
    private Optional<LogFile> unreadArchiveAround(TimeSpan times, LogFile file, List<LogFile> all) throws IOException {
        var byFirstMillis = new TreeMap<Long, LogFile>();
        for (LogFile other : all) {
            if (other != file
                    && other.isCompressed()
                    && other.listed().log().equals(file.listed().log())
                    && other.listed().modified().toMillis() > times.firstMillis() + OVERLAP_MILLIS
                    && table.withFinishedArchive(other.fingerprint()).isEmpty()) {
                if (!firstMillisOfArchives.containsKey(other)) {
                    TimeSpan.firstIn(other, format).ifPresent(millis -> firstMillisOfArchives.put(other, millis));
                }
                byFirstMillis.put(firstMillisOfArchives.getOrDefault(other, Long.MAX_VALUE), other);
            }
        }
        return Optional.ofNullable(byFirstMillis.floorEntry(times.firstMillis()))
                .map(Map.Entry::getValue);
    }

    private static String doubt(LogFile file, String finding) {
        return file.listed().path() + " " + finding + ". It may be a piece of that file, such as grep makes";
    }

    /** Of two files with the same lines in the same places, each line is sent once as it is. */
    private static boolean isCopyOf(LogFile other, long offset, byte[] lines) throws IOException {
        byte[] there = other.content().blocking().read(offset, lines.length);
        return there.length > 0 && Arrays.equals(there, 0, there.length, lines, 0, there.length);
    }

    private boolean isPieceOf(LogFile other, byte[] lines, TimeSpan times) throws IOException {
        Optional<TimeSpan> source = TimeSpan.of(other, format);
        return source.isPresent()
                && liesWithin(times, source.get())
                && (liesClearOfEnds(times, source.get()) || hasVariedRequests(lines))
                && holdsFirstRecord(other, LineBoundaries.forwards(lines))
                && holdsFirstRecord(other, LineBoundaries.backwards(lines));
    }

    private static boolean liesWithin(TimeSpan piece, TimeSpan source) {
        return piece.firstMillis() >= source.firstMillis() - OVERLAP_MILLIS
                && piece.lastMillis() <= source.lastMillis() + OVERLAP_MILLIS;
    }

    private static boolean liesClearOfEnds(TimeSpan piece, TimeSpan source) {
        return piece.firstMillis() < source.lastMillis() - OVERLAP_MILLIS
                && piece.lastMillis() > source.firstMillis() + OVERLAP_MILLIS;
    }

    /** Neighbouring files can share lines only where requests repeat. */
    private boolean hasVariedRequests(byte[] lines) {
        List<String> requests = LineBoundaries.forwards(lines)
                .filter(format::hasRecord)
                .map(format::withoutTime)
                .toList();
        return requests.size() >= LineFormat.CONVINCING_LINES
                && Set.copyOf(requests).size() == requests.size();
    }

    private boolean holdsFirstRecord(LogFile file, Stream<byte[]> lines) throws IOException {
        byte[] record = lines.filter(format::hasRecord).findFirst().orElseThrow();
        return file.content().blocking().holdsLine(line -> Arrays.equals(line, record));
    }
}
