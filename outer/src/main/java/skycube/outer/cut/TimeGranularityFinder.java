package skycube.outer.cut;

import static java.util.Objects.requireNonNull;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Finds the coarsest steps of time from which an expression can be computed, so that sites need not send every millisecond.
 * All steps are counted from DuckDB's origin for {@code time_bucket}, a Monday at midnight.
 */
record TimeGranularityFinder(RecordsRead read) {
    /** @param isOneToOne whether no two steps give the expression the same value */
    record Steps(Column.Time time, long millis, boolean isOneToOne) {}

    /**
     * A time, or a count of units since the epoch, that is a time column shifted by whole multiples of the grain.
     *
     * @param grain 0 if it is not shifted
     * @param unit the milliseconds in one unit, or 0 for a time
     */
    private record Shifted(Column.Time time, long grain, long unit) {}

    private static final long ORIGIN = 946_857_600_000L;
    private static final long SECOND = 1_000;
    private static final long MINUTE = 60 * SECOND;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;

    /** Every time zone's offset, and each time at which it changes, is a multiple of this. */
    private static final long ZONE_GRAIN = 15 * MINUTE;

    private static final Map<String, Long> UNITS =
            Map.of("second", SECOND, "minute", MINUTE, "hour", HOUR, "day", DAY, "week", 7 * DAY);

    private static final Pattern OF_THE_DAY = Pattern.compile(
            "day(of(week|month|year)|name)?|dow|doy|isodow|week(day|ofyear)?|yearweek|month(name)?|quarter|(iso)?year|decade|century|last_day");

    /** A format that leaves out no field above its finest one. */
    private static final Pattern WHOLE_TIME = Pattern.compile("%Y[^%]*%m[^%]*%d[^%]*(%H[^%]*(%M[^%]*(%S[^%]*)?)?)?");

    /** The length of a constant interval, unless it has months or parts of a millisecond. */
    static OptionalLong millisOf(JsonNode interval, DuckDbSyntaxService syntax) {
        JsonNode millis = syntax.template(
                "if(month(_0) = 0 AND year(_0) = 0 AND epoch_us(_0) % 1000 = 0, epoch_us(_0) // 1000, NULL)",
                syntax.cast(interval, "INTERVAL"));
        return syntax.evaluate(millis).flatMap(Constant::number).stream()
                .mapToLong(BigDecimal::longValue)
                .findFirst();
    }

    static long gcd(long one, long other) {
        return BigInteger.valueOf(one).gcd(BigInteger.valueOf(other)).longValue();
    }

    /** The steps of which the node is a function, if it rounds a time or takes a field of it. */
    Optional<Steps> of(JsonNode node) {
        List<JsonNode> arguments = childrenOf(node);
        if (castTypeOf(node).equals("DATE")) {
            return steps(node.get("child"), DAY, true);
        }
        if (arguments.isEmpty()) {
            return Optional.empty();
        }
        return switch (functionOf(node)) {
            case "date_trunc", "datetrunc" -> ofUnit(textOf(arguments.getFirst()), arguments.getLast(), true);
            case "date_part", "datepart" -> ofUnit(textOf(arguments.getFirst()), arguments.getLast(), false);
            case "time_bucket" -> ofBucket(arguments);
            case "strftime" -> ofFormat(textOf(arguments.getLast()), arguments.getFirst());
            case "date_diff", "datediff" -> ofDifference(arguments);
            case "-" -> ofRoundedDown(arguments);
            case "+" -> ofTruncatedPlusSteps(arguments);
            case "floor", "trunc" -> arguments.size() == 1 ? ofWhole(arguments.getFirst()) : Optional.empty();
            case "//" -> read.typeOf(node).filter(Constant::isIntegerType).flatMap(_ -> ofQuotient(arguments));
            case "date" -> steps(arguments.getFirst(), DAY, true);
            default -> arguments.size() == 1 ? ofUnit(functionOf(node), arguments.getFirst(), false) : Optional.empty();
        };
    }

    private Optional<Steps> ofWhole(JsonNode number) {
        return ofQuotient(functionOf(number).equals("/") ? childrenOf(number) : List.of(number, integer(1)));
    }

