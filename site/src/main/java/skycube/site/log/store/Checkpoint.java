package skycube.site.log.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.site.log.state.LogState;
import skycube.site.log.state.RecordWriter;
import skycube.wire.FormatVersions;

/**
 * The state after a Raft entry, which makes the log up to there needless. The records themselves stay in their
 * segments, so it is small however large the cube is.
 *
 * <pre>
 * "SKYCHK" 0 version term index Index LogState checksum:4     CRC-32C of all before it
 * </pre>
 */
public record Checkpoint(long term, long index, SegmentCatalog records, LogState state) {
    private static final byte[] HEAD = {'S', 'K', 'Y', 'C', 'H', 'K', 0};
    private static final int FIRST_VERSION_WITH_RETAINED = 7;

    /** The state before any entry. */
    public static Checkpoint origin(RecordWriter recordWriter) {
        return new Checkpoint(0, -1, new SegmentCatalog(), new LogState(recordWriter));
    }

    public static Checkpoint decode(byte[] bytes, RecordWriter recordWriter) {
        int end = bytes.length - 4;
        if (end < HEAD.length || ByteBuffer.wrap(bytes).getInt(end) != FileOperations.checksum(bytes, 0, end)) {
            throw new CorruptException("expected a checkpoint that fits its checksum, in " + bytes.length + " bytes");
        }
        var in = new ByteReader(bytes);
        int version = Arrays.equals(in.raw(HEAD.length), HEAD) ? in.oneByte() : 0;
        if (!FormatVersions.CHECKPOINT.contains(version)) {
            throw new CorruptException(
                    "expected a checkpoint of version " + FormatVersions.CHECKPOINT + ", found " + version);
        }
        return new Checkpoint(
                in.varint(),
                in.varint(),
                SegmentCatalog.read(in, version >= FIRST_VERSION_WITH_RETAINED),
                LogState.read(in, recordWriter, version));
    }

    static ByteWriter begin(long term, long index) {
        return new ByteWriter()
                .raw(HEAD, 0, HEAD.length)
                .oneByte(FormatVersions.CHECKPOINT.newest())
                .varint(term)
                .varint(index);
    }

    static byte[] finish(ByteWriter out) {
        int end = out.size();
        byte[] bytes = out.raw(new byte[4], 0, 4).toArray();
        ByteBuffer.wrap(bytes).putInt(end, FileOperations.checksum(bytes, 0, end));
        return bytes;
    }
}
