package skycube.postgres.dialect;

import static skycube.postgres.dialect.ValueType.DATE;
import static skycube.postgres.dialect.ValueType.TIMESTAMP;
import static skycube.postgres.dialect.ValueType.TIMESTAMPTZ;
import static skycube.postgres.dialect.ValueType.TIME_OF_DISPUTED_ZONE;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.TimeZoneTexts;

/** Translates time zones, constants of times and the functions of times. */
final class Times {
    private Times() {}

    static List<Value> withConstantsRespelled(Expression around, List<Value> operands) {
        boolean sharesOneType = around.is(Form.OPERATOR, "[-<>=!]+|(not )?(in|between)|is .*")
                || around.is(Form.CALL, "coalesce|nullif|greatest|least|age|date_bin|generate_series")
                || around.is(Form.GROUP, "case");
        return sharesOneType ? withConstantsRespelled(operands) : operands;
    }

    /** A text constant beside a time is a time of that type. */
    static List<Value> withConstantsRespelled(List<Value> values) {
        ValueType common = ValueType.commonTo(values);
        if (!common.isBetween(DATE, TIMESTAMPTZ) && common != ValueType.UNKNOWN) {
            return values;
        }
        return values.stream()
                .map(value -> value.type() != ValueType.UNTYPED
                        ? value
                        : common == ValueType.UNKNOWN
                                ? withUnambiguousZone(value)
                                : asConstantOf(
                                        common.isBetween(DATE, TIMESTAMP) ? PgType.TIMESTAMP : PgType.TIMESTAMPTZ,
                                        value))
                .toList();
    }

    private static Value withUnambiguousZone(Value value) {
        value.text().ifPresent(text -> TimeZoneTexts.respelled(text, PgType.TIMESTAMPTZ));
        return value;
    }

    /** The value, such that DuckDB reads it as PostgreSQL reads a constant of that type. */
    static Value asConstantOf(PgType type, Value value) {
        String text = value.text().orElse("");
        if (type == PgType.INTERVAL && text.matches("(?is).*\\.\\d+\\s*(y|dec|c|mil(?!lis)).*")) {
            throw value.refused("has a fraction of a year; give whole months");
        }
        if (!ValueType.of(type).isBetween(DATE, TIMESTAMPTZ)) {
            return value;
        }
        if (text.matches("(?s)\\s*\\d{1,2}[-/ ]\\d+[-/ ]\\d.*")) {
            throw value.refused("does not begin with a whole year; write a date as in '2027-01-31'");
        }
        String respelled = TimeZoneTexts.respelled(text, type);
        return respelled.equals(text) ? value : value.replacedByText(respelled);
    }

    /** For AT TIME ZONE and {@code timezone}, whose operands are at those places. */
    static Value inZone(Value value, int timePlace, int zonePlace) {
        Value time = value.operand(timePlace);
        String zone = requireUnambiguous(value.operand(zonePlace));
        boolean isUtc = zone.matches("(?i)(etc/)?(utc|gmt)|");
        if (!isUtc && (time.type() == DATE || time.type() == TIME_OF_DISPUTED_ZONE)) {
            throw value.refused(
                    "converts a value that PostgreSQL gives a time zone, and Skycube none."
                            + " Cast it to timestamptz for the local time in that zone, or to timestamp if it is a local time there");
        }
        return value.typed(
                switch (time.type()) {
                    case TIMESTAMP -> TIMESTAMPTZ;
                    case TIMESTAMPTZ -> TIMESTAMP;
                    case DATE -> TIME_OF_DISPUTED_ZONE;
                    default -> time.type();
                });
    }

    /** Returns the zone's name, which is empty for a null. */
    static String requireUnambiguous(Value zone) {
        if (zone.isNull()) {
            return "";
        }
        String name = zone.text()
                .orElseThrow(
                        () -> zone.refused(
                                "is no constant, so it may be an abbreviation that has several meanings."
                                        + " If it is always a full name, such as Europe/London, write main.timezone(zone, time)"));
        TimeZoneTexts.requireUnambiguous(name);
        return name;
    }

    /** For {@code extract} and {@code date_part}. DuckDB leaves out the fraction of seconds and milliseconds. */
    static Value part(Value call) {
        boolean isExtract = call.name().equals("extract");
        String unit = isExtract ? call.operand(0).name() : unitOf(call);
        boolean isSeconds = unit.matches("(?i)s|sec(ond)?s?");
        boolean isMilliseconds = unit.matches("(?i)ms|(m|milli)sec(ond)?s?");
        Value part = isSeconds || isMilliseconds
                ? call.rewritten("(date_part('microseconds', {1}) / " + (isSeconds ? "1e6)" : "1e3)"))
                : call;
        boolean hasFraction = isSeconds || isMilliseconds || unit.matches("(?i)epoch|julian");
        return part.typed(!isExtract ? ValueType.DOUBLE : hasFraction ? ValueType.SECONDS : ValueType.WHOLE);
    }

