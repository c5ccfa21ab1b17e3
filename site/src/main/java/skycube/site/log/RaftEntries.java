package skycube.site.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.site.log.raft.RunningRatisServer;

/**
 * Packs commands into Raft entries. Ratis costs by the entry, so several commands share a parcel; and its buffers grow
 * with the largest entry, so a large parcel is cut into pieces.
 *
 * <pre>
 * entry   version:1 parcelId:8 number isLast bytes
 * parcel  count command*                               the reply to its last piece is: count outcome*
 * </pre>
 *
 * An instance puts parcels together again. One that lacks a piece is dropped, on every node alike.
 */
final class RaftEntries {
    static final int PIECE_BYTES = RunningRatisServer.MAX_ENTRY_BYTES - 64;

    private static final int VERSION = 1;
    private static final int MAX_LENGTH_BYTES = 10;

    private final List<byte[]> pieces = new ArrayList<>();
    private long parcelId;

    static List<byte[]> pack(long parcelId, List<byte[]> commands) {
        byte[] parcel = join(commands);
        var entries = new ArrayList<byte[]>();
        for (int from = 0; from < parcel.length; from += PIECE_BYTES) {
            int length = Math.min(PIECE_BYTES, parcel.length - from);
            var head = new ByteWriter()
                    .oneByte(VERSION)
                    .fixed(parcelId)
                    .varint(entries.size())
                    .flag(from + length == parcel.length);
            entries.add(new ByteWriter(head.size() + length)
                    .raw(head.buffer(), 0, head.size())
                    .raw(parcel, from, length)
                    .toArray());
        }
        return entries;
    }

    static byte[] join(List<byte[]> items) {
        var out = new ByteWriter(
                items.stream().mapToInt(item -> item.length + MAX_LENGTH_BYTES).sum() + MAX_LENGTH_BYTES);
        return out.list(items, out::bytes).toArray();
    }

    static List<byte[]> split(byte[] joined) {
        var in = new ByteReader(joined);
        return in.list(in::bytes);
    }

    /** The commands of the parcel that this entry completes, if it does. */
    List<byte[]> add(byte[] entry) {
        var in = new ByteReader(entry);
        int version = in.oneByte();
        if (version != VERSION) {
            throw new CorruptException("expected a log entry of version " + VERSION + ", found " + version);
        }
        long id = in.fixed();
        long number = in.varint();
        boolean isLast = in.flag();
        if (id != parcelId || number != pieces.size()) {
            pieces.clear();
            parcelId = id;
        }
        if (number != pieces.size()) {
            return List.of();
        }
        if (isLast && number == 0) {
            return in.list(in::bytes); // The usual case, without two more copies.
        }
        pieces.add(in.raw(in.remaining()));
        return isLast ? split(takeParcel()) : List.of();
    }

    boolean isBetweenParcels() {
        return pieces.isEmpty();
    }

    private byte[] takeParcel() {
        var parcel = ByteBuffer.allocate(
                pieces.stream().mapToInt(piece -> piece.length).sum());
        pieces.forEach(parcel::put);
        pieces.clear();
        return parcel.array();
    }
}