    private Optional<Steps> ofUnit(String name, JsonNode time, boolean truncates) {
        String unit = lower(name).replaceFirst("s$", "");
        if (UNITS.get(unit) instanceof Long millis) {
            return steps(time, millis, truncates);
        }
        return OF_THE_DAY.matcher(unit).matches() ? steps(time, DAY, false) : Optional.empty();
    }

    private Optional<Steps> ofBucket(List<JsonNode> arguments) {
        if (!Constant.isConstant(arguments.getFirst()) || arguments.size() < 2) {
            return Optional.empty();
        }
        if (arguments.size() == 3) {
            return movedBy(arguments.get(1), arguments.getLast())
                    .flatMap(time -> ofBucket(List.of(arguments.getFirst(), time)));
        }
        OptionalLong width = millisOf(arguments.getFirst(), read.syntax());
        boolean isMonths = read.syntax()
                .evaluate(arguments.getFirst())
                .map(Constant::text)
                .filter(text -> text.matches("[\\d ]+(year|month)s?"))
                .isPresent();
        return isMonths ? steps(arguments.getLast(), DAY, false) : steps(arguments.getLast(), width.orElse(0), true);
    }

    /** The time whose plain buckets begin when those with that offset, origin or time zone do. */
    private Optional<JsonNode> movedBy(JsonNode time, JsonNode option) {
        DuckDbSyntaxService syntax = read.syntax();
        return syntax.evaluate(option).map(value -> switch (value.type()) {
            case "INTERVAL" -> syntax.template("_0 - _1", time, option);
            case "VARCHAR" ->
                textOf(option).matches("[A-Za-z_/]+") ? syntax.template("timezone(_1, _0)", time, option) : null;
            default -> syntax.template("_0 - (CAST(_1 AS TIMESTAMP) - epoch_ms(" + ORIGIN + "))", time, option);
        });
    }

    /** {@code date_diff} counts the starts of a unit between a time and a constant. */
    private Optional<Steps> ofDifference(List<JsonNode> arguments) {
        List<JsonNode> times = arguments.stream()
                .filter(argument -> !Constant.isConstant(argument))
                .toList();
        String unit = lower(textOf(arguments.getFirst()));
        return times.size() == 1 && unit.matches("(second|minute|hour|day)s?")
                ? ofUnit(unit, times.getFirst(), false)
                : Optional.empty();
    }

    /** Steps are also written as {@code epoch_ms(ts) - epoch_ms(ts) % 60000}. */
    private Optional<Steps> ofRoundedDown(List<JsonNode> operands) {
        JsonNode rest = operands.getLast();
        return functionOf(rest).equals("%") && same(childrenOf(rest).getFirst(), operands.getFirst())
                ? ofQuotient(childrenOf(rest))
                : Optional.empty();
    }

    /** Superset writes five minutes as {@code date_trunc('hour', ts) + INTERVAL '5 minutes' * floor(extract(minute FROM ts) / 5)}. */
    private Optional<Steps> ofTruncatedPlusSteps(List<JsonNode> operands) {
        List<JsonNode> factors =
                functionOf(operands.getLast()).equals("*") ? childrenOf(operands.getLast()) : List.of();
        return Stream.of(factors, factors.reversed())
                .filter(pair -> !pair.isEmpty()
                        && functionOf(operands.getFirst()).equals("date_trunc")
                        && Constant.isConstant(pair.getFirst()))
                .flatMap(pair -> ofTruncatedPlusSteps(
                        childrenOf(operands.getFirst()),
                        millisOf(pair.getFirst(), read.syntax()).orElse(0),
                        pair.getLast())
                        .stream())
                .findFirst();
    }

    private Optional<Steps> ofTruncatedPlusSteps(List<JsonNode> truncated, long width, JsonNode count) {
        String field = width < MINUTE ? "second" : width < HOUR ? "minute" : "hour";
        String cycle = width < MINUTE ? "minute" : width < HOUR ? "hour" : "day";
        long unit = requireNonNull(UNITS.get(field));
        JsonNode time = truncated.getLast();
        boolean fits = width > 0
                && width % unit == 0
                && requireNonNull(UNITS.get(cycle)) % width == 0
                && textOf(truncated.getFirst()).equalsIgnoreCase(cycle);
        JsonNode expected =
                read.syntax().template("floor(extract(%s FROM _0) / %d)".formatted(field, width / unit), time);
        return fits
                        && lower(read.syntax().printExpression(count))
                                .equals(lower(read.syntax().printExpression(expected)))
                ? steps(time, width, true)
                : Optional.empty();
    }

