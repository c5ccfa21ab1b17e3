package skycube.shipper.follow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.files.FolderSearch;
import skycube.shipper.files.FolderSearch.Hit;
import skycube.shipper.files.LogContent;
import skycube.shipper.progress.FileMatch;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.LastReadFile;

/**
 * Searches a log's folder and its subfolders for a file that has vanished, as with logrotate's {@code olddir} and
 * {@code extension}. Only a file's text shows that it belongs to the log, since any name there may be another log's.
 */
final class MovedFileFinder {
    private static final Logger LOG = LoggerFactory.getLogger(MovedFileFinder.class);

    private final FolderSearch search;
    private final RotatedLocationTracker places;
    private final MissingLinesReporter missingLines;

    MovedFileFinder(FolderSearch search, RotatedLocationTracker places, MissingLinesReporter missingLines) {
        this.missingLines = missingLines;
        this.search = search;
        this.places = places;
    }

    /**
     * Returns whether there are more files to follow. It warns of lines that are gone, and searches for a text only
     * once.
     *
     * @param logs the arguments. Only their folders can be searched.
     */
    boolean locate(FileProgress text, List<Path> logs) throws IOException {
        LastReadFile last = text.lastRead().orElseThrow();
        boolean isFound = find(text);
        if (!isFound && text.mayGoOn()) {
            isFound = places.followByName(last.log(), last.modifiedMillis(), search.newPass());
            missingLines.noteSign();
            LOG.error(
                    "The file that was {} is gone, after {} bytes of it were read. Any later lines are not saved."
                            + " If it was moved, add its new name to the arguments",
                    last.path(),
                    text.end());
        }
        if (logs.contains(last.log())) {
            text.forgetLastRead();
        } else {
            text.putOffSearch();
        }
        return isFound;
    }

    /** Returns whether a file holds the text. It and the newer files there are followed from then on. */
    boolean find(FileProgress text) throws IOException {
        LastReadFile last = text.lastRead().orElseThrow();
        boolean isFound = false;
        for (Hit hit : search.filesAround(last.log())) {
            if (hit.read(file -> holds(file.content().blocking(), text)).orElse(false)) {
                places.follow(hit, Math.min(last.modifiedMillis(), hit.modifiedMillis()), last.liveAtMillis());
                isFound = true;
            }
        }
        return isFound;
    }

    /** The same for a file of which no record was read, and which is therefore known only by its inode. */
    boolean find(Path log, EmptyLogTracker.Seen seen) throws IOException {
        for (Hit hit : search.filesAround(log)) {
            if (seen.is(hit.file())) {
                boolean hasRecord = places.firstMillisOf(hit).isPresent();
                places.follow(hit, hasRecord ? hit.modifiedMillis() : seen.sinceMillis(), seen.sinceMillis());
                return true;
            }
        }
        return false;
    }

    private static boolean holds(LogContent content, FileProgress text) throws IOException {
        return content.key() == text.key()
                && text.sharesFirstRecordWith(content)
                && text.compareWith(content).kind() == FileMatch.Kind.COMPLETE;
    }
}
