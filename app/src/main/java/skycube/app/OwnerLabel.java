package skycube.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.cube.FileOperations;

/**
 * Says whose a data folder is, and which format it has. It has two spellings, which later versions must keep.
 *
 * <pre>
 * a line         skycube VERSION OWNER CRC32C      the checksum covers "VERSION OWNER"; in version 1, only OWNER
 * a file name    owner+VERSION+OWNER               with + for each space
 * </pre>
 */
record OwnerLabel(int version, String owner) {
    private static final Pattern LINE = Pattern.compile("skycube (\\d{1,6}) (.+) [0-9a-f]{8}\n");
    private static final Pattern FILE_NAME = Pattern.compile("owner\\+(\\d{1,6})\\+(.+)");

    /** The result is empty if the line is damaged. */
    static Optional<OwnerLabel> fromLine(String line) {
        return parse(LINE.matcher(line)).filter(label -> label.line().equals(line));
    }

    static Optional<OwnerLabel> fromFileName(String name) {
        return parse(FILE_NAME.matcher(name));
    }

    String line() {
        byte[] covered = (version == 1 ? owner : version + " " + owner).getBytes(UTF_8);
        return "skycube %s %s %08x\n".formatted(version, owner, FileOperations.checksum(covered, 0, covered.length));
    }

    String fileName() {
        return "owner+" + version + "+" + owner.replace(' ', '+');
    }

    private static Optional<OwnerLabel> parse(Matcher parts) {
        return parts.matches()
                ? Optional.of(new OwnerLabel(
                        Integer.parseInt(parts.group(1)), parts.group(2).replace('+', ' ')))
                : Optional.empty();
    }
}
