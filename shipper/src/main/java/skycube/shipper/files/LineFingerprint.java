package skycube.shipper.files;

import com.dynatrace.hash4j.hashing.Hashing;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.formats.LineBoundaries;

/** The place and the hash of one line that was read. A file that has the same line there is probably the same log. */
public record LineFingerprint(long offset, int length, long hash) {
    /** What a file holds in a line's place. */
    public enum Found {
        SAME,
        OTHER,
        END_OF_FILE
    }

    /** The checkpoint stores these hashes, so another function needs another version of its format. */
    public static long hash(byte[] bytes, int from, int to) {
        return Hashing.xxh3_64().hashBytesToLong(bytes, from, to - from);
    }

    /** The line that holds this byte of the lines, which were read at that offset. */
    public static LineFingerprint at(int index, long offset, byte[] lines) {
        int from = LineBoundaries.start(lines, index);
        int to = LineBoundaries.end(lines, index);
        return new LineFingerprint(offset + from, to - from, hash(lines, from, to));
    }

    public long end() {
        return offset + length;
    }

    public Found compareWith(byte[] bytes) {
        if (bytes.length < length) {
            return Found.END_OF_FILE;
        }
        return hash(bytes, 0, length) == hash ? Found.SAME : Found.OTHER;
    }

    public void write(ByteWriter out) {
        out.varint(offset).varint(length).fixed(hash);
    }

    public static LineFingerprint read(ByteReader in) {
        return new LineFingerprint(in.varint(), in.below(Integer.MAX_VALUE), in.fixed());
    }
}
