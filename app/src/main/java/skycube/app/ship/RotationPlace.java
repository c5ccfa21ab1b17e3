package skycube.app.ship;

import java.nio.file.Path;
import java.util.regex.Pattern;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Where a log's rotated files go, as learnt from one that was found there by its text.
 *
 * @param logName the name of the log's file
 * @param folder relative to the log's
 * @param prefix what the names there have in common with the log's
 * @param shape the rest of those names, without compression's extension and with each number or date as {@code #}
 * @param sinceMillis files that were last written before this are older than the one that was found
 */
record RotationPlace(String logName, Path folder, String prefix, String shape, long sinceMillis) {
    private static final Pattern NUMBER = Pattern.compile("\\d+([-._:T]\\d+)*");

    static RotationPlace of(String logName, Path folder, String name, long sinceMillis) {
        int common = 0;
        while (common < Math.min(logName.length(), name.length()) && logName.charAt(common) == name.charAt(common)) {
            common++;
        }
        return new RotationPlace(logName, folder, name.substring(0, common), shapeOf(name, common), sinceMillis);
    }

    boolean fits(String name) {
        return name.startsWith(prefix) && shapeOf(name, prefix.length()).equals(shape);
    }

    boolean isSamePlaceAs(RotationPlace other) {
        return since(0).equals(other.since(0));
    }

    RotationPlace since(long millis) {
        return new RotationPlace(logName, folder, prefix, shape, millis);
    }

    void write(ByteWriter out) {
        out.text(logName).text(folder.toString()).text(prefix).text(shape).fixed(sinceMillis);
    }

    static RotationPlace read(ByteReader in) {
        return new RotationPlace(in.text(), Path.of(in.text()), in.text(), in.text(), in.fixed());
    }

    private static String shapeOf(String name, int from) {
        return NUMBER.matcher(RotatedNames.withoutCompression(name.substring(from)))
                .replaceAll("#");
    }
}
