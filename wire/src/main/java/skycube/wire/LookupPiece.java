package skycube.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * A piece of a lookup's content. Lookups travel in the catalog, which makes them as durable as queries, and in pieces, so that
 * nothing waits long behind one. An upload without content deletes its lookup.
 *
 * @param upload the id of the upload's first piece
 * @param index its place among the upload's {@code count} pieces
 * @param content nobody changes it
 */
public record LookupPiece(String lookup, long upload, int index, int count, byte[] content) {
    /** With its heading, a piece then fits one of the catalog's messages. */
    public static final int MAX_BYTES = 30 << 10;

    /** Begins the name of a board's upload. No lookup's name can. */
    public static final String BOARD_PREFIX = "~board/";

    /** Whether an upload of that name is a board of the console, which is kept as a lookup is, and is no table. */
    public static boolean isBoard(String upload) {
        return upload.startsWith(BOARD_PREFIX);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LookupPiece piece
                && lookup.equals(piece.lookup)
                && upload == piece.upload
                && index == piece.index
                && count == piece.count
                && Arrays.equals(content, piece.content);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(upload + index);
    }

    void write(ByteWriter out) {
        out.text(lookup).fixed(upload).varint(count).varint(index).bytes(content);
    }

    static LookupPiece read(ByteReader in) {
        String lookup = in.text();
        long upload = in.fixed();
        int count = in.below(Integer.MAX_VALUE);
        return new LookupPiece(lookup, upload, in.below(count), count, in.bytes());
    }
}
