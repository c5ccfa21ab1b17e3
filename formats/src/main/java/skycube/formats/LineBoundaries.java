package skycube.formats;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.formats.pattern.StopCharacters;

/** Finds the bounds of lines in bytes. A line includes its line feed. */
public final class LineBoundaries {
    /**
     * The most that one batch holds. Escaping can make a line six times as long, and a site takes 16 MiB. A longer line
     * goes alone.
     */
    public static final int BATCH_BYTES = 2 << 20;

    /** What a site takes in one body. */
    public static final int MAX_LINE_BYTES = 16 << 20;

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private static final StopCharacters LINE_FEED = StopCharacters.of(each -> each == '\n');
    private static final StopCharacters FORBIDDEN = StopCharacters.of(each -> each == 0 || each == '\r');

    private LineBoundaries() {}

    /**
     * The whole lines among the bytes. A line that fills a whole batch is cut there, so that it cannot block the rest
     * forever.
     */
    public static byte[] whole(byte[] bytes) {
        int length = wholeLength(bytes);
        return length == 0 && bytes.length == BATCH_BYTES ? bytes : Arrays.copyOf(bytes, length);
    }

    /** Where the line that holds this byte starts. */
    public static int start(byte[] bytes, int index) {
        int start = index;
        while (start > 0 && bytes[start - 1] != '\n') {
            start--;
        }
        return start;
    }

    /** Where the line that holds this byte ends, or else the end of the bytes. */
    public static int end(byte[] bytes, int index) {
        for (int at = LINE_FEED.skip(bytes, index, bytes.length); at < bytes.length; at++) {
            if (bytes[at] == '\n') {
                return at + 1;
            }
        }
        return bytes.length;
    }

    /** The place of the first zero byte or carriage return, or else the end of the bytes. */
    static int firstForbidden(byte[] text) {
        int at = FORBIDDEN.skip(text, 0, text.length);
        while (at < text.length && text[at] != 0 && text[at] != '\r') {
            at++;
        }
        return at;
    }

    /** How many of the bytes belong to whole lines. */
    public static int wholeLength(byte[] bytes) {
        return start(bytes, bytes.length);
    }

    public static Stream<byte[]> forwards(byte[] bytes) {
        return IntStream.iterate(0, at -> at < bytes.length, at -> end(bytes, at))
                .mapToObj(at -> Arrays.copyOfRange(bytes, at, end(bytes, at)));
    }

    public static Stream<byte[]> backwards(byte[] bytes) {
        return IntStream.iterate(bytes.length, end -> end > 0, end -> start(bytes, end - 1))
                .mapToObj(end -> Arrays.copyOfRange(bytes, start(bytes, end - 1), end));
    }

    public static byte[] concat(byte[] bytes, char last) {
        byte[] longer = Arrays.copyOf(bytes, bytes.length + 1);
        longer[bytes.length] = (byte) last;
        return longer;
    }

    /** The line without its end, LF or CRLF, and without a byte order mark or the zeros of a power cut before it. */
    static byte[] textOf(byte[] line) {
        int mismatch = Arrays.mismatch(line, BYTE_ORDER_MARK);
        int from = mismatch < 0 || mismatch == BYTE_ORDER_MARK.length ? BYTE_ORDER_MARK.length : 0;
        int to = line.length;
        while (from < to && line[from] == 0) {
            from++;
        }
        while (to > from && (line[to - 1] == '\n' || line[to - 1] == '\r')) {
            to--;
        }
        return to - from == line.length ? line : Arrays.copyOfRange(line, from, to);
    }

    static byte[] withoutTrailingSpace(byte[] text) {
        int to = text.length;
        while (to > 0 && Character.isWhitespace(text[to - 1])) {
            to--;
        }
        return to == text.length ? text : Arrays.copyOf(text, to);
    }

    static boolean isAscii(byte[] text) {
        long all = 0;
        int at = 0;
        for (; at <= text.length - Long.BYTES; at += Long.BYTES) {
            all |= JsonGrammar.word(text, at);
        }
        for (; at < text.length; at++) {
            all |= text[at];
        }
        return (all & JsonGrammar.HIGH_BITS) == 0;
    }

    public static boolean isBlank(byte[] line) {
        for (byte each : line) {
            if (each != ' ' && each != '\t' && each != '\r' && each != '\n') {
                return false;
            }
        }
        return true;
    }
}
