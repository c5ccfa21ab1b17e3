package skycube.sql;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.cube.Column;

/** Reads the ways in which the dialect writes a time, a duration and a time in steps. All mean what they mean in DuckDB. */
final class TimeExpressionParser {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long MAX_STEP_MILLIS = 1_000 * DAY_MILLIS;

    /** DuckDB begins a step at 2000-01-03, a Monday, unless it is given another origin. */
    private static final long USUAL_ORIGIN = 10_959 * DAY_MILLIS;

    private static final Map<String, Long> UNITS = Map.of(
            "millisecond", 1L,
            "second", 1_000L,
            "minute", 60_000L,
            "hour", 3_600_000L,
            "day", DAY_MILLIS,
            "week", 7 * DAY_MILLIS);

    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) +([a-zA-Z]+)");
    private static final Pattern TIMESTAMP =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)(?:[ T](\\d\\d:\\d\\d:\\d\\d)(\\.\\d{1,6})?)?");

    private TimeExpressionParser() {}

    /** Reads {@code TIMESTAMP 'text'} or {@code INTERVAL 'text'}. */
    static SyntaxNode constant(SyntaxNode.Word type, String text) {
        if (type.is("timestamp")) {
            return new SyntaxNode.Timestamp(
                    type.at(),
                    timestamp(text)
                            .orElseThrow(() ->
                                    type.at().refuse("write a time in UTC, as TIMESTAMP '2027-01-31 23:59:59.999'")));
        }
        if (type.is("interval")) {
            return new SyntaxNode.Duration(
                    type.at(),
                    duration(text)
                            .orElseThrow(
                                    () -> type.at()
                                            .refuse(
                                                    "write a whole number of one unit from milliseconds to weeks, as INTERVAL '5 minutes'")));
        }
        throw type.at().refuse("expected an operator or a comma after " + type.text());
    }

    /** Turns a call of one of the functions for times into what it stands for, and leaves any other as it is. */
    static SyntaxNode resolve(SyntaxNode.Call call) {
        if (call.within() != null || call.filter() != null) {
            return call;
        }
        return switch (call.function()) {
            case "epoch_ms" -> epochMillis(call.at(), call.arguments());
            case "time_bucket" -> bucket(call.at(), call.arguments());
            case "date_trunc" -> truncation(call.at(), call.arguments());
            default -> call;
        };
    }

    private static SyntaxNode epochMillis(SyntaxNode.Position at, List<SyntaxNode> arguments) {
        if (arguments.size() == 1
                && arguments.getFirst() instanceof SyntaxNode.Numeral(var _, var millis, boolean floating)
                && !floating
                && millis.scale() == 0
                && millis.abs().doubleValue() <= Column.MAX_TIME) {
            return new SyntaxNode.Timestamp(at, millis);
        }
        throw at.refuse("epoch_ms takes a whole number of milliseconds since the epoch");
    }

    private static SyntaxNode bucket(SyntaxNode.Position at, List<SyntaxNode> arguments) {
        if ((arguments.size() == 2 || arguments.size() == 3)
                && arguments.getFirst() instanceof SyntaxNode.Duration(var _, long step)
                && step > 0
                && step <= MAX_STEP_MILLIS
                && arguments.get(1) instanceof SyntaxNode.Word time) {
            return new SyntaxNode.TimeBucket(
                    at, time, step, arguments.size() == 2 ? USUAL_ORIGIN : origin(arguments.get(2)));
        }
        throw at.refuse("write time_bucket(INTERVAL '5 minutes', ts), with a step from 1 ms to 1,000 days");
    }

    private static long origin(SyntaxNode syntax) {
        if (syntax instanceof SyntaxNode.Timestamp(var _, var millis)
                && millis.stripTrailingZeros().scale() <= 0) {
            return millis.longValueExact();
        }
        throw syntax.at().refuse("the origin of the steps must be a TIMESTAMP in whole milliseconds");
    }

    private static SyntaxNode truncation(SyntaxNode.Position at, List<SyntaxNode> arguments) {
        if (arguments.size() == 2
                && arguments.getFirst() instanceof SyntaxNode.Text(var _, var name)
                && unit(name).orElse(null) instanceof Long step
                && arguments.getLast() instanceof SyntaxNode.Word time) {
            return new SyntaxNode.TimeBucket(at, time, step, USUAL_ORIGIN);
        }
        throw at.refuse("write date_trunc('minute', ts), with a unit from millisecond to week");
    }

    private static Optional<Long> duration(String text) {
        Matcher parts = DURATION.matcher(text);
        return parts.matches()
                ? unit(parts.group(2)).map(unit -> unit * Long.parseLong(parts.group(1)))
                : Optional.empty();
    }

    private static Optional<Long> unit(String name) {
        return Optional.ofNullable(UNITS.get(name.toLowerCase(Locale.ROOT).replaceFirst("s$", "")));
    }

    private static Optional<BigDecimal> timestamp(String text) {
        Matcher parts = TIMESTAMP.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        try {
            long seconds = LocalDateTime.parse(parts.group(1) + "T" + requireNonNullElse(parts.group(2), "00:00"))
                    .toEpochSecond(ZoneOffset.UTC);
            var fraction = new BigDecimal(requireNonNullElse(parts.group(3), "0"));
            return Optional.of(fraction.add(BigDecimal.valueOf(seconds)).movePointRight(3));
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }
}
