package skycube.shipper.progress;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LineFingerprint;
import skycube.shipper.files.LogFile;

/**
 * Searches the unread part of a file for lines that were sampled from any text, at whatever offset. So it notices a file
 * that was edited, cut at its start or joined to another.
 *
 * <p>Equal requests make equal lines. Sampled lines therefore count only if they lie as far apart as they did, and have
 * two times. Lines of one time count if they are {@linkplain LineFormat#isConvincing convincing}, and nothing shows that
 * the logs repeat their records. Lines that the server {@linkplain ServerDuplicateDetector may have repeated} do not count.
 */
public final class CopiedLineDetector {
    /** Only a file with this many lines that equal sampled ones has more. The search then drops the earliest. */
    private static final int MAX_ALIGNMENTS = 100_000;

    /** @param source a text of which the file holds lines, or else the file has none before {@code searchedUntil} */
    public record Result(Optional<FileProgress> source, long searchedUntil) {}

    private record Sample(FileProgress text, LineFingerprint line) {}

    private record Indexed(long end, Collection<LineFingerprint> lines) {}

    /** The lines of the text lie this many bytes later in the file. */
    private record Alignment(FileProgress text, long shift) {}

    private record Agreement(int lines, String time) {}

    private final ProgressTable table;
    private final LineFormat format;
    private final Map<Long, List<Sample>> byHash = new HashMap<>();
    private final Map<FileProgress, Indexed> indexed = new HashMap<>();

    public CopiedLineDetector(ProgressTable table, LineFormat format) {
        this.table = table;
        this.format = format;
    }

    /** @param first the whole lines that follow the matching part, which are all that the file has if {@code isAll} */
    public Result search(LogFile file, FileMatch match, byte[] first, boolean isAll) throws IOException {
        updateIndex();
        var search = new Search(match, new ServerDuplicateDetector(file, match, first, format));
        long offset = match.sameUntil();
        byte[] lines = first;
        while (lines.length > 0 && search.source.isEmpty()) {
            search.take(offset, lines);
            offset += lines.length;
            lines = isAll ? new byte[0] : LineBoundaries.whole(file.content().read(offset, LineBoundaries.BATCH_BYTES));
        }
        return new Result(search.source.or(search::sourceOfOneTime), offset);
    }

    private void updateIndex() {
        for (FileProgress text : table.texts()) {
            Indexed old = indexed.get(text);
            if (old == null || old.end() != text.end()) {
                unindex(text);
                Collection<LineFingerprint> lines = text.distinctSampledLines();
                indexed.put(text, new Indexed(text.end(), lines));
                lines.forEach(line -> byHash.computeIfAbsent(line.hash(), _ -> new ArrayList<>(1))
                        .add(new Sample(text, line)));
            }
        }
        if (indexed.size() > table.texts().size()) {
            var forgotten = new HashSet<>(indexed.keySet());
            table.texts().forEach(forgotten::remove);
            forgotten.forEach(this::unindex);
        }
    }

    private void unindex(FileProgress text) {
        Indexed old = indexed.remove(text);
        for (LineFingerprint line : old == null ? List.<LineFingerprint>of() : old.lines()) {
            byHash.computeIfPresent(line.hash(), (_, samples) -> {
                samples.remove(new Sample(text, line));
                return samples.isEmpty() ? null : samples;
            });
        }
    }

    private final class Search {
        private final FileMatch match;
        private final ServerDuplicateDetector serverRepeats;
        private final LinkedHashMap<Alignment, Agreement> agreements = new LinkedHashMap<>();
        private final Set<Long> found = new HashSet<>();
        private boolean repeatsRecords;
        private Optional<FileProgress> source = Optional.empty();

        Search(FileMatch match, ServerDuplicateDetector serverRepeats) {
            this.serverRepeats = serverRepeats;
            this.match = match;
        }

        void take(long offset, byte[] lines) {
            int at = 0;
            while (at < lines.length) {
                int end = LineBoundaries.end(lines, at);
                long hash = LineFingerprint.hash(lines, at, end);
                List<Sample> samples = byHash.get(hash);
                if (samples != null) {
                    compare(Arrays.copyOfRange(lines, at, end), offset + at, samples);
                }
                at = end;
            }
        }

        Optional<FileProgress> sourceOfOneTime() {
            return agreements.entrySet().stream()
                    .filter(each -> !continues(each.getKey().text())
                            && LineFormat.isConvincing(
                                    each.getValue().lines(), each.getValue().time()))
                    .map(each -> each.getKey().text())
                    .findFirst()
                    .filter(_ -> !repeatsRecords && !table.hasRepeatedRecords());
        }

        private void compare(byte[] line, long offset, List<Sample> equalSamples) {
            format.timeOf(line).ifPresent(time -> {
                repeatsRecords |= !found.add(equalSamples.getFirst().line().hash());
                for (Sample sample : equalSamples) {
                    if (!serverRepeats.explain(sample.text(), line, time)) {
                        note(new Alignment(sample.text(), offset - sample.line().offset()), time);
                    }
                }
            });
        }

        private void note(Alignment alignment, String time) {
            Agreement all = agreements.merge(
                    alignment, new Agreement(1, time), (old, _) -> new Agreement(old.lines() + 1, old.time()));
            if (!all.time().equals(time)) {
                source = Optional.of(alignment.text());
            }
            if (agreements.size() > MAX_ALIGNMENTS) {
                agreements.pollFirstEntry();
            }
        }

        private boolean continues(FileProgress text) {
            return text == match.progress() && match.continuesText();
        }
    }
}
