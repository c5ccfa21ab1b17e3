package skycube.app.ship;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * How far one file has been read. A name cannot identify a log file, and nor can an inode, which truncation keeps and
 * deletion frees for another. How it begins can.
 *
 * @param head the file's first bytes, up to {@link LogFile#HEAD_BYTES}
 */
record FileCursor(long inode, byte[] head, long offset) {
    /** Whether that is the same file, with nothing but more lines. */
    boolean isAt(LogFile file) {
        return file.inode() == inode && file.size() >= offset && file.beginsLike(head);
    }

    void write(ByteWriter out) {
        out.fixed(inode).bytes(head).varint(offset);
    }

    static FileCursor read(ByteReader in) {
        return new FileCursor(in.fixed(), in.bytes(), in.varint());
    }
}