    /** Under {@code floor}, also after a division by an integer, the fraction of a time's seconds does not count. Sites then send whole seconds. */
    static Value underFloor(Value number) {
        if (number.source().is(Form.OPERATOR, "/")
                && number.type().isBetween(ValueType.SECONDS, ValueType.DOUBLE)
                && number.operand(1).type() == ValueType.INTEGER) {
            return number.withOperands(List.of(underFloor(number.operand(0)), number.operand(1)));
        }
        return number.source().is(Form.CALL, "extract|date_part")
                        && number.operands().size() == 2
                        && number.operand(1).type().isBetween(DATE, TIMESTAMPTZ)
                ? number.withOperands(number.operands())
                : number;
    }

    /**
     * DuckDB adds the remainder of its division to a mean of intervals. So this takes the means of their months, days and microseconds, and hands
     * each fraction down, as PostgreSQL does.
     *
     * @param mean gives the call with that number in the interval's place
     */
    static Value meanOfIntervals(Value interval, UnaryOperator<Value> mean) {
        if (mean.apply(interval).source().contains(part -> part.is(Form.SYNTAX, "distinct"))) {
            throw interval.refused("has no mean of distinct values here; take that of extract(epoch FROM x)");
        }
        String months = "(12 * date_part('year', {0}) + date_part('month', {0}))";
        String days = "(30 * " + months + " + date_part('day', {0}))";
        List<Value> means = Stream.of(months, days, "epoch_us({0})")
                .map(number -> mean.apply(interval.wrapped(number)))
                .toList();
        return mean.apply(interval)
                .rewritten(
                        "(to_months(CAST(trunc({0}) AS INTEGER)) + to_days(CAST(trunc({1}) - 30 * trunc({0}) AS INTEGER))"
                                + " + to_microseconds(CAST({2} - trunc({1}) * 864e8 AS BIGINT)))",
                        means)
                .typed(ValueType.INTERVAL);
    }

    private static String unitOf(Value call) {
        Value unit = call.operand(0);
        return unit.isNull()
                ? ""
                : unit.text()
                        .orElseThrow(() -> unit.refused(
                                "is no constant; give the unit as one, or write main.date_part(unit, time)"));
    }

    static Value truncated(Value call) {
        if (call.operand(0).text().orElse("").toLowerCase(Locale.ROOT).matches("c|cent.*|mil|mils|millenn.*")) {
            throw call.refused("would begin a year earlier than in PostgreSQL; use date_trunc('year', time)");
        }
        ValueType type = call.operand(1).type();
        return call.typed(type == DATE ? TIME_OF_DISPUTED_ZONE : type);
    }

    /** DuckDB has another name for {@code date_bin}, and several types for its last argument. */
    static Value binned(Value call) {
        ValueType type = call.operand(1).type();
        String origin = call.operand(2).type() != ValueType.UNTYPED
                ? "{2}"
                : type == TIMESTAMPTZ ? "CAST({2} AS TIMESTAMPTZ)" : "CAST({2} AS TIMESTAMP)";
        return call.rewritten("time_bucket({0}, {1}, " + origin + ")").typed(type);
    }

    /** DuckDB has no {@code to_date} and {@code to_timestamp} with a format, but reads the usual one anyway. Superset writes both. */
    static Value parsed(Value call) {
        boolean isDate = call.name().equals("to_date");
        String format = call.operand(1).text().orElse("");
        String wanted = switch (format) {
            case "YYYY-MM-DD" -> "";
            case "YYYY-MM-DD HH24:MI:SS" -> "( [\\d:]+)?";
            case "YYYY-MM-DD HH24:MI:SS.MS", "YYYY-MM-DD HH24:MI:SS.US" -> "( [\\d:.]+)?";
            default -> "(?!)";
        };
        if (!call.operand(0).isNull() && !call.operand(0).text().orElse("").matches("\\d{4}-\\d+-\\d+" + wanted)) {
            throw call.refused(
                    "works only for a constant in the format 'YYYY-MM-DD HH24:MI:SS.US'; use a cast, or strptime");
        }
        return call.rewritten(isDate ? "CAST({0} AS DATE)" : "CAST({0} AS TIMESTAMP)")
                .typed(isDate ? DATE : TIME_OF_DISPUTED_ZONE);
    }
}
