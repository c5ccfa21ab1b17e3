package skycube.postgres.dialect;

import static skycube.postgres.dialect.ValueType.ARRAY;
import static skycube.postgres.dialect.ValueType.BIGINT;
import static skycube.postgres.dialect.ValueType.BOOLEAN;
import static skycube.postgres.dialect.ValueType.DECIMAL;
import static skycube.postgres.dialect.ValueType.DOUBLE;
import static skycube.postgres.dialect.ValueType.DUCKDB_ONLY;
import static skycube.postgres.dialect.ValueType.INEXACT;
import static skycube.postgres.dialect.ValueType.INTEGER;
import static skycube.postgres.dialect.ValueType.NEAREST_DOUBLE;
import static skycube.postgres.dialect.ValueType.TEXT;
import static skycube.postgres.dialect.ValueType.UNKNOWN;
import static skycube.postgres.dialect.ValueType.WHOLE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.protocol.PgType;

/** Lists every function that both PostgreSQL and DuckDB have, with its type and its translation. Any other is left to DuckDB. */
final class Functions {
    /** By a function's name, followed by a slash and the number of its arguments where that matters. */
    private static final Map<String, UnaryOperator<Value>> RULES = new HashMap<>();

    static {
        addFunctionsOfNumbers();
        addFunctionsOfTexts();
        addFunctionsOfTimes();
        addFunctionsOfArrays();
        addAggregates();
    }

    private Functions() {}

    static Value translate(Value call) {
        UnaryOperator<Value> rule =
                RULES.getOrDefault(call.name() + "/" + call.operands().size(), RULES.get(call.name()));
        return rule == null ? call.typed(DUCKDB_ONLY) : rule.apply(call);
    }

    /** For a call with WITHIN GROUP, FILTER or OVER. */
    static Value withClauses(Value whole) {
        Value call = whole.operand(0);
        if (whole.name().matches("corr|regr_slope")) {
            // The clauses must follow the call itself.
            var operands = new ArrayList<>(whole.operands());
            operands.set(0, Value.of(call.source(), call.operands()));
            return withNullForNan(whole.withOperands(operands));
        }
        if (whole.name().equals("avg") && call.type() == ValueType.INTERVAL) {
            return Times.meanOfIntervals(call.operand(0), number -> {
                var operands = new ArrayList<>(whole.operands());
                operands.set(0, Value.of(call.source(), List.of(number)));
                return whole.withOperands(operands);
            });
        }
        if (!whole.source().hasKeyword("within") || whole.operand(1).operands().isEmpty()) {
            return whole.typed(call.type());
        }
        Value order = whole.operand(1);
        Value sorted = order.operand(0);
        if (!whole.name().equals("percentile_cont")) {
            boolean givesSeveral = !call.operands().isEmpty() && call.operand(0).type() == ARRAY;
            return whole.typed(givesSeveral ? ARRAY : sorted.type());
        }
        // DuckDB would cut the result to the places of a decimal.
        var operands = new ArrayList<>(whole.operands());
        if (sorted.type() == DECIMAL && order.operands().size() == 1) {
            operands.set(1, order.withOperands(List.of(sorted.wrapped("CAST({0} AS DOUBLE)"))));
        }
        return whole.withOperands(operands).typed(DOUBLE);
    }

    /** As a column, these give rows in PostgreSQL and one value in DuckDB. */
    static void requireOneValue(Value column) {
        if (column.source().is(Form.CALL, "generate_series")) {
            throw column.refused("gives a list here; put it into FROM, or write unnest(generate_series(…))");
        }
        if (column.bare().source().is(Form.CALL, "regexp_matches")) {
            throw column.refused(
                    "gives rows in PostgreSQL and a truth value here; write text ~ pattern, or substring(text FROM pattern)");
        }
    }

    static Value concatenation(Value value) {
        if (value.operands().stream().anyMatch(operand -> operand.type() == ARRAY)) {
            return ArraysAndJson.concatenation(value);
        }
        return value.withOperands(value.operands().stream().map(Casts::asText).toList())
                .typed(
                        value.operands().stream().allMatch(operand -> operand.type() == DUCKDB_ONLY)
                                ? DUCKDB_ONLY
                                : TEXT);
    }

