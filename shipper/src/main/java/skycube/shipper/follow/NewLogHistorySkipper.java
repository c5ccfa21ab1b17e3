package skycube.shipper.follow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineFormat;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogFile;
import skycube.shipper.files.LogFinder;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.refusal.UncertainLinesPolicy;

/** Skips the past of logs that were never followed, which would otherwise be booked late into the present minute. */
final class NewLogHistorySkipper {
    private static final Logger LOG = LoggerFactory.getLogger(NewLogHistorySkipper.class);

    private NewLogHistorySkipper() {}

    /** The logs that are surely new. If an earlier log is no longer named, any unknown name may be that log, moved. */
    static Set<Path> among(List<Path> logs, Set<Path> earlier, ProgressTable table) throws IOException {
        var followed = new HashSet<Path>();
        for (Path log : earlier) {
            followed.add(LogFinder.resolved(log));
        }
        var unknown = new HashSet<Path>();
        for (Path log : logs) {
            if (!followed.contains(LogFinder.resolved(log))) {
                unknown.add(log);
            }
        }
        return logs.containsAll(earlier) || table.isEmpty() ? unknown : Set.of();
    }

    /**
     * Counts the rotated files of these logs as read, unless they are named in the arguments or are copies of a file that
     * is. A log with a file that is known already is not new after all, but an old one under one more name.
     */
    static void skipRotated(
            Set<Path> logs, List<LogFile> files, ProgressTable table, UnsentLineReader unsent, LineFormat format)
            throws IOException {
        var newLogs = new HashSet<>(logs);
        for (LogFile file : files) {
            if (newLogs.contains(file.listed().log()) && table.knowsFirstRecordOf(file)) {
                newLogs.remove(file.listed().log());
            }
        }
        ProgressTable named = beginningsOfNamed(newLogs, files, format);
        for (LogFile file : files) {
            if (newLogs.contains(file.listed().log()) && !isNamed(file) && !named.knowsFirstRecordOf(file)) {
                LOG.info(
                        "Skipping {}, which was rotated before its log was followed",
                        file.listed().path());
                unsent.skip(file);
            }
        }
    }

    private static ProgressTable beginningsOfNamed(Set<Path> logs, List<LogFile> files, LineFormat format)
            throws IOException {
        var table = new ProgressTable();
        var unsent = new UnsentLineReader(table, format, UncertainLinesPolicy.REFUSE);
        for (LogFile file : files) {
            if (logs.contains(file.listed().log()) && isNamed(file)) {
                unsent.noteBeginning(file);
            }
        }
        return table;
    }

    private static boolean isNamed(LogFile file) {
        return file.listed().role() != ListedFile.Role.ROTATED;
    }
}
