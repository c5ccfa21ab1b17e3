package skycube.shipper.follow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.FolderSearch;
import skycube.shipper.files.FolderSearch.Hit;
import skycube.shipper.files.LineFingerprint;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogFile;

/** Finds lines in the files of one log, also in its subfolders, and tells which {@code #Fields} lines held for each. */
final class HeaderSearch {
    /** One line in so many is sampled, and as many at the start of each file. */
    private static final int SAMPLE_STEP = 256;

    /** Beyond this many, which take 12 MB, the sample is of no use, and each search may read all files. */
    private static final int MAX_SAMPLED = 250_000;

    private record Place(ListedFile.Id file, long offset, List<String> headers) {}

    private final FolderSearch folders;
    private final List<Path> logs;
    private final LineFormat format;
    private final Set<Long> sample;
    private boolean hasSeenLine;
    private boolean hasReadAll;
    private boolean hasSeenHeader;

    /** Stored lines are in the order of their files, so the next search begins here. */
    private @Nullable Place lastFound;

    /**
     * @param logs the log, or all that it may have been moved to
     * @param sample it adds the hashes of some lines that it reads. All searches share one, which bounds their memory
     */
    HeaderSearch(FolderSearch folders, List<Path> logs, LineFormat format, Set<Long> sample) {
        this.sample = sample;
        this.folders = folders;
        this.logs = logs;
        this.format = format;
    }

    static long hashOf(byte[] line) {
        return LineFingerprint.hash(line, 0, line.length);
    }

    /** Gives the headers of each line that it finds, by the line's {@linkplain #hashOf hash}. */
    Map<Long, List<String>> find(Set<Long> wanted) throws IOException {
        var found = new HashMap<Long, List<String>>();
        if (areGone(wanted)) {
            return found;
        }
        List<Hit> files = files();
        if (lastFound instanceof Place place) {
            var rest = files.stream()
                    .dropWhile(hit -> !hit.file().id().equals(place.file))
                    .toList();
            search(rest, place.offset, format.after(place.headers), wanted, found);
        }
        search(files, 0, format.fresh(), wanted, found);
        hasReadAll |= found.size() < wanted.size();
        return found;
    }

    /** Whether the files have lines, and not one header. It is known once a line was not found. */
    boolean hasOnlyLinesWithoutHeaders() {
        return hasSeenLine && !hasSeenHeader;
    }

    /** It spares reading all files again for each part of a large one that was deleted. */
    private boolean areGone(Set<Long> wanted) {
        return hasReadAll
                && sample.size() < MAX_SAMPLED
                && wanted.size() > SAMPLE_STEP
                && wanted.stream().anyMatch(hash -> hash % SAMPLE_STEP == 0)
                && wanted.stream().noneMatch(sample::contains);
    }

    private List<Hit> files() throws IOException {
        var files = new ArrayList<Hit>();
        FolderSearch.Pass pass = folders.newPass();
        for (Path log : logs) {
            files.addAll(pass.filesAround(log, folders::mayBeFileOf));
        }
        files.sort(Comparator.comparing(hit -> hit.file().modified()));
        return files;
    }

    private void search(
            List<Hit> files, long firstOffset, LineFormat reader, Set<Long> wanted, Map<Long, List<String>> found)
            throws IOException {
        for (int index = 0; index < files.size() && found.size() < wanted.size(); index++) {
            long offset = index == 0 ? firstOffset : 0;
            var _ = files.get(index).read(file -> search(file, offset, reader, wanted, found));
        }
    }

    /** Returns where it has stopped. */
    private long search(LogFile file, long from, LineFormat reader, Set<Long> wanted, Map<Long, List<String>> found)
            throws IOException {
        long offset = from;
        long number = 0;
        List<String> headers = reader.headers();
        for (byte[] lines; found.size() < wanted.size() && (lines = linesAt(file, offset)).length > 0; ) {
            hasSeenLine = true;
            for (byte[] line : LineBoundaries.forwards(lines).toList()) {
                long hash = hashOf(line);
                if (wanted.contains(hash) && found.putIfAbsent(hash, headers) == null) {
                    lastFound = new Place(file.listed().id(), offset, headers);
                }
                if ((number++ < SAMPLE_STEP || hash % SAMPLE_STEP == 0) && sample.size() < MAX_SAMPLED) {
                    sample.add(hash);
                }
                if (LineFormat.mayBeHeader(line)) {
                    reader.noteIfHeader(line);
                    hasSeenHeader |= !reader.headers().equals(headers);
                    headers = reader.headers();
                }
                offset += line.length;
            }
        }
        return offset;
    }

    private static byte[] linesAt(LogFile file, long offset) throws IOException {
        return LineBoundaries.whole(file.content().blocking().read(offset, LineBoundaries.BATCH_BYTES));
    }
}