    private static void addFunctionsOfNumbers() {
        add("abs nullif gcd lcm any all some", call -> call.typed(ValueType.commonTo(call.operands())));
        add("coalesce greatest least", call -> Arithmetic.choice(call, call.operands()));
        add("log/2", call -> call.typed(ValueType.commonTo(call.operands()) == DUCKDB_ONLY ? DUCKDB_ONLY : INEXACT));
        add("sqrt exp ln log log10 pow power", call -> call.typed(Arithmetic.typeOfRealFunction(call)));
        typed(DOUBLE, "cbrt pi degrees radians sin cos tan cot asin acos atan atan2 sinh cosh tanh asinh acosh atanh");
        typed(WHOLE, "factorial");
        add("round/1 round/2", Arithmetic::round);
        add("floor/1 ceil/1 ceiling/1 trunc/1 trunc/2", Arithmetic::cutOff);
        add(
                "sign/1",
                call -> call.typed(Arithmetic.typeOfRounded(call.operand(0).type())));
        add("div/2", Arithmetic::wholeQuotient);
        add("mod/2", Arithmetic::translate);
        add(
                "to_hex/1",
                call -> call.rewritten(
                                call.operand(0).type() == INTEGER
                                        ? "lower(to_hex({0} & 4294967295))"
                                        : "lower(to_hex({0}))")
                        .typed(TEXT));
        refused("pg_typeof/1", "typeof(x)");
    }

    private static void addFunctionsOfTexts() {
        typed(INTEGER, "length char_length character_length bit_length octet_length ascii position strpos");
        typed(TEXT, "lower upper left right lpad rpad repeat replace translate chr md5 ltrim/2 rtrim/2 trim/2");
        typed(BOOLEAN, "starts_with exists");
        // DuckDB's also remove other kinds of space.
        add(
                "ltrim/1 rtrim/1 trim/1",
                call -> call.rewritten((call.source().hasKeyword("leading")
                                        ? "ltrim"
                                        : call.source().hasKeyword("trailing") ? "rtrim" : call.name())
                                + "({0}, ' ')")
                        .typed(TEXT));
        // DuckDB's keeps a letter and its accent together.
        rewritten(TEXT, "reverse/1", "array_to_string(list_reverse(string_split({0}, '')), '')");
        add(
                "split_part/3",
                call -> (isNotEmpty(call.operand(1))
                                ? call
                                : call.rewritten("CASE WHEN {1} <> '' THEN split_part({0}, {1}, {2}) WHEN {1} = '' THEN"
                                        + " CASE WHEN abs({2}) = 1 THEN {0} ELSE left({0}, 0 * {2}) END END"))
                        .typed(TEXT));
        add("substr/2 substr/3 substring/2 substring/3", call -> substring(call).typed(TEXT));
        add(
                "concat concat_ws",
                call -> call.withOperands(call.operands().stream()
                                .map(operand -> operand.type() == BOOLEAN
                                        ? operand.wrapped("left(CAST({0} AS VARCHAR), 1)")
                                        : Casts.asText(operand))
                                .toList())
                        .typed(TEXT));
        add("regexp_replace/3 regexp_replace/4", call -> Patterns.replace(call).typed(TEXT));
        add(
                "regexp_split_to_array/2 regexp_split_to_array/3",
                call -> Patterns.split(call).typed(ARRAY));
        add(
                "regexp_split_to_table/2 regexp_split_to_table/3",
                call -> Patterns.split(call).wrapped("unnest({0})").typed(TEXT));
        refused("format", "printf('%s', x), or main.format('{}', x)");
        refused("sha256/1", "main.sha256(x) for its hexadecimal digits");
    }

    private static void addFunctionsOfTimes() {
        typed(ValueType.TIME_OF_DISPUTED_ZONE, "now transaction_timestamp");
        typed(ValueType.DATE, "make_date/3 date/1");
        typed(ValueType.TIMESTAMP, "make_timestamp/6");
        typed(ValueType.TIMESTAMPTZ, "make_timestamptz/6 to_timestamp/1");
        typed(ValueType.INTERVAL, "age");
        typed(BOOLEAN, "isfinite");
        add(
                "interval/1",
                call -> call.withOperands(List.of(Times.asConstantOf(PgType.INTERVAL, call.operand(0))))
                        .typed(ValueType.INTERVAL));
        add("make_timestamptz/7", call -> {
            Times.requireUnambiguous(call.operand(6));
            return call.typed(ValueType.TIMESTAMPTZ);
        });
        add("timezone/2", call -> Times.inZone(call, 1, 0));
        add("extract/2 date_part/2", Times::part);
        add("date_trunc/2", Times::truncated);
        add("date_bin/3", Times::binned);
        add("to_date/2 to_timestamp/2", Times::parsed);
    }

