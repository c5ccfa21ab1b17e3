package skycube.shipper.follow;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.CompressedContent;
import skycube.shipper.files.Compression;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.CopiedLineDetector;
import skycube.shipper.progress.FileExcerptDetector;
import skycube.shipper.progress.FileMatch;
import skycube.shipper.progress.FileMatch.Kind;
import skycube.shipper.progress.FileMatcher;
import skycube.shipper.progress.FileMatcher.Choice;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.PossibleDuplicateDetector;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.refusal.UncertainLinesPolicy;

/** Decides which lines of one file have not been read before, from this file or any other, and reads them. */
final class UnsentLineReader {

    /** A look in the midst of a rotation can miss a file, or find one twice, so a doubt counts only if it lasts. */
    private static final int LOOKS_IN_DOUBT = 5;

    static final String CHOICES = "Move the file away, or start once with --when-unsure=send, which sends what"
            + " is in doubt and may save lines twice, or with"
            + " --when-unsure=skip, which sends only what is added to it later";

    sealed interface Outcome {}

    /** The file has no further whole line. See {@link NextLines#hasRest}. */
    record AtEnd(FileProgress progress, boolean hasRest) implements Outcome {}

    enum Pause implements Outcome {
        BATCH_FULL,
        /** A doubt about the file may yet pass, once the other files have been read. */
        IN_DOUBT,
        /** The file changed while it was read, or more of it must be decompressed first. */
        LATER
    }

    private final ProgressTable table;
    private final LineFormat format;
    private final UncertainLinesPolicy whenUnsure;
    private final PossibleDuplicateDetector duplicateDetector;
    private final FileMatcher matcher;
    private final CopiedLineDetector copiedLines;
    private final FileExcerptDetector excerpts;

    private final Map<LogFile, Integer> looksInDoubt = new HashMap<>();
    private boolean isLastChance;

    UnsentLineReader(ProgressTable table, LineFormat format, UncertainLinesPolicy whenUnsure) {
        this.table = table;
        this.format = format;
        this.whenUnsure = whenUnsure;
        this.duplicateDetector = new PossibleDuplicateDetector(table, format);
        this.matcher = new FileMatcher(table, format);
        this.copiedLines = new CopiedLineDetector(table, format);
        this.excerpts = new FileExcerptDetector(table, format);
    }

    /** From now on, a log's last record is read although it lacks its line feed. */
    void stopWaitingForLineFeeds() {
        isLastChance = true;
    }

    /** Forgets the files that have been closed. */
    void retainOnly(List<LogFile> all) {
        var open = new HashSet<>(all);
        matcher.retainOnly(open);
        looksInDoubt.keySet().retainAll(open);
    }

    /** The text of a compressed file that was read to its end before, unless another file stands for that text. */
    Optional<FileProgress> finishedTextOf(LogFile archive) throws IOException {
        Optional<FileProgress> text = table.withFinishedArchive(archive.fingerprint());
        return text.isPresent() && matcher.claim(text.get(), archive) ? text : Optional.empty();
    }

    /** The lines that would be read next, up to a batch of them. */
    UnreadLines peek(LogFile file) throws IOException {
        return UnreadLines.of(file, matcher.choose(file).match().sameUntil());
    }

    /**
     * @param room how many bytes to read at most
     * @param all every file of the logs
     */
    Outcome readInto(LinesRead batch, int room, LogFile file, List<LogFile> all) throws IOException {
        try {
            Choice choice = matcher.choose(file);
            FileMatch match = choice.match();
            table.markSeen(match.progress());
            if (choice.doubt().isEmpty() && !file.isLive() && isOnlyReadBefore(match)) {
                match.progress().forgetLivePath();
                return new AtEnd(match.progress(), false);
            }
            return readFrom(choice, batch, room, file, all);
        } catch (CompressedContent.NotReached _) {
            return Pause.LATER;
        }
    }

    /** Counts all that the file holds as read. */
    void skip(LogFile file) throws IOException {
        skip(file, file.isCompressedLog());
    }

    /** As {@link #skip}, but quick for any file. It is for a table that only has to recognise the file. */
    void noteBeginning(LogFile file) throws IOException {
        skip(file, false);
    }

    private void skip(LogFile file, boolean findsEnd) throws IOException {
        while (true) {
            try {
                Choice choice = matcher.choose(file);
                FileMatch match = choice.doubt().isEmpty()
                        ? choice.match()
                        : FileMatch.none(choice.match().progress().key());
                if (match.kind() == Kind.COMPLETE || match.kind() == Kind.BRANCHES) {
                    skipFrom(match, file, findsEnd);
                }
                file.content().close();
                return;
            } catch (CompressedContent.NotReached _) {
                // No line is waiting to be sent yet, so decompressing can go on at once.
            }
        }
    }

    private static boolean isOnlyReadBefore(FileMatch match) {
        return match.kind() == Kind.SHORTER
                || (match.kind() == Kind.COMPLETE && match.progress().skipsTheRest());
    }

