package skycube.app.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.ship.FolderSearch.Hit;

/**
 * Searches a log's folder and its subfolders for a file that has vanished, as with logrotate's {@code olddir} and
 * {@code extension}. Only a file's text shows that it belongs to the log, since any name there may be another log's.
 */
final class MovedFiles {
    static final int MAX_PLACES_PER_LOG = 8;

    private static final Logger LOG = LoggerFactory.getLogger(MovedFiles.class);

    private final FolderSearch search;
    private final List<RotationPlace> places;
    private final ProgressTable table;
    private final UnsentLines unsent;
    private final Shipper.Options options;

    /** @param places the list that the finder reads, to which this adds */
    MovedFiles(
            FolderSearch search,
            List<RotationPlace> places,
            ProgressTable table,
            UnsentLines unsent,
            Shipper.Options options) {
        this.search = search;
        this.places = places;
        this.table = table;
        this.unsent = unsent;
        this.options = options;
    }

    /** Returns whether there are more files to follow. It warns of lines that are gone, and searches for a text only once. */
    boolean locate(FileProgress text) throws IOException {
        LastRead last = text.lastRead().orElseThrow();
        boolean isFound = find(text);
        if (!isFound && text.mayGoOn()) {
            isFound = findByName(last.log(), last.modifiedMillis());
            LOG.error(
                    "The file that was {} is gone, after {} bytes of it were read. Any later lines are not saved."
                            + " If it was moved, add its new name to the arguments",
                    last.path(),
                    text.end());
        }
        text.forgetLastRead();
        return isFound;
    }

    /** Returns whether a file holds the text. It and the newer files there are followed from then on. */
    boolean find(FileProgress text) throws IOException {
        LastRead last = text.lastRead().orElseThrow();
        boolean isFound = false;
        for (Hit hit : search.filesAround(last.log())) {
            if (hit.read(file -> holds(file.content(), text)).orElse(false)) {
                follow(hit, Math.min(last.modifiedMillis(), hit.modifiedMillis()));
                isFound = true;
            }
        }
        return isFound;
    }

    /** The same for a file of which no record was read, and which is therefore known only by its inode. */
    boolean find(Path log, EmptyLogs.Seen seen) throws IOException {
        for (Hit hit : search.filesAround(log)) {
            if (seen.is(hit.file())) {
                boolean hasRecord = firstMillisOf(hit).isPresent();
                follow(hit, hasRecord ? hit.modifiedMillis() : seen.sinceMillis());
                return true;
            }
        }
        return false;
    }

    /**
     * The last resort, when nothing that is known of the log can be found. A name alone leaves a doubt. Returns whether
     * there are more files to follow.
     */
    boolean findByName(Path log, long sinceMillis) throws IOException {
        Set<ListedFile.Id> followed = search.followed();
        boolean isFound = false;
        for (Hit hit : search.filesAround(log)) {
            boolean mayBeOurs = hit.hasRotatedName()
                    && hit.modifiedMillis() >= sinceMillis
                    && !followed.contains(hit.file().id())
                    && Files.notExists(hit.folder().resolve(LogFinder.nameOf(hit.logFile())));
            if (mayBeOurs
                    && isUnread(hit)
                    && decideToSend(hit, "may be a rotated file of " + log + ", or another log's")) {
                learn(hit.place(sinceMillis));
                followed = search.followed();
                isFound = true;
            }
        }
        return isFound;
    }

    private void follow(Hit found, long sinceMillis) throws IOException {
        if (found.isBesideLog()
                && (found.hasRotatedName() || found.file().path().equals(found.logFile()))) {
            return; // A listing in the midst of a rotation has missed it, and the next will not.
        }
        LOG.info(
                "A file of {} is now {}. Following the files there",
                found.file().log(),
                found.file().path());
        RotationPlace place = found.place(sinceMillis);
        if (places.stream().noneMatch(place::isSamePlaceAs)) {
            skipPast(found, place);
        }
        learn(place);
    }

    /**
     * Counts the files of a new place as read that are older than the one that was found there. Their times of change keep
     * them out only until they are copied or compressed.
     */
    private void skipPast(Hit found, RotationPlace place) throws IOException {
        Set<ListedFile.Id> followed = search.followed();
        Optional<Long> foundMillis = firstMillisOf(found);
        long untilMillis =
                Math.min(place.sinceMillis(), table.unfinishedSince(found.file().log()));
        for (Hit hit : search.filesAround(found.file().log())) {
            if (hit.folder().equals(found.folder())
                    && place.fits(LogFinder.nameOf(hit.file().path()))
                    && !followed.contains(hit.file().id())
                    && isUnread(hit)
                    && (hit.modifiedMillis() < untilMillis || isPastByItsLines(hit, foundMillis))) {
                hit.read(file -> {
                    unsent.skip(file);
                    return file;
                });
            }
        }
    }

    private boolean isPastByItsLines(Hit hit, Optional<Long> foundMillis) throws IOException {
        boolean beginsEarlier = TimeSpan.of(firstMillisOf(hit), foundMillis)
                .filter(gap -> gap.firstMillis() < gap.lastMillis() - ServerRepeats.FLUSH_MILLIS)
                .isPresent();
        return beginsEarlier
                && !decideToSend(hit, "was changed lately, but its lines may be from before its log was followed");
    }

    private boolean decideToSend(Hit hit, String doubt) {
        return options.whenUnsure().decide(hit.file().path() + " " + doubt, UnsentLines.CHOICES);
    }

    private boolean isUnread(Hit hit) throws IOException {
        return firstMillisOf(hit).isPresent()
                && !hit.read(table::knowsFirstRecordOf).orElse(true);
    }

    private Optional<Long> firstMillisOf(Hit hit) throws IOException {
        return hit.read(file -> TimeSpan.firstIn(file, options.format())).flatMap(first -> first);
    }

    private void learn(RotationPlace place) {
        List<RotationPlace> ofLog = places.stream()
                .filter(old -> old.logName().equals(place.logName()))
                .toList();
        Optional<RotationPlace> same =
                ofLog.stream().filter(place::isSamePlaceAs).findFirst();
        if (same.isPresent() || ofLog.size() >= MAX_PLACES_PER_LOG) {
            places.remove(same.orElseGet(ofLog::getFirst));
        }
        places.add(place.since(Math.min(place.sinceMillis(), same.orElse(place).sinceMillis())));
    }

    private static boolean holds(Content content, FileProgress text) throws IOException {
        while (true) {
            try {
                return content.key() == text.key()
                        && text.sharesFirstRecordWith(content)
                        && text.compareWith(content).kind() == Match.Kind.COMPLETE;
            } catch (CompressedContent.NotReached _) {
                // The comparison goes on from where decompressing has got to.
            }
        }
    }
}