    private static void addFunctionsOfArrays() {
        typed(ARRAY, "array array_append array_prepend array_agg");
        typed(INTEGER, "array_position generate_subscripts json_array_length");
        typed(TEXT, "array_to_string json_extract_path_text");
        typed(UNKNOWN, "unnest generate_series");
        add("array_cat/2", ArraysAndJson::concatenation);
        rewritten(INTEGER, "array_length/2", "nullif(array_length({0}, {1}), 0)");
        rewritten(
                ARRAY,
                "string_to_array/2",
                "CASE WHEN {0} = '' THEN [] WHEN {1} = '' AND {0} IS NOT NULL THEN [{0}]"
                        + " ELSE string_split({0}, coalesce({1}, '')) END");
        refused("to_json/1 row_to_json/1 json_extract_path/2", "main. before the function's name for DuckDB's");
    }

    private static void addAggregates() {
        typed(BIGINT, "count row_number rank dense_rank regr_count");
        typed(INTEGER, "ntile");
        typed(BOOLEAN, "bool_and bool_or");
        add(
                "string_agg",
                call -> call.withOperands(IntStream.range(0, call.operands().size())
                                .mapToObj(place -> place == 1 && call.operand(1).isNull()
                                        ? call.operand(1).replacedByText("")
                                        : call.operand(place))
                                .toList())
                        .typed(TEXT));
        typed(
                DOUBLE,
                "percent_rank cume_dist covar_pop covar_samp regr_avgx regr_avgy regr_intercept regr_r2 regr_sxx regr_sxy regr_syy");
        add(
                "min/1 max/1 bit_and/1 bit_or/1 bit_xor/1 first_value/1 last_value/1 nth_value/2 lag/1 lag/2 lead/1 lead/2",
                call -> call.typed(call.operand(0).type()));
        add(
                "sum/1",
                call -> call.typed(
                        switch (call.operand(0).type()) {
                            case INTEGER -> BIGINT;
                            case BIGINT -> WHOLE;
                            case BOOLEAN -> DUCKDB_ONLY;
                            default -> call.operand(0).type().computedOn();
                        }));
        add("avg/1 stddev/1 stddev_pop/1 stddev_samp/1 variance/1 var_pop/1 var_samp/1", call -> {
            ValueType type = call.operand(0).type();
            if (type == ValueType.INTERVAL && call.name().equals("avg")) {
                return Times.meanOfIntervals(call.operand(0), number -> call.withOperands(List.of(number)));
            }
            return call.typed(
                    type.isBetween(INTEGER, WHOLE) ? NEAREST_DOUBLE : type == DECIMAL ? INEXACT : type.computedOn());
        });
        add("corr/2 regr_slope/2", Functions::withNullForNan);
        // DuckDB would round the default to the type of the first argument.
        add(
                "lag/3 lead/3",
                call -> (call.operand(2).type() == call.operand(0).type()
                                ? call
                                : call.withOperands(List.of(
                                        call.rewritten("if(false, {2}, {0})"), call.operand(1), call.operand(2))))
                        .typed(ValueType.commonTo(List.of(call.operand(0), call.operand(2)))));
    }

    /** DuckDB counts a negative start from the end. In PostgreSQL it lies before the text, as 0 does in both. */
    private static Value substring(Value call) {
        Value start = call.operand(1);
        if (call.name().equals("substring")
                && call.operands().size() == 2
                && start.text().isPresent()) {
            return Patterns.extract(call);
        }
        boolean hasOnlyLength =
                call.source().hasKeyword("for") && !call.source().hasKeyword("from");
        if (hasOnlyLength
                || start.isNull()
                || start.number().filter(number -> number.signum() >= 0).isPresent()) {
            return call;
        }
        String text = call.operands().size() == 2
                ? "{0}"
                : "left({0}, CASE WHEN {1} + {2} < 1 THEN 0 ELSE {1} + {2} - 1 END)";
        return call.rewritten("substr(" + text + ", CASE WHEN {1} < 1 THEN 1 ELSE {1} END)");
    }

    private static Value withNullForNan(Value call) {
        return call.wrapped("nullif({0}, CAST('nan' AS DOUBLE))").typed(DOUBLE);
    }

    private static boolean isNotEmpty(Value text) {
        return !text.text().orElse("").isEmpty();
    }

    private static void add(String names, UnaryOperator<Value> rule) {
        for (String name : names.split(" ", -1)) {
            RULES.put(name, rule);
        }
    }

    private static void typed(ValueType type, String names) {
        add(names, call -> call.typed(type));
    }

    private static void rewritten(ValueType type, String names, String template) {
        add(names, call -> call.rewritten(template).typed(type));
    }

    private static void refused(String names, String instead) {
        add(names, call -> {
            throw call.refused("gives another text here than in PostgreSQL; write " + instead);
        });
    }
}
