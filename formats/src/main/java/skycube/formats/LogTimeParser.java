package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.formats.pattern.QuickMatch;
import skycube.formats.pattern.QuickPattern;

/** Reads the usual spellings of a time: ISO 8601, that of the common log format, and numbers since the epoch. */
public final class LogTimeParser {
    static final long NANOS_PER_MILLI = 1_000_000;

    /** By how much a server's clock may be ahead of that of the machine which reads its lines. */
    private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(1);

    private static final List<String> MONTHS = List.of("Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec".split(" "));
    private static final Pattern CALENDAR =
            Pattern.compile("(?:(?:\\d\\d/\\w{3}/\\d{4}):|(?:\\d{4}[-/]\\d\\d[-/]\\d\\d)[Tt \t])"
                    + "(?:\\d\\d:\\d\\d:\\d\\d(?:[.,]\\d{1,9})?)"
                    + "(?: ?(?:(?:[Zz]|UTC|GMT)|(?:[-+]\\d\\d(?::?\\d\\d)?)))?");
    private static final QuickPattern QUICK_CALENDAR = new QuickPattern(CALENDAR);
    private static final Pattern ANY = Pattern.compile(CALENDAR.pattern() + "|(?<!\\d)\\d{10}");

    private record ReadTime(String text, long nanos) {}

    /** The latest time that named its zone. A busy log repeats it many times. Threads may race for it, since each sees a whole record. */
    private static @Nullable ReadTime lastRead;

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
        if (lastRead instanceof ReadTime(String text, long nanos) && text.equals(time)) {
            return nanos;
        }
        try {
            if (!isCalendar(time)) {
                return nanosOfNumber(time);
            }
            boolean isCommon = time.charAt(2) == '/';
            int clockAt = isCommon ? "01/Jan/2000:".length() : "2000-01-01T".length();
            int zoneAt = endOfFraction(time, clockAt + "00:00:00".length());
            var local = LocalDateTime.of(dateOf(time, isCommon), timeOf(time, clockAt, zoneAt));
            ZoneId named = zoneOf(time, time.startsWith(" ", zoneAt) ? zoneAt + 1 : zoneAt, zone);
            long second = named instanceof ZoneOffset offset
                    ? local.toEpochSecond(offset)
                    : latestPast(ZonedDateTime.of(local, named), clock).toEpochSecond();
            long nanos = Math.multiplyExact(second, 1_000_000_000) + local.getNano();
            if (zoneAt < time.length()) {
                lastRead = new ReadTime(time, nanos);
            }
            return nanos;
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

    private static boolean isCalendar(String time) {
        if (time.length() < "2000-01-01T00:00:00".length()) {
            return false;
        }
        QuickMatch.Outcome outcome =
                QUICK_CALENDAR.matches(time.getBytes(ISO_8859_1)).outcome();
        return outcome == QuickMatch.Outcome.DECLINED
                ? CALENDAR.matcher(time).matches()
                : outcome == QuickMatch.Outcome.MATCHED;
    }

    private static long nanosOfNumber(String time) {
        int point = time.indexOf('.');
        long nanos = time.startsWith("0")
                ? -1
                : LogValueParser.shiftedDigits(time, placesToNanos(point < 0 ? time.length() : point));
        if (nanos >= 0) {
            return nanos;
        }
        BigDecimal number = LogValueParser.decimal(time);
        return LogValueParser.shifted(number, placesToNanos(number.precision() - number.scale()));
    }

    /** The pattern has checked where the digits stand. A {@code DateTimeFormatter} would cost more than the rest of a line. */
    private static LocalDate dateOf(String time, boolean isCommon) {
        return isCommon
                ? LocalDate.of(digits(time, 7, 11), 1 + MONTHS.indexOf(time.substring(3, 6)), digits(time, 0, 2))
                : LocalDate.of(digits(time, 0, 4), digits(time, 5, 7), digits(time, 8, 10));
    }

    private static int endOfFraction(String time, int from) {
        int at = time.startsWith(".", from) || time.startsWith(",", from) ? from + 1 : from;
        while (at < time.length() && Character.isDigit(time.charAt(at))) {
            at++;
        }
        return at;
    }

    private static LocalTime timeOf(String time, int from, int to) {
        int nanos = 0;
        for (int at = from + "00:00:00.".length(), worth = 100_000_000; at < to; at++, worth /= 10) {
            nanos += worth * (time.charAt(at) - '0');
        }
        return LocalTime.of(
                digits(time, from, from + 2),
                digits(time, from + 3, from + 5),
                digits(time, from + 6, from + 8),
                nanos);
    }

    private static int digits(String text, int from, int to) {
        int number = 0;
        for (int at = from; at < to; at++) {
            number = 10 * number + text.charAt(at) - '0';
        }
        return number;
    }

    private static ZoneId zoneOf(String time, int from, @Nullable ZoneId otherwise) {
        if (from < time.length()) {
            int sign = time.charAt(from) == '+' ? 1 : time.charAt(from) == '-' ? -1 : 0;
            int minutes = time.length() - from > "+00".length() ? digits(time, time.length() - 2, time.length()) : 0;
            return sign == 0
                    ? ZoneOffset.UTC
                    : ZoneOffset.ofHoursMinutes(sign * digits(time, from + 1, from + 3), sign * minutes);
        }
        if (otherwise == null) {
            throw new DateTimeException("it names no zone");
        }
        return otherwise;
    }
}
