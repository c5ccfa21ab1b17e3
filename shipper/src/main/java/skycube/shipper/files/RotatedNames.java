package skycube.shipper.files;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Knows what rotation adds to a log's name: {@code .1}, {@code -20270104}, {@code .old}, {@code .2.gz} and the like. */
final class RotatedNames {
    private static final Pattern SUFFIX =
            Pattern.compile("([-._]\\d[-._:T\\d]*|\\.old|\\.bak)?(\\.gz|\\.zst|\\.xz|\\.bz2)?");

    private static final Pattern COMPRESSION = Pattern.compile("\\.(gz|zst|xz|bz2)$");

    private RotatedNames() {}

    static String withoutCompression(String name) {
        return COMPRESSION.matcher(name).replaceFirst("");
    }

    /** The names of the logs of which a file with this name would be a rotated file. */
    static List<String> logsOf(String name) {
        var logs = new ArrayList<String>();
        for (int end = 1; end < name.length(); end++) {
            if ("-._".indexOf(name.charAt(end)) >= 0
                    && SUFFIX.matcher(name).region(end, name.length()).matches()) {
                logs.add(name.substring(0, end));
            }
        }
        return logs;
    }
}
