package skycube.shipper.files;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
 * @param digits how many the name that was found has after the prefix, or 0 if that is not known
 * @param otherLogs names that fit, but of which the operator has said that they are not this log's
 */
public record RotatedFileLocation(
        String logName,
        Path folder,
        String prefix,
        String shape,
        long sinceMillis,
        int digits,
        List<String> otherLogs) {
    /** A date is long. A counter may grow, but hardly to the length of a port's number. */
    private static final int MIN_DATE_DIGITS = 6;

    private static final int COUNTER_DIGITS = 3;
    private static final Pattern NUMBER = Pattern.compile("\\d+([-._:T]\\d+)*");

    /** Some tools say after the date why they have rotated a file. */
    private static final Pattern REASON = Pattern.compile("(?<=#)-(?:size|time)\\b");

    static RotatedFileLocation of(String logName, Path folder, String name, long sinceMillis) {
        int common = 0;
        while (common < Math.min(logName.length(), name.length()) && logName.charAt(common) == name.charAt(common)) {
            common++;
        }
        return new RotatedFileLocation(
                logName,
                folder,
                name.substring(0, common),
                shapeOf(name, common),
                sinceMillis,
                digitsOf(name, common),
                List.of());
    }

    public boolean fits(String name) {
        return name.startsWith(prefix)
                && hasShape(shapeOf(name, prefix.length()))
                && allows(digitsOf(name, prefix.length()))
                && !otherLogs.contains(name);
    }

    public boolean isSamePlaceAs(RotatedFileLocation other) {
        return logName.equals(other.logName)
                && folder.equals(other.folder)
                && prefix.equals(other.prefix)
                && hasShape(other.shape)
                && allows(other.digits)
                && other.allows(digits);
    }

    public RotatedFileLocation since(long millis) {
        return new RotatedFileLocation(logName, folder, prefix, shape, millis, digits, otherLogs);
    }

    public RotatedFileLocation without(List<String> names) {
        List<String> all = Stream.concat(otherLogs.stream(), names.stream()).toList();
        return new RotatedFileLocation(logName, folder, prefix, shape, sinceMillis, digits, all);
    }

    public void write(ByteWriter out) {
        out.text(logName).text(folder.toString()).text(prefix).text(shape).fixed(sinceMillis);
        out.varint(digits).list(otherLogs, out::text);
    }

    public static RotatedFileLocation read(ByteReader in, long version) {
        return new RotatedFileLocation(
                in.text(),
                Path.of(in.text()),
                in.text(),
                in.text(),
                in.fixed(),
                version > 3 ? in.below(Integer.MAX_VALUE) : 0,
                version > 3 ? in.list(in::text) : List.of());
    }

    private boolean hasShape(String other) {
        return withoutWords(shape).equals(withoutWords(other));
    }

    /** A month's or a weekday's name is a part of the date. */
    private static String withoutWords(String shape) {
        String numbers = DateWords.asNumbers(REASON.matcher(shape).replaceAll(""));
        return NUMBER.matcher(numbers).replaceAll("#");
    }

    private boolean allows(int count) {
        return digits == 0
                || count == 0
                || (digits >= MIN_DATE_DIGITS
                        ? count >= MIN_DATE_DIGITS
                        : count <= Math.max(COUNTER_DIGITS, digits + 1));
    }

    private static int digitsOf(String name, int from) {
        return (int) RotatedNames.withoutCompression(name.substring(from))
                .chars()
                .filter(Character::isDigit)
                .count();
    }

    private static String shapeOf(String name, int from) {
        return NUMBER.matcher(RotatedNames.withoutCompression(name.substring(from)))
                .replaceAll("#");
    }
}
