package skycube.shipper.format;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Finds the times in a line of any layout, in every spelling that a format can read. */
public final class Times {
    static final DateTimeFormatter TIME_LOCAL = DateTimeFormatter.ofPattern("dd/MMM/yyyy:HH:mm:ss Z", Locale.ENGLISH);

    private static final Pattern ANY = Pattern.compile("(\\d\\d/\\w{3}/\\d{4}:[\\d:]{8} [-+]\\d{4})"
            + "|(\\d{4}-\\d\\d-\\d\\dT[\\d:.]{8,18}(?:Z|[-+]\\d\\d:\\d\\d))|(?<!\\d)(\\d{10})");

    private Times() {}

    /** The times in milliseconds. One that is written as a number is rounded down to its second. */
    public static LongStream within(String line) {
        return ANY.matcher(line).results().flatMapToLong(Times::millisOf);
    }

    private static LongStream millisOf(MatchResult time) {
        if (time.group(3) != null) {
            return LongStream.of(Long.parseLong(time.group()) * 1_000);
        }
        try {
            DateTimeFormatter spelling = time.group(1) != null ? TIME_LOCAL : DateTimeFormatter.ISO_OFFSET_DATE_TIME;
            return LongStream.of(
                    OffsetDateTime.parse(time.group(), spelling).toInstant().toEpochMilli());
        } catch (DateTimeException _) {
            return LongStream.empty();
        }
    }
}
