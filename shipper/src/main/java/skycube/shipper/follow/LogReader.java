package skycube.shipper.follow;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogFile;
import skycube.shipper.files.OpenFiles;
import skycube.shipper.follow.UnsentLineReader.AtEnd;
import skycube.shipper.follow.UnsentLineReader.Outcome;
import skycube.shipper.follow.UnsentLineReader.Pause;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.ProgressTable;

/** Gathers batches from all the files of the logs, and passes over those that have not changed since they were read. */
final class LogReader {

    private final OpenFiles files;
    private final ProgressTable table;
    private final UnsentLineReader reader;
    private final TimeAlignedBatcher timeOrder;
    private final Map<LogFile, Finished> finished = new HashMap<>();
    private final UnreadableEndReporter ends;
    private int turn;

    /**
     * @param unfinished the files that were not read to their end, each log's in the order of their age
     * @param hasDoubt whether a file was left unread because its lines may be saved already
     */
    record Batch(LinesRead lines, List<LogFile> files, List<LogFile> unfinished, boolean hasDoubt) {
        boolean isCaughtUp() {
            return unfinished.isEmpty();
        }
    }

    /** A file had nothing more to give when it looked like this. */
    private record Finished(long fingerprint, boolean wasLog, boolean hadName, FileProgress progress) {
        boolean holdsFor(LogFile file) {
            return fingerprint == file.fingerprint() && wasLog == file.isLog() && (hadName || !file.hasName());
        }
    }

    LogReader(
            OpenFiles files,
            ProgressTable table,
            UnsentLineReader reader,
            LineFormat format,
            MissingLinesReporter missingLines) {
        this.ends = new UnreadableEndReporter(missingLines);
        this.timeOrder = new TimeAlignedBatcher(table, reader, format);
        this.files = files;
        this.table = table;
        this.reader = reader;
    }

    Batch read(boolean isForBacklog) throws IOException {
        List<LogFile> all = look();
        var lines = new LinesRead();
        var left = new ArrayList<LogFile>();
        boolean isFull = false;
        boolean isBehind = false;
        boolean hasDoubt = false;
        List<LogFile> unfinished = unfinishedOf(inTurn(all));
        Map<LogFile, Integer> shares = timeOrder.shares(unfinished, isForBacklog);
        for (LogFile file : unfinished) {
            files.keepOpen(file);
            int free = LineBoundaries.BATCH_BYTES - lines.size();
            // Only a read that falls short shows the end of a file, hence one byte more.
            int room = Math.min(free, shares.getOrDefault(file, free) + 1);
            // One decompressor at a time bounds both the memory and the delay of new lines.
            boolean mustWait = isFull || room <= 0 || ((isBehind || room == 1) && file.isCompressed());
            Outcome outcome = mustWait ? Pause.LATER : read(file, room, all, lines);
            isFull |= outcome == Pause.BATCH_FULL && room == free;
            isBehind |= outcome == Pause.LATER && !mustWait;
            hasDoubt |= outcome == Pause.IN_DOUBT;
            if (!(outcome instanceof AtEnd)) {
                left.add(file);
            }
        }
        return new Batch(lines, all, left, hasDoubt);
    }

    /** Says which files end in bytes that may hold lines and could not be read. */
    List<String> unreadableEnds() {
        return ends.problems();
    }

    /** Reads nothing, but keeps every file open that has more to give. */
    void holdUnread() throws IOException {
        unfinishedOf(look()).forEach(files::keepOpen);
    }

    private List<LogFile> unfinishedOf(List<LogFile> all) throws IOException {
        var unfinished = new ArrayList<LogFile>();
        for (LogFile file : all) {
            if (!isFinished(file)) {
                unfinished.add(file);
            }
        }
        return unfinished;
    }

    private List<LogFile> look() throws IOException {
        List<LogFile> all = files.look();
        finished.keySet().retainAll(new HashSet<>(all));
        reader.retainOnly(all);
        ends.retainOnly(all);
        return all;
    }

    private Outcome read(LogFile file, int room, List<LogFile> all, LinesRead lines) throws IOException {
        Outcome outcome = reader.readInto(lines, room, file, all);
        if (outcome instanceof AtEnd(FileProgress progress, boolean hasRest)) {
            finished.put(file, new Finished(file.fingerprint(), file.isLog(), file.hasName(), progress));
            if (file.isCompressed() && file.damage().isEmpty() && !hasRest) {
                progress.finishArchive(file.fingerprint());
            }
            ends.note(file, hasRest);
            file.content().close();
        } else if (file.isCompressed() && outcome != Pause.IN_DOUBT) {
            files.keepPlaceIn(file);
        }
        return outcome;
    }

    private boolean isFinished(LogFile file) throws IOException {
        if (file.isCompressed() && !finished.containsKey(file)) {
            reader.finishedTextOf(file).ifPresent(progress -> {
                progress.foundFinishedIn(file);
                finished.put(file, new Finished(file.fingerprint(), file.isLog(), file.hasName(), progress));
            });
        }
        Finished state = finished.get(file);
        if (state == null || !state.holdsFor(file)) {
            return false;
        }
        table.markSeen(state.progress());
        return true;
    }

    /** Each live file comes first in its turn, so that a busy log cannot starve the others. */
    private List<LogFile> inTurn(List<LogFile> all) {
        var ordered = new ArrayList<>(all);
        int rotated = (int) all.stream().filter(file -> !file.isLive()).count();
        List<LogFile> live = ordered.subList(rotated, ordered.size());
        live.sort(Comparator.comparing(file -> file.listed().path()));
        Collections.rotate(live, turn++);
        return ordered;
    }
}
