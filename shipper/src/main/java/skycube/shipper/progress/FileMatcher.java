package skycube.shipper.progress;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LineFingerprint;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileMatch.Kind;

/**
 * Chooses the text that a file continues. That is its best match, unless the match may be due to chance.
 *
 * <p>In a log that repeats lines, two files that begin at the same time can agree on all their lines of that time. Such a
 * match does not prove a copy, so the file may continue only a text that no other file holds. The holders are not stored:
 * after a restart each file takes the longest text that it can. If two files so swap texts, both begin with the shorter
 * text, and the same lines remain to be sent.
 */
public final class FileMatcher {
    /** Files that agree beyond this many bytes are copies, whatever their times. */
    static final int MAX_CHANCE_BYTES = 256 << 10;

    private final ProgressTable table;
    private final LineFormat format;
    private final Map<FileProgress, LogFile> holders = new HashMap<>();

    /**
     * @param doubt why it is unknown whether the matching lines of the file were read before
     * @param isSettled whether the file is known to be the only one that stands for the text
     */
    public record Choice(FileMatch match, Optional<String> doubt, boolean isSettled) {
        Choice(FileMatch match) {
            this(match, Optional.empty(), false);
        }
    }

    public FileMatcher(ProgressTable table, LineFormat format) {
        this.table = table;
        this.format = format;
    }

    public Choice choose(LogFile file) throws IOException {
        FileMatch best = table.match(file);
        if (!mayBeChance(best, file)) {
            return new Choice(best);
        }
        List<FileMatch> matches = table.sharingRecordWith(file);
        var free = new ArrayList<FileMatch>();
        for (FileMatch match : matches) {
            if (!isHeldByAnother(match.progress(), file)) {
                free.add(match);
            }
        }
        Optional<FileMatch> own = free.stream()
                .filter(match -> match.kind() == Kind.COMPLETE)
                .max(Comparator.comparing((FileMatch match) -> holders.get(match.progress()) == file)
                        .thenComparing(FileMatch.QUALITY)
                        .thenComparing(match -> match.progress().wasWrittenIn(file)));
        if (own.isPresent()) {
            return own.get().progress().wasRotatedAwayFrom(file)
                    ? new Choice(own.get(), Optional.of(PossibleDuplicateDetector.repeatsGoneFile(file)), false)
                    : new Choice(own.get(), Optional.empty(), true);
        }
        Optional<String> doubt = free.isEmpty()
                ? doubtAmongHeld(matches, file)
                : Optional.of(file.listed().path() + " begins like a file that is gone, but ends earlier or goes on"
                        + " differently. It may be an older copy, or another log with equal lines");
        return new Choice(
                doubt.isPresent() ? best : FileMatch.none(best.progress().key()), doubt, false);
    }

    /** Notes that the file holds all of the text, and returns whether it is the first that still does. */
    public boolean claim(FileProgress progress, LogFile file) throws IOException {
        if (isHeldByAnother(progress, file)) {
            return false;
        }
        holders.put(progress, file);
        return true;
    }

    public void retainOnly(Collection<LogFile> open) {
        holders.values().retainAll(open);
    }

    /** A file that parts from all these texts is new. So is a live file that is shorter, as each is after a rotation. */
    private Optional<String> doubtAmongHeld(List<FileMatch> matches, LogFile file) throws IOException {
        for (FileMatch match : matches) {
            LogFile holder = holders.get(match.progress());
            if (holder != null && (match.kind() == Kind.COMPLETE || (!file.isLive() && endsEarly(match, file)))) {
                return Optional.of(PossibleDuplicateDetector.repeats(file, holder));
            }
        }
        return Optional.empty();
    }

    private static boolean endsEarly(FileMatch match, LogFile file) throws IOException {
        return match.kind() == Kind.SHORTER
                || LineBoundaries.wholeLength(file.content().read(match.sameUntil(), LineBoundaries.BATCH_BYTES)) == 0;
    }

    private boolean isHeldByAnother(FileProgress progress, LogFile file) throws IOException {
        LogFile holder = holders.get(progress);
        return holder != null
                && holder != file
                && holder.hasName()
                && !holder.listed().uncompressedPath().equals(file.listed().uncompressedPath())
                && (holder.isCompressed()
                        || progress.compareWith(holder.content()).kind() == Kind.COMPLETE);
    }

    /** Whether all the matching records have one time, and are few or from logs that repeat their records. */
    private boolean mayBeChance(FileMatch match, LogFile file) throws IOException {
        if (!match.sharesRecord() || match.sameUntil() > MAX_CHANCE_BYTES) {
            return false;
        }
        byte[] head = file.content().read(0, (int) match.sameUntil() + FileProgress.OPENING_BYTES);
        var times = new HashSet<String>();
        var records = new HashSet<Long>();
        boolean repeats = false;
        int matching = 0;
        for (int at = 0; at < head.length && times.size() <= 1; at = LineBoundaries.end(head, at)) {
            byte[] line = Arrays.copyOfRange(head, at, LineBoundaries.end(head, at));
            Optional<String> time = format.timeOf(line);
            if (at < match.sameUntil()) {
                time.ifPresent(times::add);
                matching += time.isPresent() ? 1 : 0;
            }
            repeats |= time.isPresent() && !records.add(LineFingerprint.hash(line, 0, line.length));
        }
        return times.size() == 1
                && (repeats
                        || table.hasRepeatedRecords()
                        || !LineFormat.isConvincing(matching, times.iterator().next()));
    }
}
