package skycube.formats;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the usual spellings of a time: ISO 8601, that of the common log format, and numbers since the epoch. */
public final class LogTimeParser {
    static final long NANOS_PER_MILLI = 1_000_000;

    private static final DateTimeFormatter COMMON_DATE = DateTimeFormatter.ofPattern("dd/MMM/yyyy", Locale.ENGLISH);
    private static final Pattern CALENDAR =
            Pattern.compile("(?:(?<common>\\d\\d/\\w{3}/\\d{4}):|(?<date>\\d{4}[-/]\\d\\d[-/]\\d\\d)[Tt \t])"
                    + "(?<time>\\d\\d:\\d\\d:\\d\\d(?:[.,]\\d{1,9})?)"
                    + "(?: ?(?:(?<utc>[Zz]|UTC|GMT)|(?<offset>[-+]\\d\\d(?::?\\d\\d)?)))?");
    private static final Pattern ANY = Pattern.compile(CALENDAR.pattern() + "|(?<!\\d)\\d{10}");

    private LogTimeParser() {}

    /** The times in a line of any layout, in milliseconds. One that is a number is rounded down to its second. */
    public static LongStream within(String line) {
        return ANY.matcher(line)
                .results()
                .flatMapToLong(time -> millisOf(time.group(), ZoneId.systemDefault()).stream());
    }

    /** It is empty unless the text is a time that means the same in every zone. */
    public static OptionalLong millisOf(String time) {
        return millisOf(time, null);
    }

    /** @param zone that of a time which names none, or null to refuse such a time */
    static long nanosOf(String time, @Nullable ZoneId zone) {
        Matcher parts = CALENDAR.matcher(time);
        try {
            if (parts.matches()) {
                ZonedDateTime zoned = ZonedDateTime.of(
                        dateOf(parts), LocalTime.parse(parts.group("time").replace(',', '.')), zoneOf(parts, zone));
                return Math.multiplyExact(zoned.toEpochSecond(), 1_000_000_000) + zoned.getNano();
            }
            BigDecimal number = LogValueParser.decimal(time);
            return LogValueParser.shifted(number, placesToNanos(number.precision() - number.scale()));
        } catch (DateTimeException | ArithmeticException | BadValue _) {
            throw new BadValue("the line's time is no valid date");
        }
    }

    private static OptionalLong millisOf(String time, @Nullable ZoneId zone) {
        try {
            return OptionalLong.of(nanosOf(time, zone) / NANOS_PER_MILLI);
        } catch (BadValue _) {
            return OptionalLong.empty();
        }
    }

    /** From 2001 to 5138 the seconds since the epoch have 10 or 11 digits, and each finer unit has three more. */
    private static int placesToNanos(int wholeDigits) {
        return switch (wholeDigits) {
            case 10, 11 -> 9;
            case 16, 17 -> 3;
            case 19, 20 -> 0;
            default -> 6;
        };
    }

    private static LocalDate dateOf(Matcher parts) {
        return parts.group("common") instanceof String common
                ? LocalDate.parse(common, COMMON_DATE)
                : LocalDate.parse(parts.group("date").replace('/', '-'));
    }

    private static ZoneId zoneOf(Matcher parts, @Nullable ZoneId otherwise) {
        if (parts.group("offset") instanceof String offset) {
            return ZoneOffset.of(offset);
        }
        if (parts.group("utc") != null) {
            return ZoneOffset.UTC;
        }
        if (otherwise == null) {
            throw new DateTimeException("it names no zone");
        }
        return otherwise;
    }
}
