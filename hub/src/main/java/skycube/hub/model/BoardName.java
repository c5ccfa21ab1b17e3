package skycube.hub.model;

import skycube.wire.LookupPiece;

/** Names a board. Each owner has names of its own, so no owner can replace another's board, even while the hubs are apart. */
public record BoardName(String name, String owner) {
    public static BoardName of(LookupUpload board) {
        String[] parts = board.name().split("/", 3);
        return new BoardName(parts[1], parts[2]);
    }

    /** The name of its uploads in the catalog. */
    public String upload() {
        return LookupPiece.BOARD_PREFIX + name + "/" + owner;
    }
}
