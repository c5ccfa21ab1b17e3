package skycube.shipper.follow;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.files.LogFile;

/** Reports the parts of files that give no lines: a last line that lacks its end, and compressed data that is damaged. */
final class UnreadableEndReporter {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadableEndReporter.class);

    private final Map<LogFile, String> problems = new LinkedHashMap<>();
    private final Map<LogFile, Set<String>> reported = new HashMap<>();
    private final MissingLinesReporter missingLines;

    UnreadableEndReporter(MissingLinesReporter missingLines) {
        this.missingLines = missingLines;
    }

    /** @param file one that was just read as far as it goes */
    void note(LogFile file, boolean hasRest) {
        Path path = file.listed().path();
        problems.remove(file);
        for (var where : file.tears()) {
            if (report(
                    file,
                    "has a torn write at " + where
                            + ". Reading goes on after it, but the lines that it should hold are not saved")) {
                missingLines.noteSign();
            }
        }
        if (file.damage().isPresent()) {
            String problem = "is damaged, or still being compressed, and was read up to this: "
                    + file.damage().get();
            report(file, problem);
            problems.put(file, path + " " + problem + ". Mend it, or move it away");
        } else if (hasRest && (file.isLive() || file.isCompressedLog())) {
            problems.put(
                    file,
                    path
                            + " ends without a line feed, so its last line may be unfinished and was not"
                            + " sent. If it is whole, add one. Lines must end with LF or CRLF");
        } else if (hasRest) {
            report(file, "ends without a line feed, so its last line may be unfinished and was not sent");
        }
    }

    void retainOnly(List<LogFile> open) {
        var files = new HashSet<>(open);
        problems.keySet().retainAll(files);
        reported.keySet().retainAll(files);
    }

    /** A file that is gone has been reported, and nobody can mend it. */
    List<String> problems() {
        return problems.entrySet().stream()
                .filter(problem -> problem.getKey().hasName())
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns whether the finding is new. */
    private boolean report(LogFile file, String finding) {
        boolean isNew = reported.computeIfAbsent(file, _ -> new HashSet<>()).add(finding);
        if (isNew) {
            LOG.warn("{} {}", file.listed().path(), finding);
        }
        return isNew;
    }
}
