package skycube.app.ship;

/** Finds the bounds of lines in bytes. A line includes its line feed. */
final class Lines {
    private Lines() {}

    /** Where the line that holds this byte starts. */
    static int start(byte[] bytes, int index) {
        int start = index;
        while (start > 0 && bytes[start - 1] != '\n') {
            start--;
        }
        return start;
    }

    /** Where the line that holds this byte ends, or else the end of the bytes. */
    static int end(byte[] bytes, int index) {
        for (int at = index; at < bytes.length; at++) {
            if (bytes[at] == '\n') {
                return at + 1;
            }
        }
        return bytes.length;
    }

    /** How many of the bytes belong to whole lines. */
    static int wholeLength(byte[] bytes) {
        return start(bytes, bytes.length);
    }
}
