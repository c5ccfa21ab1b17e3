package skycube.formats;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the usual spellings of a time: ISO 8601, that of the common log format, and numbers since the epoch. */
public final class LogTimeParser {
    static final long NANOS_PER_MILLI = 1_000_000;

    /** By how much a server's clock may be ahead of that of the machine which reads its lines. */
    private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(1);

    private static final List<String> MONTHS = List.of("Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec".split(" "));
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
        return nanosOf(time, zone, InstantSource.system());
    }

    static long nanosOf(String time, @Nullable ZoneId zone, InstantSource clock) {
        Matcher parts = CALENDAR.matcher(time);
        try {
            if (parts.matches()) {
                ZonedDateTime zoned = latestPast(
                        ZonedDateTime.of(dateOf(parts), timeOf(parts.group("time")), zoneOf(parts, zone)), clock);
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

    /** When the clocks go back, an hour's local times come twice. A line means the second once that has come. */
    private static ZonedDateTime latestPast(ZonedDateTime first, InstantSource clock) {
        ZonedDateTime second = first.withLaterOffsetAtOverlap();
        return second.equals(first)
                        || second.toInstant().isAfter(clock.instant().plus(MAX_CLOCK_LEAD))
                ? first
                : second;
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

    /** The pattern has checked where the digits stand. A {@code DateTimeFormatter} would take a fifth of a whole line's time. */
    private static LocalDate dateOf(Matcher parts) {
        if (parts.group("common") instanceof String date) {
            return LocalDate.of(digits(date, 7, 11), 1 + MONTHS.indexOf(date.substring(3, 6)), digits(date, 0, 2));
        }
        String date = parts.group("date");
        return LocalDate.of(digits(date, 0, 4), digits(date, 5, 7), digits(date, 8, 10));
    }

    private static LocalTime timeOf(String time) {
        int nanos = 0;
        for (int at = "00:00:00.".length(), worth = 100_000_000; at < time.length(); at++, worth /= 10) {
            nanos += worth * (time.charAt(at) - '0');
        }
        return LocalTime.of(digits(time, 0, 2), digits(time, 3, 5), digits(time, 6, 8), nanos);
    }

    private static int digits(String text, int from, int to) {
        return Integer.parseInt(text, from, to, 10);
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
