package skycube.shipper.follow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.files.FolderSearch;
import skycube.shipper.files.FolderSearch.Hit;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogFinder;
import skycube.shipper.files.RotatedFileLocation;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.progress.ServerDuplicateDetector;
import skycube.shipper.progress.TimeSpan;

/**
 * Learns where a log's rotated files go, and sorts out the files there that are no successors of the one that was
 * found.
 */
public final class RotatedLocationTracker {
    public static final int MAX_PER_LOG = 8;

    private static final Logger LOG = LoggerFactory.getLogger(RotatedLocationTracker.class);

    private final FolderSearch search;
    private final List<RotatedFileLocation> places;
    private final ProgressTable table;
    private final UnsentLineReader unsent;
    private final FollowOptions options;

    /** @param places the list that the finder reads, to which this adds */
    RotatedLocationTracker(
            FolderSearch search,
            List<RotatedFileLocation> places,
            ProgressTable table,
            UnsentLineReader unsent,
            FollowOptions options) {
        this.search = search;
        this.places = places;
        this.table = table;
        this.unsent = unsent;
        this.options = options;
    }

    /**
     * The last resort, when nothing that is known of the log can be found. A name alone leaves a doubt. Returns whether
     * there are more files to follow.
     */
    boolean followByName(Path log, long sinceMillis, FolderSearch.Pass pass) throws IOException {
        boolean isFound = false;
        for (Hit hit : pass.filesAround(log, RotatedLocationTracker::mayBeRotatedFrom)) {
            boolean mayBeOurs = hit.modifiedMillis() >= sinceMillis
                    && (hit.isBesideLog()
                            ? !hit.hasRotatedName() && hit.file().createdMicros() / 1_000 >= sinceMillis
                            : Files.notExists(hit.folder().resolve(LogFinder.nameOf(hit.logFile()))))
                    && !pass.isFollowed(hit);
            if (mayBeOurs
                    && isUnread(hit)
                    && decideToSend(hit, "may be a rotated file of " + log + ", or another log's")) {
                learn(hit.place(sinceMillis));
                pass.onPlaceLearnt();
                isFound = true;
            }
        }
        return isFound;
    }

    private static boolean mayBeRotatedFrom(Path logFile, Path file) {
        return FolderSearch.isRotatedName(logFile, file) || FolderSearch.isRotatedNameWithExtension(logFile, file);
    }

    /** @param liveAtMillis a time at which the file was still the log */
    void follow(Hit found, long sinceMillis, long liveAtMillis) throws IOException {
        if (found.isBesideLog()
                && (found.hasRotatedName() || found.file().path().equals(found.logFile()))) {
            return; // A listing in the midst of a rotation has missed it, and the next will not.
        }
        LOG.info(
                "A file of {} is now {}. Following the files there",
                found.file().log(),
                found.file().path());
        RotatedFileLocation place = found.place(sinceMillis);
        if (places.stream().noneMatch(place::isSamePlaceAs)) {
            place = place.without(otherLogsIn(found, place, liveAtMillis));
            skipPast(found, place);
        }
        learn(place);
    }

    /**
     * Counts the files of a new place as read that are older than the one that was found there. Their times of change keep
     * them out only until they are copied or compressed.
     */
    private void skipPast(Hit found, RotatedFileLocation place) throws IOException {
        Optional<Long> foundMillis = firstMillisOf(found);
        long untilMillis =
                Math.min(place.sinceMillis(), table.unfinishedSince(found.file().log()));
        for (Hit hit : unreadIn(found, place)) {
            boolean isTied = hit.modifiedMillis() == untilMillis && untilMillis == place.sinceMillis();
            if (hit.modifiedMillis() < untilMillis || isPastByItsLines(hit, foundMillis, isTied)) {
                hit.read(file -> {
                    unsent.skip(file);
                    return file;
                });
            }
        }
    }

    /** A file that existed while the found one was the log, and has been written to since, is no successor of it. */
    private List<String> otherLogsIn(Hit found, RotatedFileLocation place, long liveAtMillis) throws IOException {
        var names = new ArrayList<String>();
        for (Hit hit : unreadIn(found, place)) {
            if (hit.file().createdMicros() / 1_000 < liveAtMillis
                    && hit.modifiedMillis() > place.sinceMillis()
                    && !hit.hasRotatedName()
                    && !options.whenUnsure()
                            .decide(
                                    "%s is named like a rotated file of %s, but seems to be another log"
                                            .formatted(
                                                    hit.file().path(),
                                                    found.file().log()),
                                    "If it is, start once with --when-unsure=skip, which leaves it alone for good."
                                            + " If not, start once with --when-unsure=send")) {
                names.add(LogFinder.nameOf(hit.file().path()));
            }
        }
        return names;
    }

    private List<Hit> unreadIn(Hit found, RotatedFileLocation place) throws IOException {
        Set<ListedFile.Id> followed = search.followed();
        var unread = new ArrayList<Hit>();
        for (Hit hit : search.filesAround(found.file().log())) {
            if (hit.folder().equals(found.folder())
                    && place.fits(LogFinder.nameOf(hit.file().path()))
                    && !followed.contains(hit.file().id())
                    && !hit.file().id().equals(found.file().id())
                    && isUnread(hit)) {
                unread.add(hit);
            }
        }
        return unread;
    }

    /** @param isTied whether the two files were changed in the same millisecond, so that only their lines tell the older */
    private boolean isPastByItsLines(Hit hit, Optional<Long> foundMillis, boolean isTied) throws IOException {
        return beginsBefore(hit, foundMillis, ServerDuplicateDetector.FLUSH_MILLIS)
                ? !decideToSend(hit, "was changed lately, but its lines may be from before its log was followed")
                : isTied && beginsBefore(hit, foundMillis, 0);
    }

    private boolean beginsBefore(Hit hit, Optional<Long> millis, long marginMillis) throws IOException {
        return TimeSpan.of(firstMillisOf(hit), millis)
                .filter(gap -> gap.firstMillis() < gap.lastMillis() - marginMillis)
                .isPresent();
    }

    private boolean decideToSend(Hit hit, String doubt) {
        return options.whenUnsure().decide(hit.file().path() + " " + doubt, UnsentLineReader.CHOICES);
    }

    private boolean isUnread(Hit hit) throws IOException {
        return firstMillisOf(hit).isPresent()
                && !hit.read(table::knowsFirstRecordOf).orElse(true);
    }

    Optional<Long> firstMillisOf(Hit hit) throws IOException {
        return hit.read(file -> TimeSpan.firstIn(file, options.format())).flatMap(first -> first);
    }

    private void learn(RotatedFileLocation place) {
        List<RotatedFileLocation> ofLog = places.stream()
                .filter(old -> old.logName().equals(place.logName()))
                .toList();
        Optional<RotatedFileLocation> same =
                ofLog.stream().filter(place::isSamePlaceAs).findFirst();
        if (same.isPresent() || ofLog.size() >= MAX_PER_LOG) {
            places.remove(same.orElseGet(ofLog::getFirst));
        }
        RotatedFileLocation kept =
                same.map(old -> place.without(old.otherLogs())).orElse(place);
        places.add(kept.since(Math.min(place.sinceMillis(), same.orElse(place).sinceMillis())));
    }
}