    private Optional<Steps> ofFormat(String format, JsonNode time) {
        String fields = format.replace("%%", "").replace("%-", "%");
        long millis =
                Map.of("[^YymdejaAbBwuUWVGHIpMSx]", 1L, "S", SECOND, "M", MINUTE, "[HIp]", HOUR).entrySet().stream()
                        .filter(field -> Pattern.compile("%" + field.getKey())
                                .matcher(fields)
                                .find())
                        .mapToLong(Map.Entry::getValue)
                        .min()
                        .orElse(DAY);
        return format.isEmpty()
                ? Optional.empty()
                : steps(time, millis, WHOLE_TIME.matcher(format).matches());
    }

    /** Dashboards write steps as {@code floor(epoch(ts) / 60)}. */
    private Optional<Steps> ofQuotient(List<JsonNode> operands) {
        return shifted(operands.getFirst())
                .filter(count -> count.unit > 0)
                .flatMap(count -> read.syntax()
                        .evaluate(operands.getLast())
                        .flatMap(Constant::number)
                        .filter(divisor -> divisor.signum() > 0
                                && divisor.stripTrailingZeros().scale() <= 0
                                && divisor.doubleValue() < 1e12)
                        .map(divisor -> divisor.longValue() * count.unit)
                        .map(width -> within(count, width, gcd(width, ORIGIN), true)));
    }

    private Optional<Steps> steps(JsonNode time, long width, boolean isOneToOne) {
        return width <= 0
                ? Optional.empty()
                : shifted(time).filter(found -> found.unit == 0).map(found -> within(found, width, width, isOneToOne));
    }

    /** @param aligned the longest steps from the origin that never straddle one of that width */
    private static Steps within(Shifted time, long width, long aligned, boolean isOneToOne) {
        long millis = gcd(aligned, time.grain);
        return new Steps(time.time, millis, isOneToOne && millis == width && time.grain == 0);
    }

    private Optional<Shifted> shifted(JsonNode node) {
        List<JsonNode> arguments = childrenOf(node);
        if (read.columnOf(node).orElse(null) instanceof Column.Time time) {
            return Optional.of(new Shifted(time, 0, 0));
        }
        if (castTypeOf(node).matches("TIMESTAMP( WITH TIME ZONE)?")) {
            return shifted(node.get("child"));
        }
        return switch (functionOf(node)) {
            case "epoch" -> counted(arguments.getFirst(), SECOND);
            case "epoch_ms" -> counted(arguments.getFirst(), 1);
            case "date_part", "datepart" ->
                textOf(arguments.getFirst()).equalsIgnoreCase("epoch")
                        ? counted(arguments.getLast(), SECOND)
                        : Optional.empty();
            case "timezone" ->
                arguments.size() == 2 && !textOf(arguments.getFirst()).isEmpty()
                        ? shiftedBy(
                                arguments.getLast(),
                                textOf(arguments.getFirst()).equalsIgnoreCase("UTC") ? 0 : ZONE_GRAIN)
                        : Optional.empty();
            case "+", "-" ->
                arguments.size() == 2
                                && read.syntax()
                                        .evaluate(arguments.getLast())
                                        .filter(value -> value.type().equals("INTERVAL"))
                                        .isPresent()
                        ? millisOf(arguments.getLast(), read.syntax()).stream()
                                .boxed()
                                .findFirst()
                                .flatMap(shift -> shiftedBy(arguments.getFirst(), shift))
                        : Optional.empty();
            default -> Optional.empty();
        };
    }

    private Optional<Shifted> counted(JsonNode time, long unit) {
        return shifted(time).filter(found -> found.unit == 0).map(found -> new Shifted(found.time, found.grain, unit));
    }

    private Optional<Shifted> shiftedBy(JsonNode time, long millis) {
        return shifted(time)
                .filter(found -> found.unit == 0)
                .map(found -> new Shifted(found.time, gcd(found.grain, millis), 0));
    }

    private String textOf(JsonNode constant) {
        return read.syntax().evaluate(constant).flatMap(Constant::varchar).orElse("");
    }
}
