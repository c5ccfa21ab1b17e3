package skycube.formats;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the fields of a log hold, and so how they become a column's value. Numbers in several fields are added. */
enum Unit {
    TEXT,
    HOST,
    /** A path or a whole URL, perhaps with a query. */
    TARGET,
    /** A path that may lack its first slash. */
    RELATIVE_PATH,
    /** A request line, of which the host of a whole URL is taken. */
    REQUEST_HOST,
    REQUEST_PATH,
    /** A time that is local unless it names its zone. Several fields are its parts. */
    TIME,
    UTC_TIME,
    NUMBER,
    /** Durations, which become microseconds. */
    SECONDS,
    MILLISECONDS,
    NANOSECONDS,
    /** The microseconds from the first field's time to the second's. */
    ELAPSED;

    /** nginx joins the values of several upstream servers so. */
    private static final Pattern LIST_SEPARATOR = Pattern.compile(", | : ");

    /** A missing number is null, and never 0. */
    @Nullable
    Object usualDefault() {
        return compareTo(REQUEST_PATH) <= 0 ? LogValueParser.NO_TEXT : null;
    }

    /** Gives a String or a Long. Empty text and a negative number mean that there is no value. */
    Object read(List<String> fields) {
        String first = fields.getFirst();
        return switch (this) {
            case TEXT -> joined(fields);
            case HOST -> HostPathNormalizer.domainOf(first);
            case TARGET -> HostPathNormalizer.pathOfTarget(first);
            case RELATIVE_PATH -> HostPathNormalizer.pathOfTarget(first.startsWith("/") ? first : "/" + first);
            case REQUEST_HOST -> HostPathNormalizer.domainOfTarget(HostPathNormalizer.targetOf(first));
            case REQUEST_PATH -> HostPathNormalizer.pathOfTarget(HostPathNormalizer.targetOf(first));
            case TIME, UTC_TIME -> nanosOf(joined(fields)) / LogTimeParser.NANOS_PER_MILLI;
            case NUMBER -> sum(fields, 0);
            case SECONDS -> sum(fields, 6);
            case MILLISECONDS -> sum(fields, 3);
            case NANOSECONDS -> sum(fields, -3);
            case ELAPSED -> fields.size() < 2 ? -1L : Math.floorDiv(nanosOf(fields.get(1)) - nanosOf(first), 1_000);
        };
    }

    private static String joined(List<String> fields) {
        return fields.size() == 1 ? fields.getFirst() : String.join(" ", fields);
    }

    private long nanosOf(String time) {
        return LogTimeParser.nanosOf(time, this == TIME ? ZoneId.systemDefault() : ZoneOffset.UTC);
    }

    private static long sum(List<String> fields, int places) {
        long single = fields.size() == 1 ? LogValueParser.shiftedDigits(fields.getFirst(), places) : -1;
        if (single >= 0) {
            return single;
        }
        BigDecimal sum = null;
        for (String field : fields) {
            for (String item : field.indexOf(' ') < 0 ? new String[] {field} : LIST_SEPARATOR.split(field, -1)) {
                BigDecimal number = LogValueParser.isMissing(item) ? null : LogValueParser.decimal(item);
                if (number != null && number.signum() >= 0) {
                    sum = sum == null ? number : sum.add(number);
                }
            }
        }
        return sum == null ? -1 : LogValueParser.shifted(sum, places);
    }
}
