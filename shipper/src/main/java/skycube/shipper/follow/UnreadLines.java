package skycube.shipper.follow;

import java.io.IOException;
import java.util.Arrays;
import skycube.formats.LineBoundaries;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;

/**
 * A view of the whole lines that a file would give next, up to a batch of them. Those of a plain file stay on the disk.
 *
 * @param content its offsets count from the first unread byte
 */
record UnreadLines(LogContent content, int length) {
    static final UnreadLines NONE = new UnreadLines((_, _) -> new byte[0], 0);

    private static final int USUAL_LINE_BYTES = 1 << 10;

    static UnreadLines of(LogFile file, long offset) throws IOException {
        if (!file.isCompressed()) {
            return new UnreadLines(
                            (at, count) -> file.content().read(offset + at, count),
                            Math.clamp(file.size() - offset, 0, LineBoundaries.BATCH_BYTES))
                    .withoutPartialLine();
        }
        // A decompressor can go back only to the start of its last read.
        byte[] bytes = file.content().read(offset, LineBoundaries.BATCH_BYTES);
        return new UnreadLines((at, count) -> Arrays.copyOfRange(bytes, (int) at, (int) at + count), bytes.length)
                .withoutPartialLine();
    }

    /** About that many bytes of whole lines. It is empty only if no line ends after that offset. */
    byte[] linesAt(int offset, int bytes) throws IOException {
        byte[] lines = LineBoundaries.whole(content.read(offset, Math.min(bytes, length - offset)));
        return lines.length > 0 || bytes >= length - offset ? lines : linesAt(offset, 2 * bytes);
    }

    /** The last bytes, from the start of a line on. They have a whole line if there is any. */
    byte[] lastLines() throws IOException {
        for (int bytes = USUAL_LINE_BYTES; bytes < length; bytes *= 2) {
            byte[] end = content.read(length - bytes, bytes);
            int start = LineBoundaries.end(end, 0);
            if (start < LineBoundaries.wholeLength(end)) {
                return Arrays.copyOfRange(end, start, end.length);
            }
        }
        return content.read(0, length);
    }

    private UnreadLines withoutPartialLine() throws IOException {
        byte[] end = lastLines();
        return new UnreadLines(content, length - end.length + LineBoundaries.whole(end).length);
    }
}
