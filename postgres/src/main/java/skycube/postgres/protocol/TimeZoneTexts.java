package skycube.postgres.protocol;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Knows the spellings of a time zone that DuckDB cannot read, or reads otherwise than PostgreSQL. */
public final class TimeZoneTexts {
    /** To DuckDB, BST is in Bangladesh, PST has summer time, and UTC+3 lies east. Both mean the same by the names that are left out. */
    private static final String AMBIGUOUS =
            "(?i:(?!UTC|UCT|GMT|EST|MST|HST|JST|EAT|PRC|ROC|ROK)[a-z]{3}|UTC[-+](?![0:]++$)[\\d:]++)";

    /** The groups are the date, the time of day and the zone. pgJDBC sends a date as {@code 2027-01-08 +09}. */
    private static final Pattern TIME =
            Pattern.compile("(\\d{4}[-/ ]\\d\\d?[-/ ]\\d\\d?)([ T][\\d:.]++)? ++([-+][\\d:]++|" + AMBIGUOUS + ")");

    /** DuckDB takes a zone only after the seconds. Java leaves those out on a whole minute. */
    private static final Pattern MINUTES_BEFORE_ZONE =
            Pattern.compile("^\\d{4}-\\d\\d?-\\d\\d?[ T]\\d\\d?:\\d\\d(?=[-+Z ])");

    private TimeZoneTexts() {}

    /** Whether the text is a date or a time with such a zone. */
    public static boolean needsRespelling(String text) {
        return TIME.matcher(text.strip()).matches()
                || MINUTES_BEFORE_ZONE.matcher(text.strip()).find();
    }

    public static void requireUnambiguous(String zone) {
        if (zone.matches(AMBIGUOUS)) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("the time zone \"" + zone
                    + "\" has several meanings; give a full name, such as Europe/London or Etc/GMT+3");
        }
    }

    /** A text that DuckDB reads as PostgreSQL reads the given one. A type without a zone ignores the text's. */
    public static String respelled(String text, PgType type) {
        String withSeconds = MINUTES_BEFORE_ZONE.matcher(text.strip()).replaceFirst("$0:00");
        Matcher time = TIME.matcher(withSeconds);
        if (!time.matches()) {
            return withSeconds;
        }
        String local = time.group(1) + Objects.requireNonNullElse(time.group(2), " 00:00:00");
        if (type != PgType.TIMESTAMPTZ) {
            return local;
        }
        requireUnambiguous(time.group(3));
        return local + time.group(3);
    }
}
