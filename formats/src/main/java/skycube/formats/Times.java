package skycube.formats;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Reads the usual spellings of a time: ISO 8601, that of the common log format, and numbers since the epoch. */
public final class Times {
    static final long NANOS_PER_MILLI = 1_000_000;

    private static final DateTimeFormatter COMMON_DATE = DateTimeFormatter.ofPattern("dd/MMM/yyyy", Locale.ENGLISH);
    private static final Pattern CALENDAR = Pattern.compile("(?:(\\d\\d/\\w{3}/\\d{4}):|(\\d{4}-\\d\\d-\\d\\d)[T \t])"
            + "(\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,9})?)(?: ?(Z|[-+]\\d\\d:?\\d\\d))?");
    private static final Pattern ANY = Pattern.compile(CALENDAR.pattern() + "|(?<!\\d)\\d{10}");

    /** The seconds since the epoch have no more digits until the year 5138. Each three further ones mean a finer unit. */
    private static final int SECONDS_DIGITS = 11;

    private Times() {}

    /** The times in a line of any layout, in milliseconds. One that is a number is rounded down to its second. */
    public static LongStream within(String line) {
        return ANY.matcher(line).results().flatMapToLong(time -> {
            try {
                return LongStream.of(nanosOf(time.group(), ZoneId.systemDefault()) / NANOS_PER_MILLI);
            } catch (BadValue _) {
                return LongStream.empty();
            }
        });
    }

    /** @param zone that of a time which names none */
    static long nanosOf(String time, ZoneId zone) {
        Matcher parts = CALENDAR.matcher(time);
        try {
            if (parts.matches()) {
                return nanosOf(parts, zone);
            }
            int digits = time.contains(".") ? time.indexOf('.') : time.length();
            return Unit.shifted(time, 9 - 3 * Math.clamp(Math.ceilDiv(digits - SECONDS_DIGITS, 3), 0, 3));
        } catch (DateTimeException | ArithmeticException | BadValue _) {
            throw new BadValue("the line's time is no valid date");
        }
    }

    private static long nanosOf(Matcher parts, ZoneId zone) {
        ZonedDateTime time = ZonedDateTime.of(
                parts.group(1) != null ? LocalDate.parse(parts.group(1), COMMON_DATE) : LocalDate.parse(parts.group(2)),
                LocalTime.parse(parts.group(3)),
                parts.group(4) != null ? ZoneOffset.of(parts.group(4)) : zone);
        return Math.multiplyExact(time.toEpochSecond(), 1_000_000_000) + time.getNano();
    }
}
