package skycube.shipper.follow;

import com.github.luben.zstd.Zstd;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.formats.LineFormat;

/**
 * Lines of one file, as the file had them. They become records only when they are sent, so a corrected format still
 * applies to them.
 *
 * @param log the argument through which the file was found
 * @param marks the hashes of how the file begins, of which the last is its {@linkplain FileFingerprints mark}
 * @param isMarkDue whether the site must be given that mark before these lines
 */
public record RawLineChunk(String log, byte[] lines, Origin origin, List<Long> marks, boolean isMarkDue) {
    public static final int ZSTD_LEVEL = 1;

    /** The state stores the ordinal. */
    public enum Origin {
        LOG,
        /** The lines were rejected before, and are tried again. */
        REJECTED,
        /** A state of version 4 or older kept the lines as records. */
        CONVERTED
    }

    public RawLineChunk(String log, byte[] lines, Origin origin) {
        this(log, lines, origin, List.of(), false);
    }

    public static List<Long> marksDue(List<RawLineChunk> batch) {
        return batch.stream()
                .filter(RawLineChunk::isMarkDue)
                .map(lines -> lines.marks.getLast())
                .toList();
    }

    /** The format of these lines, given that of the logs. */
    public LineFormat formatOr(LineFormat ofLogs) {
        return origin == Origin.CONVERTED ? LineFormat.json() : ofLogs;
    }

    public void write(ByteWriter out) {
        out.text(log)
                .bytes(Zstd.compress(lines, ZSTD_LEVEL))
                .varint(origin.ordinal())
                .list(marks, out::fixed)
                .flag(isMarkDue);
    }

    public static RawLineChunk read(ByteReader in) {
        return new RawLineChunk(
                in.text(),
                Zstd.decompress(in.bytes()),
                Origin.values()[in.below(Origin.values().length)],
                in.list(in::fixed),
                in.flag());
    }

    public static RawLineChunk readVersion4(ByteReader in) {
        return new RawLineChunk("", Zstd.decompress(in.bytes()), Origin.CONVERTED, in.list(in::fixed), in.flag());
    }
}
