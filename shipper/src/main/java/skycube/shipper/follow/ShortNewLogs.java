package skycube.shipper.follow;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.progress.FileProgress;

/**
 * Follows the new logs that were too short to be recognised at the start. Another shipper may have begun such a log too, so its final
 * {@linkplain FileFingerprints mark} is claimed.
 */
final class ShortNewLogs {
    /** @param requests its first few, without their times */
    private record Opening(List<String> requests, Set<Long> marks) {}

    private final LineFormat format;
    private final Map<Path, Opening> openings = new HashMap<>();
    private final List<Long> marksToClaim = new ArrayList<>();

    ShortNewLogs(LineFormat format) {
        this.format = format;
    }

    void add(Path log) {
        openings.put(log, new Opening(new ArrayList<>(), new HashSet<>()));
    }

    boolean contains(Path log) {
        return openings.containsKey(log);
    }

    void remove(Path log) {
        openings.remove(log);
    }

    /**
     * Returns whether the text's mark is to be claimed before those lines of it are sent. A mark that this shipper may have set already is not,
     * and nor is one of equal requests, since idle servers log the same health checks.
     */
    boolean onLines(Path log, FileProgress text, byte[] lines) {
        List<Long> marks = text.openingHashes();
        if (!(openings.get(log) instanceof Opening opening) || marks.isEmpty()) {
            return false;
        }
        LineFormat reader = format.fresh();
        LineBoundaries.forwards(lines)
                .map(reader::withoutTime)
                .filter(request -> !request.isEmpty())
                .limit(Math.max(0, marks.size() - opening.requests.size()))
                .forEach(opening.requests::add);
        boolean isNewMark = opening.marks.add(marks.getLast());
        if (!text.hasWholeOpening()) {
            return false;
        }
        openings.remove(log);
        return isNewMark && Set.copyOf(opening.requests).size() > 1 && marksToClaim.add(marks.getLast());
    }

    List<Long> takeMarksToClaim() {
        List<Long> marks = List.copyOf(marksToClaim);
        marksToClaim.clear();
        return marks;
    }
}
