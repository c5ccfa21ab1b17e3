package skycube.hub.model;

import java.io.ByteArrayOutputStream;
import java.util.Comparator;
import java.util.List;
import skycube.wire.LookupPiece;
import skycube.wire.QueryDefinition;

/**
 * One version of a lookup or a board, as the catalog has it. It is immutable.
 *
 * @param pieces in their order
 */
public record LookupUpload(List<QueryDefinition> pieces) {
    /** Of two uploads under one name, the later is in force. */
    public static final Comparator<LookupUpload> AGE =
            Comparator.comparingLong(LookupUpload::createdAt).thenComparingLong(LookupUpload::id);

    public long id() {
        return first().upload();
    }

    public String name() {
        return first().lookup();
    }

    public String owner() {
        return pieces.getFirst().owner();
    }

    public long createdAt() {
        return pieces.getFirst().createdAt();
    }

    public boolean isWhole() {
        return pieces.size() == first().count();
    }

    public boolean isBoard() {
        return LookupPiece.isBoard(name());
    }

    public boolean isDeletion() {
        return first().content().length == 0;
    }

    public byte[] content() {
        var all = new ByteArrayOutputStream();
        pieces.forEach(piece -> all.writeBytes(piece.lookupPiece().orElseThrow().content()));
        return all.toByteArray();
    }

    private LookupPiece first() {
        return pieces.getFirst().lookupPiece().orElseThrow();
    }
}
