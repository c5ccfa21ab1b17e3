package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import skycube.formats.JsonGrammar;

/**
 * Turns one JSON array, or objects without an array around them, into a line for each. It follows only
 * strings and brackets and leaves the rest to the reader of lines, so that one bad element does not take the others with it.
 */
final class JsonArraySplitter extends BulkReadInputStream {
    private static final int BUFFER_BYTES = 16 << 10;

    private final InputStream array;
    private final byte[] buffer = new byte[BUFFER_BYTES + JsonGrammar.PADDING];
    /** It is -1 before the first read. */
    private int filled = -1;

    private int used;
    private boolean lineHasObject;
    private boolean begun;
    private boolean isArray;
    private boolean inString;
    private boolean escaped;
    private int depth;

    JsonArraySplitter(InputStream array) {
        this.array = array;
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
        if (used >= filled && !fill()) {
            return -1;
        }
        int at = from;
        for (; at < from + length && used < filled; at++) {
            at += copyPlainText(into, at, from + length - at - 1);
            if (depth == 0 && lineHasObject && buffer[used] == '{') {
                into[at] = '\n';
            } else {
                byte next = buffer[used++];
                into[at] = inString ? withinString(next) : depth == 0 ? outsideArray(next) : withinArray(next);
            }
            lineHasObject = into[at] != '\n' && (lineHasObject || depth > 0);
        }
        return at - from;
    }

    /** Copies what a string holds up to its next quote, escape or line feed, but leaves a byte of the buffer. Returns how many. */
    private int copyPlainText(byte[] into, int at, int room) {
        if (!inString || escaped) {
            return 0;
        }
        int count = Math.min(Math.min(JsonGrammar.skipPlainText(buffer, used), filled - 1) - used, room);
        System.arraycopy(buffer, used, into, at, count);
        used += count;
        return count;
    }

    /** Returns false at the end of the body. */
    private boolean fill() throws IOException {
        boolean isFirst = filled < 0;
        filled = array.readNBytes(buffer, 0, BUFFER_BYTES);
        used = isFirst ? NdjsonReader.byteOrderMarkLength(buffer, filled) : 0;
        if (used == filled && (depth > 0 || !begun)) {
            throw malformed("it ends too soon");
        }
        return used < filled;
    }

    private byte withinString(byte next) {
        inString = escaped || next != '"';
        escaped = !escaped && next == '\\';
        return next == '\n' ? (byte) '\r' : next; // Just as wrong in a string, but it does not end the line.
    }

    private byte withinArray(byte next) throws BodyException {
        switch (next) {
            case '"' -> inString = true;
            case '[', '{' -> depth++;
            case ']', '}' -> depth--;
            default -> {}
        }
        if (depth == 0 && next != (isArray ? ']' : '}')) {
            throw malformed("its brackets do not match");
        }
        if (next == '\n' || next == '\r' || (depth == 0 && isArray)) {
            return ' ';
        }
        return next == ',' && depth == 1 && isArray ? (byte) '\n' : next;
    }

    private byte outsideArray(byte next) throws BodyException {
        if (next == '[' ? !begun : next == '{' && !isArray) {
            begun = true;
            isArray = next == '[';
            depth = 1;
        } else if (" \t\r\n".indexOf(next) < 0) {
            throw malformed(begun ? "it goes on after them" : "it begins with neither [ nor {");
        }
        return begun && !isArray ? next : (byte) ' ';
    }

    private static BodyException malformed(String why) {
        return new BodyException(
                BodyException.Reason.MALFORMED,
                "a body of type application/json must be records, or one array of them, but " + why
                        + "; for one record to a line, send Content-Type: application/x-ndjson");
    }
}
