package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;

/**
 * Turns one JSON array, or objects without an array around them, into a line for each, byte for byte. It follows only
 * strings and brackets and leaves the rest to the reader of lines, so that one bad element does not take the others with it.
 */
final class JsonArraySplitter extends BulkReadInputStream {
    private final InputStream array;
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
        int count = array.read(into, from, length);
        if (count < 0 && (depth > 0 || !begun)) {
            throw malformed("it ends too soon");
        }
        for (int at = from; at < from + count; at++) {
            into[at] = inString ? withinString(into[at]) : depth == 0 ? outsideArray(into[at]) : withinArray(into[at]);
        }
        return count;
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
