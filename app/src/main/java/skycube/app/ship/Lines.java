package skycube.app.ship;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

    static Stream<byte[]> forwards(byte[] bytes) {
        return IntStream.iterate(0, at -> at < bytes.length, at -> end(bytes, at))
                .mapToObj(at -> Arrays.copyOfRange(bytes, at, end(bytes, at)));
    }

    static Stream<byte[]> backwards(byte[] bytes) {
        return IntStream.iterate(bytes.length, end -> end > 0, end -> start(bytes, end - 1))
                .mapToObj(end -> Arrays.copyOfRange(bytes, start(bytes, end - 1), end));
    }

    static byte[] concat(byte[] bytes, char last) {
        byte[] longer = Arrays.copyOf(bytes, bytes.length + 1);
        longer[bytes.length] = (byte) last;
        return longer;
    }
}