    private Outcome readFrom(Choice choice, LinesRead batch, int room, LogFile file, List<LogFile> all)
            throws IOException {
        FileMatch match = choice.match();
        NextLines next = NextLines.read(file, match.sameUntil(), room, all, format, isLastChance);
        byte[] lines = next.lines();
        Optional<String> doubt = choice.isSettled() || choice.doubt().isPresent()
                ? choice.doubt()
                : duplicateDetector.about(file, match, lines.length > 0, all);
        CopiedLineDetector.Result copied = searchUnread(file, match, lines, next.isAll());
        Optional<String> copy = copied.source().isPresent()
                ? copied.source().map(source -> PossibleDuplicateDetector.holdsLinesOf(source, file))
                : excerpts.doubtAbout(file, match, lines, all);
        if (!isUnchanged(file, match, lines)) {
            return Pause.LATER;
        }
        if (lines.length == 0 && !next.isAll()) {
            return Pause.BATCH_FULL;
        }
        if (doubt.isPresent() && lines.length == 0 && !file.hasName()) {
            return new AtEnd(match.progress(), false); // It was deleted, as after compression, and has no further line.
        }
        long searchedUntil = copied.searchedUntil();
        if (doubt.isPresent() || copy.isPresent()) {
            boolean isAnotherLog = choice.doubt().isEmpty()
                    && copy.isEmpty()
                    && duplicateDetector.beginsAlikeByChance(file, match, all);
            if (!isAnotherLog && looksInDoubt.merge(file, 1, Integer::sum) < LOOKS_IN_DOUBT) {
                file.content().close();
                return Pause.IN_DOUBT;
            }
            if (batch.size() > 0) {
                return Pause.BATCH_FULL; // The lines that are not in doubt go first.
            }
            looksInDoubt.remove(file);
            boolean sends =
                    isAnotherLog || whenUnsure.decide(doubt.or(() -> copy).orElseThrow(), CHOICES);
            searchedUntil = file.isCompressed() ? Long.MAX_VALUE : file.size();
            if (doubt.isPresent() || !sends) {
                return startOver(sends, searchedUntil, match, file, batch);
            }
        }
        looksInDoubt.remove(file);

        FileProgress progress = send(match, file, lines, searchedUntil, batch);
        if (progress != match.progress() || match.kind() == Kind.COMPLETE) {
            progress.readIn(file, !next.isAll());
        }
        return next.isAll() ? new AtEnd(progress, next.hasRest()) : Pause.BATCH_FULL;
    }

    /** Each part of a text is searched once, and all that the file holds is searched before any of it is sent. */
    private CopiedLineDetector.Result searchUnread(LogFile file, FileMatch match, byte[] lines, boolean isAll)
            throws IOException {
        long searched = match.kind() == Kind.COMPLETE ? match.progress().searchedUntil() : 0;
        return lines.length == 0 || match.sameUntil() < searched
                ? new CopiedLineDetector.Result(Optional.empty(), searched)
                : copiedLines.search(file, match, lines, isAll);
    }

    private FileProgress send(FileMatch match, LogFile file, byte[] lines, long searchedUntil, LinesRead batch)
            throws IOException {
        FileProgress progress = advance(match, file, lines);
        if (lines.length > 0) {
            progress.searchedUpTo(searchedUntil);
            batch.add(file, progress, match.sameUntil(), lines);
        }
        return progress;
    }

    /** A file may be truncated and written anew between any two reads, and what they found then does not fit together. */
    private boolean isUnchanged(LogFile file, FileMatch match, byte[] lines) throws IOException {
        if (file.isCompressed()) {
            return true;
        }
        FileMatch again = matcher.choose(file).match();
        return Compression.of(file.content().read(0, Compression.MAGIC_BYTES)).isEmpty()
                && FileMatch.QUALITY.compare(again, match) == 0
                && again.progress().key() == match.progress().key()
                && Arrays.equals(lines, file.content().read(match.sameUntil(), lines.length));
    }

    /** The file gets a progress of its own, which it keeps by its inode until its lines tell it from the other. */
    private Outcome startOver(boolean sends, long searchedUntil, FileMatch match, LogFile file, LinesRead batch)
            throws IOException {
        var unread = new FileMatch(new FileProgress(match.progress().key(), List.of(), file.inode()), Kind.COMPLETE, 0);
        table.add(unread.progress());
        if (sends) {
            byte[] lines =
                    NextLines.read(file, 0, LineBoundaries.BATCH_BYTES, format).lines();
            send(unread, file, lines, searchedUntil, batch);
            return Pause.BATCH_FULL;
        }
        skipFrom(unread, file, file.isCompressedLog());
        return Pause.LATER;
    }

    /** @param findsEnd whether to decompress all of a compressed file, so that lines which are added later can be told */
    private void skipFrom(FileMatch match, LogFile file, boolean findsEnd) throws IOException {
        NextLines first = NextLines.read(file, match.sameUntil(), LineBoundaries.BATCH_BYTES, format);
        FileProgress progress = advance(match, file, first.lines());
        if (first.isAll()) {
            return;
        }
        if (!file.isCompressed()) {
            skipBatch(progress, file, Math.max(progress.end(), file.size() - LineBoundaries.BATCH_BYTES + 1));
        } else if (findsEnd) {
            boolean isAll = false;
            while (!isAll) {
                isAll = skipBatch(progress, file, progress.end());
            }
        } else {
            progress.skipTheRest();
        }
    }

    /** Returns whether the file has no further line. */
    private boolean skipBatch(FileProgress progress, LogFile file, long from) throws IOException {
        NextLines next = NextLines.read(file, from, LineBoundaries.BATCH_BYTES, format);
        if (next.lines().length > 0) {
            progress.add(from, next.lines(), format);
        }
        return next.isAll();
    }

    /** Records that these lines, which follow the matching part of the file, have been read. */
    private FileProgress advance(FileMatch match, LogFile file, byte[] lines) throws IOException {
        FileProgress progress = match.progress();
        if (lines.length == 0 && match.kind() != Kind.COMPLETE) {
            return progress;
        }
        if (match.kind() != Kind.COMPLETE) {
            progress = new FileProgress(progress.key(), progress.linesBefore(match.sameUntil()), 0);
            table.add(progress);
        }
        if (lines.length > 0) {
            file.sync();
            progress.add(match.sameUntil(), lines, format);
        }
        progress.heldBy(file);
        progress.readIn(file, false);
        matcher.claim(progress, file);
        table.markSeen(progress);
        return progress;
    }
}
