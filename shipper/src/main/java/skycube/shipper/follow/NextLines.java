package skycube.shipper.follow;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;

/**
 * The lines of a file from some offset on, as far as they fit a batch.
 *
 * @param isAll whether the file has no further line
 * @param hasRest whether it then still has the beginning of one, which no longer copy of the file has either
 */
record NextLines(byte[] lines, boolean isAll, boolean hasRest) {
    NextLines(byte[] lines, boolean isAll) {
        this(lines, isAll, false);
    }

    static NextLines read(LogFile file, long offset, int room, LineFormat format) throws IOException {
        return read(file, offset, room, List.of(), format, false);
    }

    /**
     * @param all every file of the logs
     * @param isLastChance whether the shipper will not wait for the line feed of a log's last line
     */
    static NextLines read(
            LogFile file, long offset, int room, List<LogFile> all, LineFormat format, boolean isLastChance)
            throws IOException {
        byte[] bytes = file.content().read(offset, room);
        if (bytes.length < room) {
            byte[] rest = Arrays.copyOfRange(bytes, LineBoundaries.wholeLength(bytes), bytes.length);
            boolean hasRest = !LineBoundaries.isBlank(rest)
                    && (isLastChance || !file.isLive())
                    && !hasLongerCopy(file, offset + bytes.length, all);
            return hasRest && isRecord(file, rest, format)
                    ? new NextLines(bytes, true)
                    : new NextLines(LineBoundaries.whole(bytes), true, hasRest);
        }
        return room == LineBoundaries.BATCH_BYTES && LineBoundaries.wholeLength(bytes) == 0
                ? longLine(file.content().read(offset, LineBoundaries.MAX_LINE_BYTES))
                : new NextLines(LineBoundaries.whole(bytes), false);
    }

    /** A line that is longer than a batch goes alone. One that no site takes is cut, so that it cannot block the rest. */
    private static NextLines longLine(byte[] bytes) {
        if (LineBoundaries.wholeLength(bytes) == 0 && bytes.length < LineBoundaries.MAX_LINE_BYTES) {
            return new NextLines(new byte[0], true, true);
        }
        byte[] line = Arrays.copyOf(bytes, LineBoundaries.end(bytes, 0));
        boolean fits = LineBoundaries.wholeLength(line) > 0;
        return new NextLines(fits ? line : Arrays.copyOf(line, LineBoundaries.BATCH_BYTES), false);
    }

    /**
     * Whether the file ends with a record that lacks only its line feed. A record that one more digit could
     * continue counts only in a whole compressed file, which cannot grow.
     */
    private static boolean isRecord(LogFile file, byte[] rest, LineFormat format) {
        return format.isWholeRecord(rest)
                && ((file.isCompressed() && file.damage().isEmpty())
                        || !format.isWholeRecord(LineBoundaries.concat(rest, '0')));
    }

    /** A copy can end in the middle of a line, which is then better read from the original. */
    private static boolean hasLongerCopy(LogFile file, long length, List<LogFile> all) throws IOException {
        for (LogFile other : all) {
            if (!other.isCompressed() && other.size() > length && other != file && holdsSameEnd(file, other, length)) {
                return true;
            }
        }
        return false;
    }

    private static boolean holdsSameEnd(LogFile file, LogFile other, long length) throws IOException {
        int compared = (int) Math.min(length, LogContent.KEY_BYTES);
        return Arrays.equals(
                file.content().read(length - compared, compared),
                other.content().read(length - compared, compared));
    }
}
