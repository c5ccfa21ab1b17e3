package skycube.site.ingest;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import skycube.formats.JsonGrammar;

/** Reads times such as {@code 2027-01-04T17:00:00.250+01:00}, several times faster than {@code java.time} does. */
final class Rfc3339 {
    static final long INVALID = Long.MIN_VALUE;

    private static final String DATE = "0000-00-00";
    private static final String TIME = "00:00:00";
    private static final String OFFSET = "00:00";
    private static final int TIME_AT = DATE.length() + 1;
    private static final int FRACTION_AT = TIME_AT + TIME.length();

    private Rfc3339() {}

    /** Milliseconds since the epoch, rounded down, or {@link #INVALID}. A leap second counts as the one before it. */
    static long parse(byte[] text, int from, int to) {
        if (to - from <= FRACTION_AT || "Tt ".indexOf(text[from + DATE.length()]) < 0) {
            return INVALID;
        }
        int at = from + FRACTION_AT;
        int millis = 0;
        if (text[at] == '.' && at + 1 < to && JsonGrammar.isDigit(text[at + 1])) {
            for (int worth = 100; ++at < to && JsonGrammar.isDigit(text[at]); worth /= 10) {
                millis += worth * (text[at] - '0');
            }
        }
        long day = epochDay(text, from);
        long second = secondOfDay(text, from + TIME_AT);
        long offset = offsetSeconds(text, at, to);
        boolean valid = day != INVALID && second != INVALID && offset != INVALID;
        return valid ? (day * 86_400 + second - offset) * 1_000 + millis : INVALID;
    }

    private static long epochDay(byte[] text, int at) {
        int year = 100 * twoDigits(text, at) + twoDigits(text, at + 2);
        int month = twoDigits(text, at + 5);
        int day = twoDigits(text, at + 8);
        boolean valid = fits(DATE, text, at)
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year));
        return valid ? LocalDate.of(year, month, day).toEpochDay() : INVALID;
    }

    private static long secondOfDay(byte[] text, int at) {
        long minutes = minutes(text, at);
        int second = twoDigits(text, at + 6);
        return fits(TIME, text, at) && minutes != INVALID && second <= 60
                ? 60 * minutes + Math.min(second, 59)
                : INVALID;
    }

    private static long offsetSeconds(byte[] text, int at, int to) {
        if (to - at == 1) {
            return text[at] == 'Z' || text[at] == 'z' ? 0 : INVALID;
        }
        boolean signed = to - at == 1 + OFFSET.length() && (text[at] == '+' || text[at] == '-');
        long minutes = signed ? minutes(text, at + 1) : INVALID;
        return minutes == INVALID ? INVALID : (text[at] == '+' ? 60 : -60) * minutes;
    }

    private static long minutes(byte[] text, int at) {
        int hour = twoDigits(text, at);
        int minute = twoDigits(text, at + 3);
        return fits(OFFSET, text, at) && hour < 24 && minute < 60 ? 60L * hour + minute : INVALID;
    }

    /** In a pattern, 0 stands for any digit. */
    private static boolean fits(String pattern, byte[] text, int at) {
        for (int i = 0; i < pattern.length(); i++) {
            if (pattern.charAt(i) == '0' ? !JsonGrammar.isDigit(text[at + i]) : text[at + i] != pattern.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    private static int twoDigits(byte[] text, int at) {
        return 10 * (text[at] - '0') + text[at + 1] - '0';
    }
}
