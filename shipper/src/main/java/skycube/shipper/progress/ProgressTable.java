package skycube.shipper.progress;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;

/** The progress through every text that the shipper has read lately, whichever log or file it came from. */
public final class ProgressTable {
    /** A site rejects lines that are older than seven days, so a text that returns after this cannot count twice. */
    static final long MEMORY_MILLIS = Duration.ofDays(8).toMillis();

    /** Beyond this many texts that no file holds, the longest unseen are forgotten early, with a warning. */
    static final int MAX_UNSEEN = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(ProgressTable.class);

    private final List<FileProgress> all = new ArrayList<>();
    private final Map<Long, List<FileProgress>> byKey = new HashMap<>();
    /** How long the shipper has waited for lines in all. Unlike the time of day, it cannot leap and expire anything. */
    private long nowMillis;

    public boolean isEmpty() {
        return all.isEmpty();
    }

    public void add(FileProgress progress) {
        all.add(progress);
        byKey.computeIfAbsent(progress.key(), _ -> new ArrayList<>()).add(progress);
    }

    public void markSeen(FileProgress progress) {
        progress.seenAt(nowMillis);
    }

    /** Finds the text with which the file has most in common. If there is none, it gives one of which nothing is read. */
    FileMatch match(LogFile file) throws IOException {
        long key = file.content().key();
        FileMatch best = FileMatch.none(key);
        for (FileProgress progress : byKey.getOrDefault(key, List.of()).reversed()) {
            FileMatch match = progress.compareWith(file.content());
            if (match.kind() == FileMatch.Kind.COMPLETE && progress.inode() == file.inode()) {
                return match;
            }
            best = FileMatch.QUALITY.compare(match, best) > 0 ? match : best;
        }
        return best;
    }

    /** How the file compares with each text with which it has a record in common. */
    List<FileMatch> sharingRecordWith(LogFile file) throws IOException {
        var matches = new ArrayList<FileMatch>();
        for (FileProgress progress : byKey.getOrDefault(file.content().key(), List.of())) {
            matches.add(progress.compareWith(file.content()));
        }
        return matches.stream().filter(FileMatch::sharesRecord).toList();
    }

    boolean hasRepeatedRecords() {
        return all.stream().anyMatch(FileProgress::repeatsFirstRecords);
    }

    /** Whether the file's first record was read before. It looks no further, so a compressed file costs little. */
    public boolean knowsFirstRecordOf(LogFile file) throws IOException {
        try (var _ = file.content()) {
            return withFirstRecordOf(file).isPresent();
        }
    }

    /**
     * Of the texts that begin with the file's first record, the one that was read least far. The file's reader keeps
     * its place.
     */
    public Optional<FileProgress> withFirstRecordOf(LogFile file) throws IOException {
        return beginningLike(file).stream()
                .filter(text -> text.hasRecordBefore(text.end()))
                .min(Comparator.comparingLong(FileProgress::end));
    }

    /** The texts whose lines up to the first record the file has too, also those in which no record was found. */
    public List<FileProgress> beginningLike(LogFile file) throws IOException {
        LogContent content = file.content();
        var texts = new ArrayList<FileProgress>();
        for (FileProgress text : byKey.getOrDefault(content.key(), List.of())) {
            if (text.beginsLike(content)) {
                texts.add(text);
            }
        }
        return texts;
    }

    /** The texts that were live at this path when they were last seen under any name. */
    public List<FileProgress> lastLiveAt(Path path) {
        return all.stream()
                .filter(progress -> progress.livePath().equals(path.toString()))
                .toList();
    }

    public Optional<FileProgress> withFinishedArchive(long fingerprint) {
        return all.stream()
                .filter(progress -> progress.finishedArchive() == fingerprint)
                .findFirst();
    }

    /** The texts that no file has held for that long, and that have not been searched for. */
    public List<FileProgress> vanished(long unseenMillis) {
        return all.stream()
                .filter(text -> text.isToBeSearchedFor() && nowMillis - text.lastSeenMillis() >= unseenMillis)
                .toList();
    }

    /** When the oldest of the log's texts was last changed that may go on, or have a successor that was never seen. */
    public long unfinishedSince(Path log) {
        return all.stream()
                .flatMap(text -> text.lastRead().filter(_ -> text.mayGoOn()).stream())
                .filter(read -> read.log().equals(log))
                .mapToLong(LastReadFile::modifiedMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public List<FileProgress> texts() {
        return Collections.unmodifiableList(all);
    }

    /** Call this only when every file has just been looked at, or a text that a file still holds may be forgotten. */
    public void forgetUnseen() {
        boolean hasForgotten = all.removeIf(progress -> nowMillis - progress.lastSeenMillis() > MEMORY_MILLIS);
        List<FileProgress> unseen = all.stream()
                .filter(progress -> progress.lastSeenMillis() < nowMillis)
                .sorted(Comparator.comparingLong(FileProgress::lastSeenMillis))
                .toList();
        if (unseen.size() > MAX_UNSEEN) {
            LOG.warn("Forgetting files that are gone, beyond {}. One that comes back is sent again", MAX_UNSEEN);
            hasForgotten |= all.removeAll(unseen.subList(0, unseen.size() - MAX_UNSEEN));
        }
        if (hasForgotten) {
            List<FileProgress> kept = List.copyOf(all);
            all.clear();
            byKey.clear();
            kept.forEach(this::add);
        }
    }

    public void advance(long millis) {
        nowMillis += millis;
    }

    public void write(ByteWriter out) {
        out.varint(nowMillis).list(all, progress -> progress.write(out));
    }

    public static ProgressTable read(ByteReader in, long version) {
        var table = new ProgressTable();
        table.nowMillis = in.varint();
        in.list(() -> FileProgress.read(in, version)).forEach(table::add);
        return table;
    }
}
