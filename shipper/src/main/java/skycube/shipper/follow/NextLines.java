package skycube.shipper.follow;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import skycube.shipper.files.Content;
import skycube.shipper.files.LogFile;
import skycube.shipper.format.LineFormat;
import skycube.shipper.format.Lines;

/**
 * The lines of a file from some offset on, as far as they fit a batch.
 *
 * @param isAll whether the file has no further line
 */
record NextLines(byte[] lines, boolean isAll) {
    /** What a site takes in one body. */
    private static final int MAX_LINE_BYTES = 16 << 20;

    /** @param all every file of the logs */
    static NextLines read(LogFile file, long offset, int room, List<LogFile> all, LineFormat format)
            throws IOException {
        byte[] bytes = file.content().read(offset, room);
        if (bytes.length < room) {
            boolean takesEnd = endsWithRecord(file, bytes, format) && !hasLongerCopy(file, offset + bytes.length, all);
            return new NextLines(takesEnd ? bytes : Lines.whole(bytes), true);
        }
        return room == Lines.BATCH_BYTES && Lines.wholeLength(bytes) == 0
                ? longLine(file.content().read(offset, MAX_LINE_BYTES), format)
                : new NextLines(Lines.whole(bytes), false);
    }

    /** A line that is longer than a batch goes alone. One that no site takes is cut, so that it cannot block the rest. */
    private static NextLines longLine(byte[] bytes, LineFormat format) {
        if (Lines.wholeLength(bytes) == 0 && bytes.length < MAX_LINE_BYTES) {
            return new NextLines(new byte[0], true);
        }
        byte[] line = Arrays.copyOf(bytes, Lines.end(bytes, 0));
        boolean fits = Lines.wholeLength(line) > 0 && format.toJsonLines(line).length <= MAX_LINE_BYTES;
        return new NextLines(fits ? line : Arrays.copyOf(line, Lines.BATCH_BYTES), false);
    }

    /**
     * Whether a rotated file ends with a record that lacks only its line feed. A record that one more digit could
     * continue counts only in a whole compressed file, which cannot grow.
     */
    private static boolean endsWithRecord(LogFile file, byte[] bytes, LineFormat format) {
        byte[] rest = Arrays.copyOfRange(bytes, Lines.wholeLength(bytes), bytes.length);
        return rest.length > 0
                && !file.isLive()
                && format.isWholeRecord(rest)
                && ((file.isCompressed() && file.damage().isEmpty()) || !format.isWholeRecord(Lines.concat(rest, '0')));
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
        int compared = (int) Math.min(length, Content.KEY_BYTES);
        return Arrays.equals(
                file.content().read(length - compared, compared),
                other.content().read(length - compared, compared));
    }
}
