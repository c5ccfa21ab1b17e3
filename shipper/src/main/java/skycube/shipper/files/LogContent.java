package skycube.shipper.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.Predicate;
import skycube.formats.LineBoundaries;

/** The text of a log file, whether or not the file is compressed. */
public interface LogContent extends Closeable {
    int KEY_BYTES = 256;
    /** Reads up to that many bytes: fewer only at the end of the text. */
    byte[] read(long offset, int length) throws IOException;

    default LineFingerprint.Found find(LineFingerprint line) throws IOException {
        return line.compareWith(read(line.offset(), line.length()));
    }

    /** The same text, whose reads decompress as far as they must instead of doing it in steps. */
    default LogContent blocking() {
        return (offset, length) -> {
            while (true) {
                try {
                    return read(offset, length);
                } catch (CompressedContent.NotReached _) {
                    // The next try goes on from where decompressing has got to.
                }
            }
        };
    }

    /** Reads all of the text, if need be. */
    default boolean holdsLine(Predicate<byte[]> wanted) throws IOException {
        long offset = 0;
        byte[] bytes;
        do {
            bytes = read(offset, LineBoundaries.BATCH_BYTES);
            if (LineBoundaries.forwards(bytes).anyMatch(wanted)) {
                return true;
            }
            offset += LineBoundaries.wholeLength(bytes) > 0 ? LineBoundaries.wholeLength(bytes) : bytes.length;
        } while (bytes.length == LineBoundaries.BATCH_BYTES);
        return false;
    }

    /** A hash of how the first line begins, under which to look up what is known of the file. */
    default long key() throws IOException {
        byte[] ended = LineBoundaries.concat(
                read(0, KEY_BYTES), '\n'); // A first line keeps its key when it gets its line feed.
        return LineFingerprint.hash(ended, 0, Math.min(KEY_BYTES, LineBoundaries.end(ended, 0)));
    }

    /** About the most heap that it holds between a read and {@link #close}. */
    default long memoryBytes() {
        return 0;
    }

    /** Frees memory. The content can still be read afterwards. */
    @Override
    default void close() throws IOException {}
}
