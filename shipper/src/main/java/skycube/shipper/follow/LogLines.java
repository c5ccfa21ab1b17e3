package skycube.shipper.follow;

import com.github.luben.zstd.Zstd;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.formats.LineFormat;

/**
 * Lines of one file, as the file had them. They become records only when they are sent, so a mended format still applies to them.
 *
 * @param log the argument through which the file was found
 * @param marks the hashes of how the file begins, of which the last is its {@linkplain FileMarks mark}
 * @param isMarkDue whether the site must be given that mark before these lines
 */
public record LogLines(String log, byte[] lines, Origin origin, List<Long> marks, boolean isMarkDue) {
    public static final int ZSTD_LEVEL = 1;

    /** The state stores the ordinal. */
    public enum Origin {
        LOG,
        /** The lines were rejected before, and are tried again. */
        REJECTED,
        /** A state of version 4 or older kept the lines as records. */
        CONVERTED
    }

    public LogLines(String log, byte[] lines, Origin origin) {
        this(log, lines, origin, List.of(), false);
    }

    public static List<Long> marksDue(List<LogLines> batch) {
        return batch.stream()
                .filter(LogLines::isMarkDue)
                .map(lines -> lines.marks.getLast())
                .toList();
    }

    /** The format of these lines, given that of the logs. */
    public LineFormat formatOr(LineFormat ofLogs) {
        return origin == Origin.CONVERTED ? LineFormat.JSON : ofLogs;
    }

    public void write(ByteWriter out) {
        out.text(log)
                .bytes(Zstd.compress(lines, ZSTD_LEVEL))
                .varint(origin.ordinal())
                .list(marks, out::fixed)
                .flag(isMarkDue);
    }

    public static LogLines read(ByteReader in) {
        return new LogLines(
                in.text(),
                Zstd.decompress(in.bytes()),
                Origin.values()[in.below(Origin.values().length)],
                in.list(in::fixed),
                in.flag());
    }

    public static LogLines readVersion4(ByteReader in) {
        return new LogLines("", Zstd.decompress(in.bytes()), Origin.CONVERTED, in.list(in::fixed), in.flag());
    }
}
