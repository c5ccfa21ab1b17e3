package skycube.shipper.progress;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LineFingerprint;

/**
 * The last few lines that were read of a text, and the last one with an earlier time. They give away a file that holds
 * the end of the text, however much of its start was cut off.
 */
final class LastLinesFingerprint {
    private final List<LineFingerprint> last = new ArrayList<>();
    /** Holds at most one line. */
    private List<LineFingerprint> earlier = List.of();

    private String lastTime = "";

    List<LineFingerprint> all() {
        var all = new ArrayList<>(earlier);
        all.addAll(last);
        return all;
    }

    Optional<Long> lastMillis() {
        return LineFormat.millisOf(lastTime);
    }

    void add(long offset, byte[] lines, LineFormat format) {
        String time = timeAt(lines.length - 1, lines, format);
        if (!timeAt(0, lines, format).equals(time)) {
            earlier = List.of(LineFingerprint.at(lastIndexBefore(time, lines, format), offset, lines));
        } else if (!time.equals(lastTime) && !last.isEmpty()) {
            earlier = List.of(last.getLast());
        }
        lastTime = time;
        int from = lines.length;
        for (int count = 0; count < LineFormat.CONVINCING_LINES && from > 0; count++) {
            from = LineBoundaries.start(lines, from - 1);
        }
        for (int at = from; at < lines.length; at = LineBoundaries.end(lines, at)) {
            last.add(LineFingerprint.at(at, offset, lines));
        }
        last.subList(0, Math.max(0, last.size() - LineFormat.CONVINCING_LINES)).clear();
    }

    void write(ByteWriter out) {
        out.list(last, line -> line.write(out))
                .list(earlier, line -> line.write(out))
                .text(lastTime);
    }

    void read(ByteReader in) {
        last.addAll(in.list(() -> LineFingerprint.read(in)));
        earlier = in.list(() -> LineFingerprint.read(in));
        lastTime = in.text();
    }

    /** Searches by halving, given that the first line has another time and the last line has this one. */
    private static int lastIndexBefore(String time, byte[] lines, LineFormat format) {
        int low = 0;
        int high = lines.length - 1;
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (timeAt(middle, lines, format).equals(time)) {
                high = middle;
            } else {
                low = middle;
            }
        }
        return low;
    }

    /** The result is stored, so a malformed time of any length is cut short. */
    private static String timeAt(int index, byte[] lines, LineFormat format) {
        Optional<String> time = format.timeOf(
                Arrays.copyOfRange(lines, LineBoundaries.start(lines, index), LineBoundaries.end(lines, index)));
        return time.map(text -> text.substring(0, Math.min(text.length(), 64))).orElse("");
    }
}
