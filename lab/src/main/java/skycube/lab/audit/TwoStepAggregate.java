package skycube.lab.audit;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One call of an aggregate, and how it is computed in two steps. In the first, a site turns each group into rows of a
 * {@code value} and a {@code weight}: one row, or for a percentile one for each distinct value.
 *
 * @param input the column, or null where the call's FILTER leaves a record out
 * @param fraction of a percentile
 */
record TwoStepAggregate(String text, String function, String input, String fraction) {
    private static final Pattern START = Pattern.compile("(?i)\\b(count|sum|min|max|avg|percentile_disc)\\s*\\(");
    private static final Pattern CALL = Pattern.compile(
            "(?i)(\\w+)\\s*\\((_*)\\)(?:\\s*WITHIN\\s+GROUP\\s*\\((_*)\\))?(?:\\s*FILTER\\s*\\((_*)\\))?");

    static List<TwoStepAggregate> findAll(String expression) {
        return START.matcher(MaskedSql.of(expression, Integer.MAX_VALUE))
                .results()
                .map(start -> read(expression.substring(start.start())))
                .toList();
    }

    /** The aggregate, if the expression is nothing else. */
    static Optional<TwoStepAggregate> whole(String expression) {
        return findAll(expression).stream()
                .filter(call -> call.text.equals(expression))
                .findFirst();
    }

    boolean isTotal() {
        return function.equals("count") || function.equals("sum");
    }

    boolean isPercentile() {
        return function.equals("percentile_disc");
    }

    /** The first step's {@code value}, from a column named {@code input}. */
    String value() {
        return switch (function) {
            case "percentile_disc" -> "input";
            case "avg" -> "sum(input)";
            default -> function + "(input)";
        };
    }

    /** The second step, over the rows of that {@code part}, which carry their running and total weights. */
    String merged(int part) {
        String rows = " FILTER (WHERE part = " + part;
        return switch (function) {
            case "count" -> "coalesce(sum(value)" + rows + "), 0)";
            case "avg" -> "(sum(value)" + rows + ") / sum(weight)" + rows + "))";
            case "percentile_disc" ->
                "min(value)" + rows + " AND running_weight >= " + fraction + " * total_weight::BIGINT)";
            default -> function + "(value)" + rows + ")";
        };
    }

    private static TwoStepAggregate read(String sql) {
        Matcher call = CALL.matcher(MaskedSql.of(sql, 0));
        if (!call.lookingAt()) {
            throw new IllegalArgumentException("the audit cannot read the aggregate at: " + sql);
        }
        IntFunction<String> inside = group -> sql.substring(call.start(group), call.end(group));
        String argument = call.start(3) < 0 ? inside.apply(2) : inside.apply(3).replaceFirst("(?i)ORDER\\s+BY", "");
        String column = argument.strip().equals("*") ? "1" : argument;
        String input = call.start(4) < 0
                ? column
                : "CASE " + inside.apply(4).replaceFirst("(?i)WHERE", "WHEN") + " THEN " + column + " END";
        return new TwoStepAggregate(
                sql.substring(0, call.end()), call.group(1).toLowerCase(Locale.ROOT), input, inside.apply(2));
    }
}
