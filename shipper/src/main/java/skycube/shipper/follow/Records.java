package skycube.shipper.follow;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Lines of one file, as the site takes them.
 *
 * @param marks the hashes of how the file begins, of which the last is its {@linkplain FileMarks mark}
 * @param isMarkDue whether the site must be given that mark before these lines
 */
public record Records(byte[] jsonLines, List<Long> marks, boolean isMarkDue) {
    private static final int ZSTD_LEVEL = 1;

    /** The compressed body of a batch. */
    public static byte[] bodyOf(List<Records> batch) {
        var lines = new ByteArrayOutputStream();
        batch.forEach(records -> lines.writeBytes(records.jsonLines));
        return Zstd.compress(lines.toByteArray(), ZSTD_LEVEL);
    }

    public static List<Long> marksDue(List<Records> batch) {
        return batch.stream()
                .filter(Records::isMarkDue)
                .map(records -> records.marks.getLast())
                .toList();
    }

    /** The compressed lines, the marks, and the flag. */
    public void write(ByteWriter out) {
        out.bytes(Zstd.compress(jsonLines, ZSTD_LEVEL)).list(marks, out::fixed).flag(isMarkDue);
    }

    public static Records read(ByteReader in) {
        return new Records(Zstd.decompress(in.bytes()), in.list(in::fixed), in.flag());
    }
}
