package skycube.shipper.progress;

import java.util.Comparator;
import java.util.List;

/**
 * How a file compares with a text that was read before.
 *
 * @param sameUntil the end of the last sampled line that the file has too
 */
public record FileMatch(FileProgress progress, Kind kind, long sameUntil) {
    /** The greater match is the better one. */
    public static final Comparator<FileMatch> QUALITY =
            Comparator.comparingLong(FileMatch::sameUntil).thenComparing(FileMatch::kind);

    public enum Kind {
        /** The line that was read at {@code sameUntil} is not in the file, so whatever the file has there is new. */
        BRANCHES,
        /** The file departs from the text somewhere between two sampled lines. */
        DIFFERS,
        /** The file ends between two sampled lines, as an earlier or unfinished copy does. */
        SHORTER,
        /** The file holds all that was read. */
        COMPLETE
    }

    /** The match of a file of which nothing was read. */
    public static FileMatch none(long key) {
        return new FileMatch(new FileProgress(key, List.of(), 0), Kind.BRANCHES, 0);
    }

    /** Whether the two have more in common than a header. */
    boolean sharesRecord() {
        return progress.hasRecordBefore(sameUntil);
    }

    /** Whether the file holds all that was read of a text, and that was more than a header. */
    public boolean continuesText() {
        return kind == Kind.COMPLETE && sharesRecord();
    }
}
